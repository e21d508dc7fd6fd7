# 387. A program hides that it was stopped, and its worker hears too late

A job is stored with half its results if all of these hold: something stops its program, the program exits with 0 all the same, and the worker gets no signal within `--signal-grace`
of that exit. This is all that remains of [386](../bugs/386-quick-script-stopped-by-its-id.md) and 387, for `shardline work` and for Python's `space.work`.

**What to avoid:** do not let a program exit with 0 when it is stopped. If it must, set the grace above the scheduler's delay.

## No fix exists

Assume that a worker learns of a job only from the program's output, its exit status and time, and from its own signals and messages.

1. In run A, a program prints X and exits with 0 by itself, and no signal ever comes. The job is done, so the worker must store X at some time W after the exit. Otherwise no campaign would end.
2. In run B, a program that had more to print is stopped after X, and exits with 0 at the same moment. The worker's signal comes later than W, or never.
3. Until W the worker observes the same in both runs. So it stores X in run B too.

That holds for every W, also one that depends on the job or on earlier jobs. So a fix must leave the assumption, or take a result back:

| Way out | Why it is no fix |
|---|---|
| Trace the program and all that it starts | It would show their signals. But the work may run under a container daemon or on another host, or be stopped by a file or a closed pipe, and then runs A and B are alike again. Tracing also [changes what sound programs do](../workers/late-stops.md#looking-for-evidence). |
| Watch signals through audit or eBPF | It has the same blind spots, and needs root. |
| Keep an idle process beside each program | [That is done](../workers/late-stops.md#a-forked-witness). It sees a signal to the group, and none to the program's ID. |
| Start programs with SIGTERM blocked or ignored | A program can undo that, and until it does, its own `kill` and `timeout` stop working. |
| Take the result back when the signal comes | It may have been taken by then, and a taken tuple is final. Nor does the worker know which of its results were cut. |
| Store results only when the worker ends | That is W again. Campaigns whose jobs write jobs, and workers that never end, would store nothing. |
| Have the program declare success | It does: that is exit code 0. A trap that returns goes on to print any closing line too. |

## An independent attempt at refutation

It failed. Its aim was to find something that differs between runs A and B. Only the first idea was run.

| Idea | Result |
|---|---|
| The kernel keeps a trace of a handled signal | A script with a trap was run both ways on Linux, and inspected before it was collected. Its `waitid` status, the signal masks in `/proc/PID/status` and `ru_nsignals` were the same. A count of signals would also include the `SIGCHLD` of every sound script. |
| Have seccomp report each return from a handler | It cannot tell SIGTERM from `SIGCHLD` without tracing, and misses a handler that exits. It also forbids setuid programs, which some container runtimes are. |
| Ask the scheduler before storing | That covers one scheduler, and not `pkill`. |
| Run each job twice and compare | It doubles the cost, and sound programs with random results would never finish. |
| Suspect programs that end together or early | Sound ones do so too, and one slot has nothing to compare with. |

Within the grace the hold worked. SIGTERM went to the worker's group, to scripts or their groups 0.7 s before the worker, to the worker first, and to every process in random order. In 27 such stops of `work` and `space.work`, no interrupted job was stored.

SIGUSR1 and Python's `stop_event` do not count as the worker's signal, since they ask for running jobs to be stored. So a program whose SIGTERM handler only sets `stop_event` is protected only if the `shardline` process
gets the signal too, as it does from a scheduler. When only the scripts and that program got it, one stop stored four interrupted jobs, and another counted three tries.

The case is `bugs/cases/387_signal_later_than_the_grace.py`. With the worker's signal 2 s late, it stored 24 interrupted jobs in three stops. With a grace of 5 s it stored none.
