# 941. A background process that keeps the output open fails its job

The tester who followed the others' leads found two ways in which good jobs were parked.

**Fixed: Go panics.** A machine whose handler always panicked was started again and again, and used up the tries of one job after another, since a failed job is served first.
A panic in a worker that has done no job is now an interruption: the job goes to the back of the bag, and its first three are free. `TestAWorkerThatPanicsAtEveryStartParksNoJob` shows it.

**At first left on purpose: `monitor &`.** A script that exits with 0 while such a process holds its standard output still fails after two seconds, with a message that gives both remedies.
The worker cannot tell a monitor from `dock ligand &` with a forgotten `wait`. Killing the process and storing the output would finish the second job without its results, for good.
The manual said that only a daemon fails the try, and now says what happens. The case asks for the kill, so it still fails. `TestAResultThatIsStillToComeIsNotLost` asks for the opposite.
A tester who did not write this agrees that the case is wrong. The bug stayed open because the manual then promised less.

## No rule serves both

Take `echo A; (sleep T; echo B) &` and `echo A; (sleep T; loop for ever in silence) &`. The second job is done, so the worker must store A at some time W. With T above W, the worker has seen the same output, exit code and idle process
from both by then, so it stores the first without B. `--results` gives shapes and no counts, so it cannot help. Nor can the process's load: `docker run` and `ssh` idle while they bring results.

Two rules were built, and run on an endless monitor and on late results:

| Rule | Outcome |
|---|---|
| Kill the process and succeed, if the script has printed something | The monitor's job was stored, and a job with only a late result still failed. But one with an early and a late result was stored without the second, and the worker exited with 0. |
| Wait for the end of the output, as a pipe or `$(script)` does | It can lose nothing, but the monitor's job never ended. |

## The fix: ask

The failure cost each job five tries, and parked it. Now the worker stops at the first such job, hands it back, and asks for `--background kill` or `--background wait`, which are those two rules. `TestABackgroundProcessThatKeepsTheOutputOpen` replaces the case and its opposite.
