#!/bin/bash
# The coordinator leader is killed, and the worker of a Streaming job's only task reaches the next one 8 s after the kill.
# CONTROL=1 gives the job a second task on another worker, with the same faults. CONTROL=2 omits the pause.
. "$(dirname "$0")/../lib/small-cluster.sh"
mvn -B -q dependency:copy -Dartifact=org.apache.hadoop:hadoop-streaming:3.4.2 -DoutputDirectory="$W/streaming" || exit 2
"$CORDON" cluster start --trusted 3 --untrusted 1 --worker-heap 512m > /dev/null 2>&1 || exit 2
mkdir rows; seq 100 199 > rows/a; [ "${CONTROL:-0}" = 1 ] && { seq 100 149 > rows/a; seq 150 199 > rows/b; }
"$CORDON" fs -put rows /rows || exit 2
"$CORDON" jar streaming/hadoop-streaming-3.4.2.jar -Dmapreduce.job.maps=1 -files "$HERE/mapper.sh" \
  -mapper "mapper.sh $W/sent" -input /rows -output /out > job.log 2>&1 & driver_process_id=$!
for _ in $(seq 240); do [ -s sent ] && [ "$(wc -l < sent)" = 100 ] && break; sleep 0.5; done
"$CORDON" cluster status > status.txt && [ "$(wc -l < sent)" = 100 ] || exit 2
worker_process_id=$(awk -v id="$(grep -om1 'trusted-[0-9]' sent.programs)" '$1 == id { print $NF }' status.txt)
[ "${CONTROL:-0}" = 2 ] || kill -STOP "$worker_process_id" || exit 2
kill -KILL "$(awk '{ process_ids[$1] = $NF } /^Leader:/ { print process_ids[$2] }' status.txt)"
sleep 8; kill -CONT "$worker_process_id"; sleep 12
touch sent.proceed; wait $driver_process_id; command_status=$?
echo 'expected: 100 appended rows, since the new leader waits 10 s for the workers'
echo "actual: $(wc -l < sent) rows from $(grep -o 'trusted-[0-9]' sent.programs | xargs), and exit status $command_status"
[ "$(wc -l < sent)" = 100 ]
