# A torn audit record blocked every prune

**Found by** a tester (a model), whose part was the operator's tools. A power loss had zeroed the end of a record.

**Cause.** Zeros were accepted only from the start of a record.

**Fix.** A reader ends before the record or header in which the zeros begin. A prune accepts other damage on one node,
since each record is on two.

**Test.** `RecordFileTest`. It was not run without the fix.

**Cost.** Damage to a segment's last record is taken for a tear if that record ends in a zero byte.
