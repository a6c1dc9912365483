format: csv
subject: Id
columns:            # unlisted columns (IDs, names, address, coordinates) are sensitive
  MARITAL: public
  RACE: public
  ETHNICITY: public
  GENDER: public
  STATE: public
  HEALTHCARE_EXPENSES: public
  HEALTHCARE_COVERAGE: public
match_words: [FIRST, LAST, MAIDEN]
common_values: [BIRTHDATE, DEATHDATE]
