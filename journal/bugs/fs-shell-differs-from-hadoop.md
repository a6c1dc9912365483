# `cordon fs` differed from `hadoop fs`

**Found by** a tester (a model), whose part was clients. `-touch -t` did nothing, `-D` was refused, and `-text` failed
on zstd.

**Cause.** The shell had no option parser, codec or `setTimes`.

**Fix.** It has the first two. `-touch` fails where it cannot set the time, and other unsupported commands say why.

**Test.** `TaskEnvironmentTest`; only the reproducer covers zstd. It was not run without the fix.

**Cost.** `-touch` of a file that is not empty now fails.
