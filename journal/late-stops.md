# Telling that a job's program was stopped

A scheduler may signal a job's processes up to 0.25 s before their worker. A program that traps the signal exits with 0 and half its results.
Always waiting that long would hold a slot to four jobs a second, so the worker looks for evidence of the signal.

| Evidence | Outcome |
|---|---|
| The exit code, or the zombie's entry in `/proc` | A signal that was handled leaves no mark there. Linux does not keep `ru_nsignals`. |
| The zombie's list of the signals that it catches | It shows a shell's trap. But Python and Perl remove their handlers as they exit, and every Go program and every `trap … EXIT` of bash has one. |
| Tracing the program | Exact. But a traced program that is built with AddressSanitizer exited with 1 in place of 0. Nor can it be debugged, or gain its set-user-ID, which container tools rely on. |
| One idle `cat` for the worker | Kept. It misses a stop that goes job by job. |
| A `cat` in each program's process group | Used by `shardline work` on Linux. It dies of a signal to the group, the session or the cgroup. |
| The process that runs the function | In Python it is in the programs' group already, and dies of the signal. |

Only a descendant of a session's leader can join its groups, so something must run before the program. `sh` would not do, since some shells drop variables such as the exported
function `module`. So the worker runs its own executable. A start as far as `main` took 16 ms on a busy machine, so the launcher is the `init` of a package that comes early, and takes 9 ms with both of its
program starts. It makes the witness the worker's child, since a program may wait for all of its own.

A witness for every program did not scale: 256 slots ran out of 1,024 descriptors, and 1,024 launches took seconds. So only up to 64 slots have them, if the limit of open files allows. Other workers
always wait in full, which is as safe. Undoing the witnesses would have brought back a wrong answer, so their cost stays: 520 empty jobs a second with `-j 8`, against 2,100.

A signal to the program's ID alone reaches no witness. Such a job is covered by the wait, which is as long as recent jobs take, up to 0.25 s. [No rule does better](open/386-late-signals.md) without another loss.

Python does not choose how a function starts programs, but its finishes are in the background. So it holds the finish of every job that had a program for the whole 0.25 s, and runs the next job meanwhile.
With `ahead=0` it claims that job only with the finish, since earlier reads would miss it. A process that is merely still there may be an idle helper, so it makes a job wait only as long as jobs take.
A failure is judged at once, since the order of failures and successes tells a broken worker from bad jobs. Only its charge waits.
