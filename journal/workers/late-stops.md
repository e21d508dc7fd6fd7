# Holding a result while a signal may be on its way

A scheduler may signal a job's processes before their worker. A program that traps the signal exits with 0 and half its results.
So a result waits for `--signal-grace`, and its job goes back if the worker is stopped meanwhile. [No wait covers every delay](../open/387-signal-later-than-the-grace.md).

## Who waits

A worker can have any two of these: a program starts only when its slot's last result is stored, no result is stored within the grace, and a slot does more than one job in each grace.

| Give up | Outcome |
|---|---|
| The third | `--ahead 0`. A slot does one job a second. It was the default for scripts for a while, until results were [announced](announced-results.md). |
| The second, for quick jobs with no evidence of a signal | Release 0.3 did, with a grace of 0.25 s. It left [bug 386](../bugs/386-quick-script-stopped-by-its-id.md), and still halved the rate of short jobs. |
| The first | The default. The slot goes on, so the grace can be a whole second. |

Scripts that read their own earlier results relied on the first. So their clients ask at the worker's gate before each call with a pattern. A gate that held every call made each such script take a second,
so it waits only for results that the pattern matches. `curl` and older libraries know no gate, so in 0.5 the nodes waited in their place. Since then, [a campaign's only slot waits](order-of-results.md).

A failure or a success is judged at once, since their order tells a broken worker from bad jobs. Only the charge or the finish waits. The costs are that a campaign ends a second later, that a chain of jobs makes
one step a second, and that a stop repeats the jobs of its last second. A lone slot now holds several jobs, so a job that kills its worker counts two losses before its first try.

## Speed

Jobs a second for eight `sh -c 'sleep T; echo …'` at once, working ahead and without witnesses, from start to exit, in three alternating runs. One node shared the three cores, on a busy machine. Release 0.3 ran a quarter or an eighth of the jobs.

| Job | Jobs | `xargs -P 8` | `work --jobs 8` | Release 0.3 |
|---|--:|--:|--:|--:|
| 250 ms | 1,920 | 31.4, 31.3, 31.1 | 30.6, 26.9, 30.1 | 15.3, 15.1, 15.3 |
| 50 ms | 6,000 | 145, 144, 144 | 141, 141, 113 | 59, 57, 59 |
| No `sleep` | 16,000 | 1,182, 799, 908 | 1,098, 1,020, 995 | 188, 209, 265 |

During the runs of 26.9 and 113, another process's `fsync` stalled for 9 s in all. The last row flatters `work`: with the machine less busy, `xargs` did 1,200 to 2,000 such jobs a second,
and `work` 870 to 1,110 in runs of 8,000. When programs keep every core busy, the worker's 0.5 ms and the node's 0.2 ms of processor time for each job count in full, beside the shell's 1.2 ms.

Two changes lowered that time, each measured alone on those runs of 8,000:

| Change | Before, µs a job | After |
|---|--:|--:|
| Held results share the loop's requests, in place of one each | Node: 296 to 370 | 189 to 200 |
| Output is copied through 2 KiB in place of 32 KiB, so the collector runs less | Worker: 581 to 636 | 450 to 531 |

## Looking for evidence

Release 0.3 looked for evidence of the signal, so that quick jobs need not wait.

| Evidence | Outcome |
|---|---|
| The exit code, or the zombie's entry in `/proc` | A signal that was handled leaves no mark there. Linux does not keep `ru_nsignals`. |
| The zombie's list of the signals that it catches | It shows a shell's trap. But Python and Perl remove their handlers as they exit, and every Go program and every `trap … EXIT` of bash has one. |
| Tracing the program | Exact. But a traced program that is built with AddressSanitizer exited with 1 in place of 0. Nor can it be debugged, or gain its set-user-ID, which container tools rely on. |
| One idle `cat` for the worker | Used. It misses a stop that goes job by job. |
| A witness, which was a `cat` in each program's process group | Used by `shardline work` on Linux. It dies of a signal to the group, the session or the cgroup. |
| The process that runs the function | In Python it is in the programs' group already, and dies of the signal. |

Only a descendant of a session's leader can join its groups, so a launcher had to run before each program, which took 9 ms. Nor did witnesses scale: 256 slots ran out of 1,024 descriptors,
and 1,024 launches took seconds. A signal to the program's ID alone reached none of them.

## A witness that never runs

Commit b5bf5571 tried a witness again, on Linux, for scripts. It was [taken out](../bugs/928-group-signal-stores-half-a-job.md). It differs from the old one in four ways:

- It is traced by the worker, and so stops before its first instruction. It needs no descriptor and almost no memory. The program is not traced.
- Signals stay pending in it, and `PTRACE_PEEKSIGINFO` names their senders. That tells a scheduler from a script's own `kill 0`, so the job can go back at once, whether or not the worker is ever signalled.
- It is made with `CLONE_PARENT`, so the program has no child that it does not know of.
- It is left out while the last 64 programs each took under 0.1 s, since the starter still takes about 20 ms of a busy core.

A shell as the starter would be faster. It was not built, since a shell changes the environment and the program's name, and hides why a program could not start.

These are two alternating runs on four shared cores, from start to exit. Runs without `sleep` vary too much to show a difference.

| Run | Without a witness | With one |
|---|--:|--:|
| 96 jobs of 250 ms in 8 slots, a second | 23.1, 22.9 | 21.4, 21.4 |
| 3,000 jobs without `sleep` in 8 slots, a second | 654, 536 | 509, 813 |
| 256 slots of `sleep 2` with 1,024 descriptors, once | 3.5 s | 4.6 s |
| 1,024 such slots, once | 4.3 s | 9.5 s |

The witness cannot replace the grace, since it misses a signal to the program's own ID. So a stop still repeats the jobs of its last second.

## A forked witness

This is the one in use. The starter takes over in an early package's `init`, forks with `CLONE_PARENT`, and becomes the program. The copy has one thread, blocks all signals, and reads them with `sigtimedwait`.

- Nothing is traced, so filters do not object and nothing dumps core.
- It asks for a sender's session at once. A sender that is gone counts as a stranger, since a repeated job is the safe mistake. The program's own ID always counts as its own.
- The starter reports on descriptor 0, so programs still inherit the worker's others. If it fails, the program is started alone.
- A persistent child keeps one witness for life. After each read of its answers, the worker looks in `/proc` whether the witness sleeps. A signal wakes it while being sent, so that needs no round trip.
- Four starters run at once, and none under a tight limit on processes. Quick jobs are no exception.

A witness as the program's parent would have to pass on its exit status, and would stop `kill -- -$$` from working. One for each slot cannot join another session. Signals that are pending in `/proc` name no sender.

These are two alternating runs on three shared cores of a busy machine, from start to exit.

| Run | Before | `--ahead`, with witnesses | The default, which also waits |
|---|--:|--:|--:|
| Jobs of 250 ms in 8 slots, a second | 20.8, 20.9 | 19.4, 20.5 | 5.8, 5.7 |
| Jobs without `sleep` in 8 slots, a second | 424, 376 | 125, 136 | 7.2, 7.3 |
| 1,024 slots of `sleep 2`, once | 7.6 s, 6.5 s | | 12.4 s, 10.2 s |

So a starter costs about 15 ms of a core. `--signal-grace 0` leaves it out.
