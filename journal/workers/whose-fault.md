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

## A run that is stopped while it waits

Those reports need an error or a node's advice. A slow shard brings neither, and a stopped one brings advice only after 1.5 s (bugs 3602 and 3603). The options were weighed by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Have nodes advise sooner | Any delay leaves a window, and slow disks never cause advice. |
| Have a client report each call that takes long | One large call would excuse a job that always hangs later, for ever. It also needs a timer for each call. |
| Excuse a run that has any open call at its stop | A job that hangs in a loop of quick calls nearly always has one, and so has a job in `rd`. |
| **Before the stop, follow the open calls until they end or are late** | Chosen. It costs a calm call two stores. |

One threshold remains, since an open call alone proves nothing: an answer is late after half a second. A wrong "late" only gives a bad job one more run. A call that may block is judged by an `rdp` of its pattern, which needs the same shards. If that finds a match and a `rd` or `in` still goes on, it is waiting for the cluster too, as for a slow log. While a job waits for its worker to store a save or an earlier result, the worker's calls count as its own. A save in the background does not count.

The worker asks, because a killed program cannot tell. So each client of a program keeps a connection to the gate. A client that is frozen, or whose interpreter is locked, does not answer, and is rightly taken to be computing.

The rule has limits:

- A job that hangs in a loop of calls which each take over half a second in a calm cluster, such as searches of millions of tuples, is excused each time.
- A run that was slowed earlier, and is computing at its stop, is excused only by an error or by advice.
- A Go handler's call is its own only if it has the handler's context.

## Where a retry runs

A worker left its failed jobs to others for as long as those finished anything. That was too long for jobs that fail by chance, and too short for futures.

- Dropping the renewal for all retries would let a worker that lacks memory for large jobs use up their tries while a good worker is busy. So only a first retry that is not the last try has a wait of its own. If it succeeds here, the worker keeps further first retries, until one fails.
- A future's exception cannot be undone, so it waits for another worker without any timer. That would deadlock a call whose parent fills the other workers' slots, so such a call is marked, and goes nowhere. Counting no worker whose slots all wait for futures would be more exact, but there are too many ways to wait.
- The other timers stay. They only bound the wait for a second opinion, and what follows is a failed try or a parked job, which keeps its save.

## A bad job or a broken machine

Leaving the jobs that others hold out of the count would have fixed 3037 too. But in a broken fleet whose jobs take minutes to fail, each worker would then see only a few jobs, and together they would park them all. So such a worker waits, and only delayed jobs are left out.

A worker that has finished nothing has no evidence against any job. It parks none while another worker is in a run far longer than its own failures. A proven worker keeps its timer, or a hung machine would keep every bad job circling.
