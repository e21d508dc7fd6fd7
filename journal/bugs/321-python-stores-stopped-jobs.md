# 321. `space.work` stored jobs whose programs a scheduler had stopped before the worker

**Found by** the tester of clients and connectors.

**How it showed.** With the programs signalled 10 ms early, 7 or 8 of 8 jobs were stored with half their output.

**Cause.** Only a child that died of the signal waited for the worker's own. A program that traps it returns to a function that then returns too.

**Fix.** A child reports whether a job had a program, which the kernel's counts show even for native code. The supervisor holds that job's finish, or the charge of its try, for 0.25 s, and hands it back
if the loop is stopped meanwhile. The child goes on with the next job. See [late stops](../workers/late-stops.md).

**Test.** Python's `test_work_late_stops.py`.

**Cost.** Two system calls for each job. Jobs with programs are stored 0.25 s later, and their successors are claimed in a request of their own.
A child that waits for its finishes, by `ahead=0` or its own calls, idles for that time, or for as long as its jobs take if that is less. Bugs 366 and 368 came of this fix.
