# 255. After an int sum had overflowed, one float started it anew

**Found by** the tester of the fixes of workers.

**How it showed.** With `--add`, 3 * 2^62 + 0.5 read as 0.5.

**Cause.** Workers moved an int sum into the float sum, but passed over its parked parts.

**Fix.** They requeue the parts and move them too, before the job with the float ends. A library's add on a float pattern is still a sum of its own.

**Test.** "overflow" in `cli.TestNoSilentWrongAnswers`.

**Cost.** While the parts move, a reader can meet one of them, as with any sum that is becoming a float.
