# Where the time goes on 70 + 900 machines

## Question

Written before any machine was started. At 7 + 90 the trusted cores bound the night, labeling bounds ingest, and the index bounds `release --wait`.
Do the same limits hold at 70 + 900, where each trusted worker has 69 peers, the dictionary is ten times as large, and one leader schedules ten times the tasks?
How far is each step from a plain loop over the same bytes? One machine cannot answer that. A rehearsal on a dozen machines tests the scripts first.
