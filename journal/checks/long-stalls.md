# Stalls over five seconds

[The final check](final-check.md) left three failures unexplained: open probes over slow links just after a node came back empty, 177 requests
after a power cut during a drain, and open probes after a one-way cut on starved cores. Their records were gone.

Real processes did not repeat them. Three focused runs of `faultcheck` on the old code, of 3 to 4 minutes on two cores, one of them beside six
busy loops, had longest stalls of 1.7, 2.0 and 3.0 s. What the three failures share is moving leaders and slow rounds, and the simulation can set both.
It showed three causes. Each is enough to break the bound in one of those situations, but I cannot prove which of them struck in which run.

All times below are simulated, on five nodes and 64 shards unless they say otherwise.

## A probe started again whenever any leader moved

A "none" needs all 64 watches alive at one instant, and a watch ends with its leader. A node that has returned or joined is handed leaders for
seconds, and a one-way cut moves a fifth of them. If moves come faster than two slow rounds, no probe ends until they stop, and then all end
together. That fits the first failure, where many ended in the same 3 ms.

| Option | Why not |
|---|---|
| Repeat only round two | Halves the window, but some shard is still always between leaders. |
| Move leaders only in short bursts | Slows every drain, and does nothing for elections. |
| Every replica keeps its recent inserts, or a time for each shape | The first copies on the hot path. The second fails whenever any tuple of that shape is written. |
| The old leader hands its watches over | Covers only planned moves, and not the gap before the new leader hears of them. |
| **Log the watch, but only while leaders move** | Chosen. Only this one was built. |

A logged watch leaves a mark on every replica, which a matching insert erases, so any later leader can confirm it. Marks are not saved or
compared between replicas: a missing one only costs another try. The leader draws a new token each time it logs one. With a token from the
gateway, a replica that had dropped the mark could have set it again later, and vouched for a time that it never saw. `models/probe.pml` already
lets a watch outlive anything. A quiet cluster logs nothing, and an insert pays one length check.

| Longest open `rdp` | Before | After |
|---|---:|---:|
| Round trips of 120 ms, four nodes join in turn (`TestOpenProbesEndWhileLeadersKeepMoving`) | 5.6 s | 1.8 s |
| Round trips of 200 ms, one node joins; two seeds | 3.2, 7.1 | 3.2, 3.1 |
| The same with a one-way cut | 5.9, 3.8 | 3.6, 3.8 |
| Two slow links as in `slow-links`, and a one-way cut | 3.7, 1.8 | 3.0, 1.1 |

A named `inp` makes two more calls, and still took 5.3 s in one of the runs with 200 ms round trips. My first suspect had been the relay
changing its route again and again. A trace of one run showed a single change of route.

## A slow taker lost every offer

An offer's reservation lasted half a second. A named take needs four round trips from there to its commit. Past 125 ms each, the tuple had always
been offered to the next taker, and the commit missed. An `inp` can then neither win nor say "none". If all takers are that slow, one tuple goes
round them for ever, which breaks the fourth promise outright.

A commit whose offer ran out now takes back the newest offer of its pattern, so somebody always wins. It also makes that node's offers last 2 s for the
next 10 s, so the slow win against the quick too. Always waiting 2 s would hide a dead gateway's offers for that long.

With 200 ms round trips and 120 blocked rivals, the longest named `inp` fell from 11.4 to 2.7 s (`TestSlowTakersWinContestedTuples`).

## Voters gave up before their votes had arrived

I raised storms during a drain, half of them ending in a power cut on all nodes, and timed a write to all 32 shards from the last restart.
With messages of up to 30 ms and disks of up to 50, the worst of 600 seeds took 3.1 s. That one was a backlog of writes to bags that were on disk.
With 80 and 150 ms, as on a crowded machine, a few shards went without a leader for much longer while the rest worked, as in the second failure.

I expected the back-off, which grows to 4.8 s. The trace showed the opposite. A vote waits for two disks, but those who had voted tried again after
0.3 to 0.6 s, and deposed the winner. A handover then took several terms, and if the draining node won one, it began the next handover at once.

