# 366. With `ahead=0`, a Python job after one with a program read the older state

**Found by** the tester of the remaining fixes.

**How it showed.** A state that 30 jobs each raised by one ended at 15, with no error.

**Cause.** Bug 321's fix holds up a finish. The child counted as idle meanwhile, so the next job and its reads were claimed before that finish.

**Fix.** With `ahead=0`, a held-up job keeps its child busy, and the next claim goes with its finish.

**Test.** Python's `test_without_work_ahead_reads_see_the_finish_of_a_job_with_a_program`.

**Cost.** None.
