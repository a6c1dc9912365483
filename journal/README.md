# Journal

Each file records one design decision: the problem, the options with their numbers, what failed, and the choice. A file describes the code
of its day; the [manual](../README.md#documentation) describes today's. [`bugs`](bugs) has one file for each fixed bug. Developers and testers were models.

## Labels and ingest

- [Matching rules, malformed records and later labels](matching-rules.md)
- [Labels without a parser for each notation](labels-without-parsers.md)
- [Matching numbers, dates and names by value](matching-by-value.md)
- [Withheld shares under the third matching rules](labeled-shares.md)
- [Second headers, domains and null markers](column-domains.md)
- [The dictionary's size](dictionary-scale.md)
- [The ingest pipeline](ingest-pipeline.md)
- [The speed of labeling](labeling-speed.md)
- [Labeling with fewer probes and patterns](labeling-probes.md)
- [The cost of an ingest and of a day's load](ingest-cost.md)
- [Repeated passes of a load](ingest-passes.md)
- [An ingest does not wait for its index](background-indexing.md)
- [Building the index for later labels](index-recording.md)
- [Coordinating a large ingest](large-ingest.md)
- [Reading sources on the workers](worker-loading.md)
- [Block boundaries and pages](block-boundaries.md)
- [Converted files](converted-files.md)
- [Typed and nested records in blocks](typed-tables.md)
- [Nested JSON Lines](nested-json.md)
- [Stand-ins for records](record-stand-ins.md)
- [ORC, Parquet groups, and library objects as map output](record-output.md)
- [A Kerberos login that jobs do not share](kerberos-login.md)
- [What stays withheld](kept-fields.md)
- [A second reading of the tests that the fixes changed](second-reading-of-fix-tests.md)
- [The nightly cycle](nightly-cycle.md)
- [Daily loads: the index, withdrawn columns, kept blocks and witnesses](daily-loads.md)

## What may cross the link

- [What the code check and the block cutter may depend on](code-check.md)
- [An unknown call is a filter](unknown-calls.md)
- [Labeled names, filters and bound objects](aliases-and-conditions.md)
- [Column names that are words of labeled text](listed-column-names.md)
- [Removing the code check's unproven exemptions](unproven-exemptions.md)
- [Lookup tables leave as sanitized text](lookup-tables.md)
- [Fields that were added toward the untrusted pool after bfbe6e28](new-bytes-toward-the-pool.md)

## Mappers

- [Proving that a mapper is independent between records](mapper-analysis.md)
- [Running unmodified mappers over columns](symbolic-mappers.md)
- [One class hierarchy and one table of library behavior](bytecode-core.md)
- [One interface for each side of an input format](input-adapters.md)
- [Combined splits, SequenceFiles and keyed lines](line-formats.md)
- [Chains of mappers, and the job's own resources](chains-and-resources.md)
- [Mapping RowInputFormat jobs over columns](row-mapping.md)
- [Running simple mappers as column loops](column-loops.md)
- [Placeholders in containers and parsers](containers-and-parsers.md)
- [Parsers that read columns](verified-parsers.md)
- [Unproven code costs nothing until a row reaches it](unproven-code.md)
- [Mappers with state](replay.md)
- [Approved and declared libraries](library-mappers.md)
- [Why the warehouse's library mappers stayed inside](library-precision.md)
- [State that does not need whole splits](split-state.md)
- [Jobs that no longer leave, combine or reuse](lost-offloading.md)
- [Sharing text work between jobs](shared-text.md)
- [Text work on deferred rows](deferred-text.md)
- [Mapping text jobs in rounds](text-rounds.md)
- [Omitting the iterations of token loops](token-loops.md)
- [Skipping positions in regular expression searches](regex-prefilter.md)
- [Reusing map output between nights](reuse.md)
- [Caching the splits of unproven mappers](observed-splits.md)
- [The next day: dates in unproven mappers, and the cost of a hit](next-day.md)

## Reducers and the shuffle

- [Reducer decomposition](reducer-decomposition.md)
- [How published systems decompose reducers](reducer-prior-art.md)
- [Combiners for vectors and lazily created accumulators](vector-folds.md)
- [The speed of aggregation over many keys](aggregation-speed.md)
- [The ordered shuffle](ordered-shuffle.md)
- [Groupings whose keys hardly repeat](uncombined-sort.md)
- [Partitioners and comparators that can tell where they run](shuffle-code.md)
- [One partition on several workers](key-ranges.md)
- [The trusted merge and reduce](trusted-merge.md)
- [The trusted CPU time that follows the map](trusted-shuffle-costs.md)
- [The end of the night on many trusted workers](night-end.md)

## Jobs and drivers

- [Isolating jobs](job-isolation.md)
- [Fresh static fields in warm classes](warm-classes.md)
- [One version of each library that jobs see](library-versions.md)
- [Running Hive, Pig, Crunch and Streaming](frameworks-run-inside.md)
- [The file system follows HDFS](file-system-follows-hdfs.md)
- [Effects outside the cluster are detected in the JDK](outside-effects.md)
- [A new leader adopts the tasks of jobs' own processes](task-adoption.md)
- [A resume interprets no effect](resume-rule.md)
- [Submitting a night's drivers](driver-submission.md)
- [A process for each driver that is not proven safe to share](driver-processes.md)
- [Recording a run](run-record.md)
- [A run that survives its client](detached-runs.md)
- [One version for each reader](mixed-read.md)

## Scheduling and the link

- [Exactly once: the untrusted pool only accelerates a trusted map task](coverage-and-stores.md)
- [Fragments of tasks](task-fragments.md)
- [Placement and pacing on the link](link-placement.md)
- [Coding results against their block, in place of a unit of many blocks](result-coding.md)
- [Merging partials across the untrusted pool](pool-merge.md)
- [Worker groups and gateways](worker-groups-and-gateways.md)
- [Rebalancing between groups](group-rebalancing.md)
- [An elastic pool](elastic-pool.md)
- [Draining a trusted worker](worker-drain.md)
- [Reading only the needed pages of a block](partial-block-reads.md)
- [Suspending jobs while the spill disks are full](spill-admission.md)
- [The projected finish](projected-finish.md)
- [Forecasting a night on another pool](pool-forecast.md)
- [Stalls, and the silent loss of packets](silent-loss.md)

## Storage and recovery

- [A coordinator on an old or empty disk](old-disk-rule.md)
- [Absent voters keep their votes](absent-voters.md)
- [The workers as witnesses of the catalog](workers-as-witnesses.md)
- [A recovery holds every file](recovery-holds-every-file.md)
- [The catalog clock](catalog-clock.md)
- [The catalog at 100 TB](input-manifests.md)
- [Starting and failing over at 100 TB](coordinator-scale.md)
- [Scheduling 1.8 million blocks for 180 jobs](control-traffic.md)
- [Deployment on separate machines](deployment.md)
- [Power loss and data beyond memory, on separate machines](power-loss.md)

## Measurements

- [The baseline](baseline.md)
- [Calibrating the benchmark's jobs and data](benchmark-jobs.md)
- [The clinic night](clinic-night.md)
- [The warehouse night](warehouse-night.md)
- [First contact with new jobs](first-contact.md)
- [The wide night on 7 + 90 and 70 + 900 machines](full-size-run.md)
- [Where the time goes on 70 + 422 machines](full-size-table.md)
- [Figures that newer runs have replaced](earlier-figures.md)
- [Where the time goes after the speed work](table-after-speed-work.md)
- [The figures of the first release](first-release-figures.md)
- [Measurements against the third release](third-release-figures.md), with the figures of the second
- [Cost of the fixes](cost-of-fixes.md)
- [Why the clinic night is slower than on bfbe6e28](clinic-regression.md)
- [Fixed costs](fixed-costs.md)
- [Paying once for a check](repeated-checks.md)
- [Comparing a first block on a sample](sampled-comparison.md), and [why it is compared whole, with the job's own reader](own-reader-decides.md)
- [Failures of the engine within job code](engine-failures.md)
- [Libraries for each task](libraries-for-each-task.md)
- [Storing bytecode analyses](stored-analyses.md)
- [What the coordinators spend in a night](coordinator-traffic.md)
- [The cost of a row in the trusted pool](trusted-row-cost.md)
- [Cold workers](cold-workers.md)
- [The fixed costs of the clinic night](night-fixed-costs.md)
- [Compilation on single-core workers](worker-compilation.md)
- [Deployed coordinators ignore the training run's profiles](coordinator-profiles.md)

## Checks and reviews

- [Chaos nights](chaos.md)
- [Two tiers of tests](test-tiers.md)
- [The structure of the code](code-structure.md)
- [A rule and an example for each topic of the manual](manual-size.md)
- [Planted defects](planted-defects.md)
- [Fault cases from other engines](fault-cases.md)
- [Independent check of the changes since the first release](independent-check.md)
- [Independent check of the warehouse features](mid-round-check.md)
- [A check of the fixes that followed it](check-of-late-fixes.md)
- [The final independent check, and upgrades from each release](final-check.md)
- [Review of the link and of assumptions about libraries](assumptions-review.md)
- [Six ways to differ from the reference](exactness-review.md)
- [The reference's changes, compared with Hadoop](reference-review.md)
- [The testers' scripts under the new rules](reproducers-under-the-rules.md)
- [Job tests that the fixes changed](changed-job-tests.md)
- [A second reading of the job tests](second-reading-of-job-tests.md)
- [Second reading of the changed label tests](second-reading-of-label-tests.md)
- [A second reading of the storage tests](second-reading-of-storage-tests.md)
- [A second reading of later test changes](second-reading-of-later-tests.md)
- [A second reading of the tests that the formats changed](second-reading-of-format-tests.md)
- [A second reading of the tests that the warehouse work changed](second-reading-of-warehouse-tests.md)
- [A check of the changes from 6c439332 to 82adb051, and of their tests](check-of-last-changes.md)
- [A check of the fixes after 82adb051, and of their tests](check-of-last-fixes.md)

## Leads

- [Open leads](open-leads.md)
- [Filters that the code check cannot follow, and the cost of failing closed](leads-code-check.md)
- [Leads on the operator's commands and the task environment](leads-commands-and-task-environment.md)
- [Identifiers were taken for dates](leads-identifiers-as-dates.md)
- [Leads about file formats](leads-ingest-formats.md)
- [Leads on labels and withdrawal](leads-labels-and-withdrawal.md)
- [Library rules and rewritten code fail closed](leads-library-rules.md)
- [Leads about reducers and the shuffle](leads-reducers-and-shuffle.md)
- [Leads: drivers and resumes](leads-resume.md)
- [Leads on recovery, scheduling and workers](leads-scheduling.md)
- [Leads about recovery, replicas and coordinators](leads-storage.md)
