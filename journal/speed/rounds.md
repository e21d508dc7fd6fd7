# Rounds, and the end of the beat

A fleet's job cost the servers 72 µs, against a floor of 3.5 to 6 and a target of 18. The profile is flat, because the cost is the number of steps: at 100,000 jobs/s,
27,000 requests, 8,000 entries, 1,700 syncs and 6,300 turns a second. A node spends whatever it saves on smaller steps, so work that can wait has to be made to wait.
This is the servers' half. The workers' half renews unstarted jobs, and so sends less often.

## The design

| Choice | Why | The other way |
|---|---|---|
| A request says how long it may wait, in `linger_ms`. | Only the loop knows its stock. | A longer meaning for `linger` would surprise the libraries of 0.5, which give a job back after 0.8 s. |
| Each shard has its own rounds, staggered in steps of 20 ms. | A shard has as few entries as with common rounds, and a step has an eighth of the work. | The prototype began everything each 100 ms. That needs fewer syncs, but 10,000 jobs at once would hold up hurried clients for tens of milliseconds. That is reckoned, and **the two were not compared.** |
| The longest round is 160 ms. | A client pings after 250 ms of silence. | 320 ms was built first. |
| The slow lane is an ordinary poller with a pace of 20 ms. | It needs no timer, and an empty round ends the pace, so a trickle is read at once. | A second epoll set in each poller would hold up hurried clients while it is read. |
| A collector waits for one step, and only on a bag that lingering finishes fill. | A take visits one shard, so a lone collector needs 64 takes to get round. | One take in each round would leave results for 10 s. |

A hurried request can lose 20 ms in one case: it is the first on a connection whose last four could all linger.

## The beat

[The beat](beat.md) polled every socket each 0.35 ms, with two goroutines that also wrote the log. It is deleted. Its clients, many workers that each wait for one long job,
are now read once in each 2 ms of the wall clock, by the same pace. Packets between nodes wake their thread again.

With 2,000 such workers on three shared cores, five alternated pairs took 1,620 to 1,980 µs a job with the beat, and 1,450 to 1,960 without. A third of the time was stolen,
and workers waited for 50 ms and more, so **neither mechanism may have been on, and this shows nothing about a quiet machine.** The beat once saved 45% there.

## Figures

Three nodes on 12 of 32 cores, with three alternated runs of each build. The candidate has the rounds and an early form of the renewals. Every run passed its audit.

| | b61b6347 | Candidate |
|---|--:|--:|
| A million slots **whose jobs are rationed,** µs a job | 69; 71; 72 | 62; 63; 66 |
| Its settles a second | 38,000 to 42,000 | 35,000 to 46,000 |
| Its entries a second | 5,300 to 7,400 | 3,500 to 5,400 |
| Its lost time, % | 0.09; 0.47; 0.52 | 0.15; 0.18; 0.26 |
| Worker loops, thousand jobs/s | 414; 779; 1,054 | 688; 917; 917 |

**That fleet was my mistake.** To save time I gave it `--stock 5000000`, and I take its 2,000 claims a second to mean that few loops could work ahead. So it shows a campaign's end, where the rounds do no harm, and not the steady state.

On six separate machines, the rounds without the renewals took 108 µs a job in one audited run, with 27,000 settles and 1,850 syncs a second. Those workers allowed only 20 ms, so the rounds alone gain nothing that shows.

**With [the renewals](../workers/renewed-stock.md), one steady run on the 32 cores took 28 µs a job,** which misses the target. Each second had 11,800 settles, 1,250 entries, 1,280 syncs and 5,250 turns.
That is still eight syncs and 35 turns for each node in each step, so a step's work does not travel as one batch. The next thing to try is a leader that gathers a step's commands before it proposes them.

The worker loops' runs differ mostly by their host. The lists of finished values that commit 73e86f35 had lengthened no longer exist, and the best run is at release 0.4's 1,028,000. The target of 1,500,000 is missed.

## What failed

**A sleepier monitor** ([patch](rounds-monitor.patch)). Go's monitor thread took 11% of a small fleet's time, since it wakes every 20 µs after each pause. It does not show in `pprof`.
A timer slack of 200 µs cut its wakings from 6,500 and 8,200 to 5,500, but its time rose from 270 and 304 ms to 342 and 384.

## What is left

These are shares of [a million slots on separate machines](where-the-time-goes.md), before the rounds. They are paid for each job, so rounds do not lessen them.

| Work | Share |
|---|--:|
| Applying, on all replicas | 18% |
| Of that, timing jobs for second copies. Half was a search for the bucket, which is now computed; that gain was not measured. | 3% |
| Allocating, and collecting garbage | 9% and 6% |
| Walking all claims for `status` | 2% |

An overloaded fleet makes about one `rd` for each settle, presumably because its jobs' reads have aged on the way. That adds to the overload.
Lazy followers, the saving of short-lived tuples and more loops for each node were not tried.
