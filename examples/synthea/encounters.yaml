format: csv
subject: PATIENT
columns:
  Id: public
  START: public
  STOP: public
  PATIENT: sensitive
  ORGANIZATION: public
  PROVIDER: public
  PAYER: public
  ENCOUNTERCLASS: public
  CODE: public
  DESCRIPTION: scan
  BASE_ENCOUNTER_COST: public
  TOTAL_CLAIM_COST: public
  PAYER_COVERAGE: public
  REASONCODE: sensitive
  REASONDESCRIPTION: sensitive
