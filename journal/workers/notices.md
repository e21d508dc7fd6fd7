# A notice of preemption

**Problem.** A spot machine gets 30 to 120 s of notice, which is several jobs of 10 s. A stopped worker threw all its running jobs away: 2.6% of the paid time in a run of `bench fleet` with 30% preempted.
SIGUSR1 let them end, but with no bound, so one long job kept the worker until the machine died with its claims.

The loop now takes a notice and a grace (`loop/limit.go`). The one hard question was whether SIGTERM is a notice, since Docker and Kubernetes send it to the worker alone, and Slurm to every process.

| Option | Verdict |
|---|---|
| SIGTERM is a notice | A program that traps it, tidies up for a while and exits with 0 would be stored. That is [bug 386](../bugs/386-quick-script-stopped-by-its-id.md) with the whole grace as its window. |
| A sentinel process shows whether others were signalled too | It shows only that the sentinel was not. A wrapper that signals the programs and the worker defeats it. |
| Trust a program that lives on and has no handler for SIGTERM | A handler may have reset itself before the worker looks. It also needs `/proc`. |
| **Only a signal that programs do not get is a notice** | Chosen. Each of those schedulers can be told to send SIGUSR1. |

Go's handlers run in the worker's process, where nothing can signal them, so there the context's end is the notice.
A job that the grace cuts short goes back at no cost, even if the context had a deadline, because the next allocation starts it at another point of its life.
