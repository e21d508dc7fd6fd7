# Whose fault a failed run is

## The problem

Release 0.6 promised that no outage, overload or full disk costs a job a try. That held only where a handler returned the cluster's own error. A script's exit code, a time limit and a wrapped exception all counted as the job's fault (bugs 3030, 3031 and 3048). Elsewhere, timers stood in for evidence (3034, 3037 and 3043).

## The cluster's trouble

| Option | Verdict |
|---|---|
| Give the cluster's errors an exit code of their own, and read it in the worker | Scripts hide codes behind pipes and traps, and it does nothing for time limits. |
| Stop the time limit's clock while a call waits | It needs the end of each wait too, from a process that may be killed. A job that hangs in a wait would never be stopped. |
| Excuse every failure while the worker's own connection has trouble | At a quota, the refused saves of one job would excuse all the others, and no bad job would be parked. |
| **The job's client tells the worker's gate** | Chosen. It costs nothing without trouble, and is exact for the command line and both libraries. |

The worker's own connection still counts in two cases. A time-out may be a wait at the gate, for a save or an earlier result, which only the worker can know of. And a program that uses HTTP tells nobody, so an outage that its worker has met excuses it. Its `429` does not.

The loop keeps the time of the last report, and not a flag for each run. A child that works through a queue may report for a job before the loop has come to it.

One dead address among several is no trouble, or a third of all bad runs would be excused while a node is down. The same holds for a frozen one (3443). A client reports a round or a search in which no node answered, and a node's word that it is cut off.

## Where a retry runs

A worker left its failed jobs to others for as long as those finished anything. That was too long for jobs that fail by chance, and too short for futures.

- Dropping the renewal for all retries would let a worker that lacks memory for large jobs use up their tries while a good worker is busy. So only a first retry that is not the last try has a wait of its own. If it succeeds here, the worker keeps further first retries, until one fails.
- A future's exception cannot be undone, so it waits for another worker without any timer. That would deadlock a call whose parent fills the other workers' slots, so such a call is marked, and goes nowhere. Counting no worker whose slots all wait for futures would be more exact, but there are too many ways to wait.
- The other timers stay. They only bound the wait for a second opinion, and what follows is a failed try or a parked job, which keeps its save.

## A bad job or a broken machine

Leaving the jobs that others hold out of the count would have fixed 3037 too. But in a broken fleet whose jobs take minutes to fail, each worker would then see only a few jobs, and together they would park them all. So such a worker waits, and only delayed jobs are left out.

A worker that has finished nothing has no evidence against any job. It parks none while another worker is in a run far longer than its own failures. A proven worker keeps its timer, or a hung machine would keep every bad job circling.
