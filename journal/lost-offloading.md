# Jobs that no longer leave, combine or reuse

This compares bfbe6e28 with the build that has `bugs/arithmetic-hides-filter-operand.md`, once each. Each night ran on a new
cluster of 2 + 2 workers with `--placement untrusted`: first `bench night`, then `explain`, and then twice with reuse, the clinic
night on two dates. The wide night had 4,000 rows. The clinic night had 20,000 encounters, the vocabulary and its 25 allowed words.
Every `bench night` was exact; the outputs of the runs with reuse were not compared.

| | Wide, bfbe6e28 | Wide, now | Clinic, bfbe6e28 | Clinic, now |
|---|---|---|---|---|
| Jobs that `explain` lets leave, of 180 | 180 | 180 | 162 | 146 |
| The same without allowed words | | | 112 | 108 |
| Stages that mapped rows outside | 180 | 180 | 147 | 135 |
| Rows mapped outside | 693,506 | 688,143 | 4,245,100 | 3,898,699 |
| Stages with a combiner | 154 | 154 | 127 | 127 |
| Stages that reused rows | 180 | 180 | 167 | 167 |

An earlier count of 110 clinic jobs, against 156, probably came from a cluster without the allowed words: the surnames `day`
and `race` are then labeled in the code of about 60 jobs. Its set-up was not recorded.

No stage lost its combiner, and the number of reused rows is equal. These 16 clinic jobs no longer leave:

| Jobs | Reason |
|---|---|
| `quality_critical_value_worklist_1d` and `_30d`; `research_antibiotics_facility_type` and `_region`; `research_syndromes_facility`, `_facility_type` and `_region` | The table of facilities has a withheld field (`bugs/lookup-filler-in-output-through-static-view.md`). |
| `research_equity_ama_race`, `_emergency_zip` and `_telehealth_language`; `finance_patient_statements` and `finance_large_patient_balances` | The combiner tests a join tag in values that may hold a sensitive field (`bugs/join-tag-position-is-ignored.md`). |
| `research_social_history_author`, `_facility` and `_note_type` | A pattern contains the surname `beers`. Every note is withheld, so they mapped no row outside before. |
| `research_readability_note_type` | No probed row reaches its pattern. It mapped no row outside before either. |

`ReportScoreTest` finds sets A to E exact on both builds, with the same jobs outside and combined: 58, 57, 57, 57 and 59 mappers,
and 51, 52, 43, 43 and 40 reducers.

The fixes that `RareFiltersTest` covers change no placement or reason in `explain` of either night: 180 and 146 jobs leave.
Sets A to E are exact, with the counts above.
