# The pace of saves

## The problem

A job may save in a tight loop, and a million such slots would flood the servers. But every second that the library holds a state back is lost if the machine vanishes. Users give no number, and the library knows neither the fleet's size nor a machine's lifetime.

## Options

Only the chosen one was built. The others' figures are calculated, for machines that live two hours and of which half vanish.

| A run sends its newest state | Why not |
|---|---|
| Once a minute | It costs 0.2% there. But machines that live for five minutes lose 5%, and in a campaign that is compressed 480 times nothing would ever be saved. |
| After a multiple of its last save's length | It slows down only once the servers do, so a large fleet keeps them saturated. With 5 ms and a multiple of 100, a million slots offer two million saves a second. It is kept as a brake. |
| After a thirtieth of the job's age | It has no scale, but jobs of 10 s would each send some 60 saves that are worth nothing. |
| **After a hundredth of the worker's age, and at most a minute** | Chosen. |

A worker has been paid for since it started. If it leaves at most a hundredth of that time unsaved, it loses about half a percent when it vanishes, whenever that is. An old worker's short jobs end before their first save is due, and send nothing.
The price is a young fleet: a million slots that all save in a tight loop offer 1.7 million saves a second when they are a minute old, until the brake holds them. That has not been measured.

Small states wait for a round of the whole connection, so that they share requests. They do not ride on the pipeline's requests. A worker of long jobs makes almost none, and one mechanism serves plain claims too.

With `bench fleet --slots 1000 --machine-slots 16 --job-length 1000h --save-every 20ms --duration 40s --boot 2s --warm-up 20s`, 47,000 calls a second became 226 requests a second, at an age of 20 to 40 s.

## At a notice

A job that has saved after its notice can only lose what it does next, so it is stopped once that state is stored. Stopping it at the call would give its grace away even if the save is refused.
A job that saved before the notice goes on. It may finish or save again within the grace, and that is worth about as much as the grace costs.

## What went wrong

- The first version put four large states at once. Four for a shard that was down held up all others, so the bound is now in bytes, for each shard.
- A claim's maximum age could be shorter than the period, so its job would never have advanced.
- The benchmark first waited for one save in 16, to give its audit confirmed ones. Those skip the pace, and made 2,900 requests a second of the run above.
- A job that was stopped at a notice went to the back of its bag, as any released job does. Its state then stayed until the campaign's end, which for the simulations comes to some 400 GB before replication, by calculation. It now goes to the front.
- Reading a state made the session forget its claim, and so stopped every resumed run at once. The library's test missed that, since its handler ignored its context. The benchmark showed it as a campaign without an end.

## Leaving

The limit for outages first followed the session's own idea of an outage. On three real nodes, workers left when all three were killed or frozen, but stayed for over 25 s with a limit of 5 s when two were. The third kept their connections.
A loop now asks a question that needs its jobs' shards. With two or three nodes frozen, or two killed, idle and busy workers left after 6.5 to 7.5 s, and none left when one node was killed.

A million slots took 4.2 s to leave after the last result. A node spaces its waits' looks by half a millisecond, and two nodes had 8,000 workers each. The first wait that finds no work now wakes the others with its stages.
In the simulation, 2,045 of 6,000 workers had heard after a second, and now all have.

A vanished machine still holds its jobs for the 10 s in which its connection ends, and then a lease. Counting the lease from its last word would shorten [a documented guarantee](../../docs/reference/guarantees.md#how-long-a-claim-lasts), so that was left to second copies. They now also go to a job whose worker's connection has been gone for a second.
In a campaign of twenty jobs of 30 s, one machine vanished at 5 s. That delayed the end by 19 s without copies, and at first with them too. It is now 16 s, of which about 5 are the wait for a survey and a taker, and 4.5 s for jobs that save every second. So the mark of one lease is met only by such jobs.
