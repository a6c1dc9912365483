#!/bin/bash
# Usage: run.sh /absolute/path/bin/cordon. Exit status: 0 right, 1 wrong, 2 set-up failure. CONTROL=1 omits the trigger.
source "$(dirname "$0")/../lib/small-cluster.sh"
main_class=ReusedBuffer; [ "${CONTROL:-0}" = 1 ] && main_class=ReusedBufferControl
build; start
# Two files of 35,000 rows and 7 blocks each. Only rows 24,001 to 26,999 of a file have unusual values.
mkdir -p input
awk 'function draw(bound) { seed = (seed * 16807) % 2147483647; return seed % bound }
  BEGIN { seed = 1; split("ER ICU WARD LAB ONC PEDS", departments, " ")
    word_count = split("stable denies pain fever after second dose day cough nausea rash mild severe chest left right knee improved worse sleep appetite normal review follow clinic wound clean dry intact alert", words, " ")
    for (id = 0; id < 70000; id++) { file = "input/part" int(id / 35000) ".csv"; is_rare = id % 35000 > 24000 && id % 35000 < 27000
      if (id % 35000 == 0) print "id,mrn,dept,admit_ms,los,charge,note,code,day" > file
      note_length = id % 35000 == 25000 ? 29 : 3 + draw(6); first = draw(word_count); note = words[1 + first]
      for (i = 1; i < note_length; i++) note = note " " words[1 + (first + 7 * i) % word_count]
      printf "%d,MRN%07d,%s,%.0f,%d,%d.%02d,%s,%s,%s\n", id, draw(3000), is_rare && id % 397 == 0 ? "Rehab" : departments[1 + draw(6)], 1767225600000 + id * 1e5,
        is_rare && id % 499 == 0 ? -1 : draw(31), draw(1000), draw(100), note, is_rare && id % 501 == 0 ? "" : sprintf("C%02d", draw(41)),
        is_rare && id % 503 == 0 ? "2026-02-30" : is_rare && id % 509 == 0 ? "n/a" : sprintf("2026-%02d-%02d", 1 + int(id / 6000), 1 + draw(28)) > file } }'
printf 'format: csv\nblock_megabytes: 1\ncolumns: {id: public, mrn: sensitive, dept: public, admit_ms: public, los: public, charge: public, note: scan, code: public, day: public}\n' > policy.yaml
"$CORDON" ingest --wait --policy policy.yaml input/*.csv /input >/dev/null 2>&1 || exit 2
for run in 1; do
  "$CORDON" jar --reference job.jar $main_class "$W/input" "$W/expected$run" $run >log 2>&1 || { cat log; exit 2; }
  "$CORDON" jar --placement untrusted job.jar $main_class /input /actual$run $run >log 2>&1 || { cat log; exit 1; }
  "$CORDON" fs -get /actual$run actual$run || exit 2
  diff -r -x '.*' -x '_*' expected$run actual$run > difference.txt || { echo "WRONG in run $run (< expected, > actual)"; head -12 difference.txt; exit 1; }
done
echo ok
