# Identifiers were taken for dates

A tester (a model) noticed that `CodeCheck.DATE` matched phone numbers and 8-digit identifiers, so a compared one skipped the
`common_values` check. `IndirectFiltersTest` confirmed it. The year (1900 to 2099), month and day must now be in range. An
identifier that is also such a date, such as 19900102, still counts as one.