| 400 seeds | Over 3 s | Over 4 s | Worst |
|---|---:|---:|---:|
| Before | 44 | 10 | 11.8 s |
| A round of votes gets 1.5 s, or less once it is split or a node comes or goes | 24 | 4 | 4.4 s |
| Also, a leader that must go serves for 2 s first | 20 | 0 | 3.5 s |

`TestAHandoverTakesOneTermThoughVotesAreSlow` holds the first change. The second has no test of its own.

## Afterwards, on real processes

Both runs were on f39cb78, for 6 minutes, each on two cores beside three busy loops. That left about half of the 200 jobs a second that were offered.

| Faults | Seed | Dealt | Longest stall | Result |
|---|---|---:|---:|---|
| `slow-links,empty-folder,one-way`; five replicas, `--hold 3s` | 1042110179 | 52 | 3.4 s | passed |
| `power-all,add-and-drain,one-way,failovers`; three nodes, `--deep 50000` | 2893534670 | 55 | 4.7 s | passed |

The margin is thin on such a machine, and the real runs show no gain: beside six busy loops, with the first two fixes only, one run reached 4.2 s
where the old code had reached 3.0. The longest requests in those records spanned storms. The evidence for the fixes is the simulation's.

## Marks filled the heap

Open probes still took 5 to 13 s on busy cores while replicas were rebuilt. I had blamed the apply queue, and then the time spent scanning marks. Mending both (c5033c5)
changed nothing. What showed the cause was a build in which each node printed, twice a second, its turns, its live heap and its collector's time, and each slow probe its rounds.

In every stall that it caught, one node that held many replicas had 75 to 92 MiB live under a limit of 115. Its collector ran 20 times a second, and a turn took 50 ms in place of 1. A round
of a probe needs about ten turns of the slowest node. The heap was marks: each probe left its own on every shard, with a parsed pattern, for 10 s, and 1,024 of them on 97 replicas come to tens of MiB.
So moving leaders made marks, marks slowed the node, and a slow node kept leaders moving.

Now a shard has one mark for a pattern, and at most 128. A probe that finds a recent one logs nothing. Sharing is safe because the token is read at the instant of the Dry answer, while the mark
still stands. Reading it when the call arrives would let a later watch revive the token of an erased mark.

`--nodes 4 --shards 96 --deep 200000 --faults replace --duration 35s`, seeds 1298132741 to 44, the three builds side by side on three cores each:

| Marks | Commands logged, thousands | Highest live heap, MiB | Jobs done, thousands | Longest stall, s |
|---|---|---|---|---|
| One for each probe | 1,016; 999; 821; 972 | 84; 79; 74; 78 | 24; 24; 22; 25 | 4.5; 2.2; 1.7; 3.3 |
| The same, indexed by family (committed, then replaced) | 721; 821; 992; 939 | 80; 78; 80; 83 | 21; 23; 24; 24 | **6.8**; 2.9; 3.1; 4.0 |
| **One for each pattern** | 266; 300; 282; 322 | 66; 73; 63; 65 | 25; 27; 26; 29 | 3.1; 2.5; 2.5; 1.6 |

The stalls are too rare for four runs to show much. The work and the heap are the evidence. With indexed marks, two of six 3-minute runs on five cores failed too, at 6.5 and 7.4 s.

## Both followers needed a snapshot

Two on-disk runs of 9aa6125 stalled for 5.4 and 5 s in the same trap: one follower had been cut off for 2 s, and the other rolled back. With the check's `--log-size=1MiB` a node kept 4 MiB of log, so
2 s put the first follower beyond it. Some 160 snapshots were then wanted at once, one of them of 200 MB, and no shard could commit before its first.

| Option | |
|---|---|
| A fixed floor under the log that is kept | Small clusters in tests would then never need a snapshot, which hides bugs, and a 20 GB shard would still be copied for a minute's absence |
| **Keep log up to the size of the store** | Chosen. That is where a snapshot becomes the cheaper way. The bound on entries now follows `--memory` |
| **Send first the snapshots that restore a majority** | Also chosen. In a scripted case with 24 shards, the last one got its first offer as the 47th before, and by the 28th after |

No rule bounds the wait if both followers really lack the data, so the guarantees now say so.
