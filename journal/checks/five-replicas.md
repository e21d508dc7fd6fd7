# The bound of 5 s with five replicas

This check has still not passed. [The final check](final-check.md#five-replicas-on-128-mib) has its first failures, on 26 cores.

```sh
faultcheck --python PYTHON --replicas 5 --small-thresholds --deep 5000 --duration 8m --seed 19649732
```

## Runs on eight cores

Each was run once, on a shared machine. Only the first is the check as it stands, and the others were to run for 60 to 200 s.
With `--max-stall 90s` a run goes on past its stalls, so its pass says only that no answer was wrong.

| Run | Cores busy | Median `out` after 5 s | Longest stall | Result |
|---|--:|--:|--:|---|
| 944944c, unchanged | 93% | 0.10 to 0.24 s | 8.6 s | Failed in its first fault, after 21 s |
| With `--memory=1GiB` | Not read | 0.12 to 0.20 s | 8.7 s | The same |
| Release 0.2, with its own check | Not read | Not read | 19.7 s | The same, after 17 s |
| `--max-stall 90s`, beside some builds | 93% | 0.11 to 0.49 s | 33.3 s | No wrong answer |
| 288e1f2 with that and `--jobs 50 --ops 200 --open-takers 8` | 66 to 86% | Mostly 0.01 to 0.12 s | 6.6 s | One stall past the bound in 29 faults |

An earlier try at the last run ended in [bug 377](../bugs/377-lost-claim-looked-like-a-finish.md).

**On eight cores the check is starved.** It asks for 1,000 jobs a second and gets about 150, and its first fault brings the nodes to nine. More memory does not help there, and this is not new since 0.2.
No one function is to blame. In two profiles of all nodes, the loops took 26 to 33%, the collector 10 to 17%, cold reads 10 to 13%, the store's writes 10 to 11%, and the rig's undo of file names 6 to 12%. These overlap a little.
Heaps stayed under 40 MiB after 100 s. Whether the heap still fills at the full rate could not be seen.

## Runs on 32 shared cores

Other tests ran beside all of these. The first eleven ran at the lowest priority, with `--max-stall 90s` and partly with unfinished changes, so a pass says only that no answer was wrong. They left 12 to 26% of the machine idle.

| Runs | Result |
|---|---|
| Eight, of 50 s to 8 min | No wrong answer. The longest stalls were 15.8 and 55.2 s before any change, 13 to 38.5 s while the host took a third of the cores, and then 19.3, 11.7 and 10.2 s. |
| 60 s of `slow-node` | A scan failed with `scan_lost` although its tuples were never updated, probably by bug [450](../bugs/450-scan-lost-to-unrelated-counters.md). |
| 200 s | Requests ended as unknown: bug [427](../bugs/427-wrong-calendar-fails-writes.md) |
| 8 min | Bug [439](../bugs/439-top-below-zero-gives-zero.md), after 40 s |
| **The check as it stands**, at normal priority | **Failed in its first fault, `two-disks`, after 17 s.** An `inp` of the deep bag had no answer for 5 s, and hundreds of answers were owed. Not traced; a guess is a cold search before the new leader has an index. Other work took about 45% of the machine, and 16 to 44% was idle. |

From the ninth run on, [stricter checks](stricter-checks.md) had changed this seed's load and order of faults. These stalls were mended on the way.

- An update began its search at the highest priority after each wait for the disk, so it never ended while the cache could not hold them all.
- A move within its space ended its batch at the first such wait.
- A leader kept one `Promote` under way at a time, so slow commits made delayed tuples late.
- A cold search waited for the disk too often. One by a range took 504 turns, and now takes under 25.
- Counts and tops queued behind the walks of other bags.
- Fan-outs, pools and large tops never widened, or did so slowly.
- A page of a scan had no bound in time, and now ends after 500 ms.
- A drain asked one shard at a time for priorities.
- A full heap was collected without a pause. It now gets up to 16 MiB more, so peak memory can rise by that much.

The stalls that remain come mostly during rebuilds, when one node leads most shards.


## Runs on 32 idle cores

Each is the check as it stands, run once. Neither gave a wrong answer.

| Commit | Failed | Late |
|---|---|---|
| 0076edf | After 196 s, in `damaged-stores` | A move from 64 shards made no progress that a count could see for 7 s. |
| A candidate for 0.3 | After 349 s and 110 faults, in its second `greedy-clients` | An open drain and a directed count with later fields, which took 10 s |

**The cause is a saturated loop, and not memory.** With four stores of five wiped, one node leads all 64 shards while it sends 260 snapshots. Its loop was 93% busy, with a flat profile, and the mean request took 0.3 s.
A search of 16 tuples a turn, or a request of many rounds, then passes 5 s if that state lasts so long. The collector's share was mostly idle cores. So the manual no longer advises 256 MiB.

The snapshots are small, and four at a time they were bound by round trips through that loop. These runs had only that fault, for 40 s, beside some other work.

| Snapshots at a time | From the wipe to a whole cluster | Stalls over 5 s |
|---|--:|--:|
| Four | 5.4 and 6.2 s | One in three faults |
| 16 | 2.6 to 3.0 s | None in six |
| One more for each snapshot of one chunk in a row | 3.8 to 4.5 s | One in five |
| One more for each of one window, up to 16 | 3.2 to 4.1 s | None in five |

The last was in that candidate, and **was undone,** since large snapshots took the further places and choked slow links ([476](../bugs/476-many-snapshots-choke-a-slow-link.md)). So the first failure is back.
It would need a snapshot's size before it is offered.
The second failure was not traced. The mean request took 0.2 s there too. More than one loop for a node's shards, or a budget that grows as a search waits, was not tried.

## Causes in the product

These were seen on eight cores, before the changes above. Each is worse with small thresholds, and changing those would change the check.

| Request | Seen | Cause | What might mend it |
|---|---|---|---|
| A move to another space | With the light load, 449 tuples took 139 s. The check allows 250 ms for each, so that rate fails on a shipment of 600. | A batch had one to three tuples, as in 0.2. Each batch now first asks all its shards for their turn, and then all its targets for room. That took about 70 ms on an idle cluster. | Done: a turn lasts a second, no round asks for room, and [a batch's search goes on](../requests/batches-between-spaces.md#measured). Each batch has two more commits, though. Three runs of the light load on four busy cores were too starved to show whether the rate now holds. |
| A directed `top` or `rdp` by a range | The light load's one stall was such a `top`, just after four stores were damaged. Under the full load they took up to 40 s, mostly while replicas were being rebuilt. | Not traced. A guess is a search of cold blocks of four tuples, by a replica without the bag's index. | Trace that first. It may also be the `rdp` that once failed on an idle machine. |
| An open `top` | Up to 15 s, starved | By reading: a large one asks four shards at a time and never widens, so 64 shards take 16 round trips. Small thresholds make any of two or more tuples large. | Widen while the answers still fit. |
| An open `wait` | A median of 8 to 11 s, starved | By reading: three probes in a row, each of two rounds that begin with four shards and gain four in 100 ms. | Run the rounds wider. |

An open count took 3 to 10 times as long as a directed one. The check's HTTP callers start again after 2 s, so once such a request needs longer than that, it ends only by luck.

## What misleads

- Reading `/metrics` measures the spaces. Its garbage then tops a heap profile that is taken just afterwards, with 9%.
- The check names only the oldest late request, and stops soon after. To see what else is late, use `--max-stall` and `requests.tsv.gz`.
