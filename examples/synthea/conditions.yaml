format: csv
subject: PATIENT
columns:
  START: public
  STOP: public
  PATIENT: sensitive
  ENCOUNTER: public
  CODE: sensitive
  DESCRIPTION: sensitive
