# On real machines

All runs used virtual machines joined by tunnels: AMD EPYC, 4 GiB a core, a round trip of about 2 ms, TLS and tokens on.
Servers have 4 cores and load machines 8, unless said otherwise. The tunnels run on the machines' own cores, and under load
they took about as much CPU as the server did. Processors can differ twofold between machines. Every benchmark below
ended `"verified":true`, and each row is one run, unless its row says otherwise. Times are in ms.

```sh
shardline credentials create creds --addr a:7400,b:7400,c:7400
shardline serve --data d --listen 0.0.0.0:7400 --advertise a:7400 --join b:7400,c:7400 --credentials creds/node.json [--found]
shardline bench WORKLOAD ... --credentials creds/admin.json --addr a:7400,b:7400,c:7400 --json
```

## Thirty minutes of faults

Five servers and a 4-core checker:

```sh
faultcheck --addr a:7400,b:7400,c:7400,d:7400,e:7400 --credentials admin.json \
    --jobs 4000 --ops 4000 --clients 32 --deep 100000 --duration 30m --max-stall 60s --dir run
```

A fault came about every 40 s: one server cut off, two against three, one-way cuts in both directions, one link cut,
SIGKILL of one and of all, freezes of 12 to 25 s, and power loss on one and on all (unsynced writes dropped, `--memory-dir`
wiped). Once, a machine was destroyed and replaced by an empty one, with no other fault for the next 165 s. From the eighth
minute of run 1 and throughout run 2, each server's CPU was also being profiled.

| Run | Commit | Outcome |
|---|---|---|
| 1 | 6a2e274 | **FAIL** in its 27th minute: requests went unanswered for 66.7 s. The final audit of 16.0 million requests and 5.3 million jobs found no wrong answer |
| 2 | f212165, on fresh machines | **PASS**: 30 minutes, 20.8 million requests, 6.8 million jobs and 45,166 histories. The longest stall was 21.4 s, during a 20 s split, and each stall over 5 s ended within about 2 s of the end of its fault |

Run 2 began while run 1 was still going. While two servers were cut off from three, some requests waited for the heal, and
jobs all but stopped: both sides lead shards, and a finish must reach across.

### The bug that run 1 found

**How it showed.** After a 20 s one-way partition healed, one leader went silent for 19 s. Then two others did, for 40 and
50 s, at 90% of their four cores, and one machine's memory grew to about 8 GiB with `--memory 2GiB`. No job finished for
about 40 s, half of it with every link whole. That stall lasted 51 s, inside the limit. Nineteen minutes later, the
healing of one cut link set it off on all five servers, which reached up to 11 GiB each, and the check failed.

**A wrong guess** was that links resent their backlog. The next fault killed the servers before a profile was taken, so a
watcher was added that saves the goroutines whenever `/readyz` is slow.

**Cause.** A 25 s freeze brought it back. All three stuck leaders were in Raft's handling of a heartbeat response. The thawed
follower answered its queued heartbeats at once, and each answer made the leader build an append of about 4,000 entries,
which was then dropped as a repeat. Over half of the CPU went to garbage collection. A stuck leader looks frozen to the
others, so the trouble spread.

**Fix.** 665c56f lets those responses repeat one append a tick. Run 2 has it, and began with run 1's first ten minutes of
faults, with the first freeze made longer.

### On the tuned code

The same command and kinds of fault, with an 8-core checker. Runs with counts had `--python` too, and fresh machines unless said otherwise.

| Commit | Minutes | Faults | Requests | Jobs | Histories | Longest stall | Outcome |
|---|--:|--:|--:|--:|--:|--:|---|
| 7ba5115 | 9 of 30 | | | | | | **FAIL** at 564 s: `CreateSpace` failed on a node cut off from the catalog's leader alone. [Fixed](../checks/final-check.md#bug-space-commands-did-not-cross-a-partial-partition) in b82e7f3 |
| 7ba5115 | | | | | | | Without `drops`. Cut short, with **no verdict** |
| b82e7f3 | | | | | | | Cut short, with **no verdict** |
| b82e7f3 | 30 | 24 | 27,161,391 | 7,568,152 | 34,920 | 20.8 s | **PASS**, but the faults lapsed from second 558 to 786 and from 1,164 on, and no machine was replaced |
| b82e7f3 | 20 | 22 | 17,194,697 | 4,915,088 | 22,049 | 21.0 s | **PASS**, on the same cluster, which now held 20 million more jobs. A machine was replaced, and one was cut off for 90 s |
| 9aa6125 | 30 | 43 | 25,476,286 | 7,320,122 | 33,249 | 21.0 s | **PASS**, with faults throughout and a machine replaced |
| de0fbb2 | 30 | 43 | 24,286,169 | 7,215,782 | 29,120 | 21.0 s | The same faults. The check passed, with no wrong answer, but **lookups missed the 5 s bound five times**; see below |
| f3ea6b2 | 15 | 20 | 12,915,589 | 3,621,746 | 16,832 | 20.5 s | **PASS**, with a machine replaced. The full 30 minutes were not run on this commit |

The records of the first three runs are lost.

Every stall over 5 s was compared with the faults. The log names a stall once a second, so the last column is an upper bound.

| Fault | Times | Stalls over 5 s | Ended after the heal or restart, within |
|---|--:|--:|--:|
| Two servers cut off from three, for 20 s | 14 | 14 | 1.7 s |
| SIGKILL of all, for 5 s | 7 | 7 | 3.3 s |
| Power loss on all, for 5 or 8 s | 15 | 15 | 4.2 s |
| Any fault of one server or one link | 116 | 0 | |
| None in force | | **5**, all on de0fbb2 | |

With two against three, each side holds the majority of some shards. Open probes need them all, and a finish may need one on each side, so these wait for the heal.

**The five slow lookups.** All were `deep`'s lookups by later fields, among 100,000 tuples of 1 KiB. Other requests went on, and jobs kept their rate or nearly so.

| Second | Slowest | What came just before |
|--:|--:|---|
| 461 | 9.6 s | Server b lost contact with others four times, for 0.6 s at most, with no fault injected. All had restarted 28 s earlier, after a power loss |
| 790, 795 | 5.6 s, 5.4 s | All servers restarted after a power loss, at second 785 |
| 1,456 | 12.5 s | Server c thawed, at second 1,453 |
| 1,700 | 15.6 s | A one-way cut of server c healed, at second 1,696 |

In the first three, c's memory rose by over 300 MiB during the wait, as if it were reading the bag. It was also the slowest machine: a loop took 1.1 s there, and 0.5 to 0.8 s on the
others. Which server led the bag was not recorded. f3ea6b2 removes [the likely cause](../storage/indexes.md#a-small-bag-of-large-tuples-on-a-cold-leader).
In its run, no lookup took over 1.5 s unless it began during a split or met an outage of all. That does not prove the fix, since the three clean runs before de0fbb2 lacked it.

**Export to another machine.** After three of the runs, 20 million jobs (826 MB of CSV) were loaded and twice exported to the checker's machine.

| Commit | Seconds | Million jobs a second | MB/s of CSV | One bare TCP stream from a server, MB/s |
|---|---|---|---|---|
| b82e7f3 | 24.5, 16.7 | 0.8, 1.2 | 34, 49 | 45 to 56, from each of the five; 264 from all at once |
| 9aa6125 | 17.0, 18.8 | 1.2, 1.1 | 49, 44 | 47, from one |
| de0fbb2 | 4.2, 11.3 | 4.8, 1.8 | 199, 73 | 297, from one |

The exporter used 5 to 6 s of CPU each time. On the first two clusters no server was seen above a quarter of a core, and the export ran at about the rate of one stream through the tunnels.
The third had a faster link, and exports to match. Why its two differed was not found.

## Three servers

`bench campaign --workers 6000 --rate R`, from one load machine. The target is a p99 of 25 ms.

| Commit | Jobs/s offered | Seconds | Claim p50 / p99 | Finish p50 / p99 | Slowest | Note |
|---|---|---|---|---|---|---|
| 6a2e274 | 4,000 | 15 | 5.2 / 14.0 | 9.0 / 22.8 | 55 | profiled for 5 s |
| 6a2e274 | 4,000 | 60 | 4.6 / 8.7 | 7.7 / 13.1 | 54 | |
| f212165 | 4,000 | 30 | 4.1 / 8.1 | 7.3 / 12.2 | 61 | |
| c65cce7 | 4,000 | 30 | 4.7 / **28.5** | 7.7 / 18.7 | 301 | one server killed halfway |
| c65cce7 | 4,000 | 30 | 4.3 / 8.6 | 7.4 / 13.5 | 29 | the two survivors |
| c65cce7 | 4,000 | 30 | 17.0 / 23.4 | 31.9 / **40.7** | 97 | a build that sleeps 5 ms before each log sync |
| f874449 | 4,000 | 30 | 41.0 / **94.2** | 94.7 / **118.8** | 201 | disks capped at 400 operations a second |
| 6a2e274 | 10,000 | 15 | 6.1 / 12.0 | 10.1 / 17.0 | 36 | |
| 6a2e274 | 15,000 | 20 | 6.9 / 13.7 | 11.9 / 20.6 | 40 | |
| f212165 | 15,000 | 30 | 5.7 / 11.6 | 11.1 / 20.7 | 43 | |
| f874449 | 17,500 | 20 | 7.3 / 17.3 | 12.8 / **29.3** | 42 | |
| 6a2e274 | 20,000 | 15 | 9.0 / 18.8 | 14.7 / **31.5** | 53 | |
| f874449 | 20,000 | 20 | 7.5 / 20.9 | 12.7 / **44.3** | 91 | |
| f212165 | 20,000 | 30 | 6.5 / 14.9 | 12.3 / 23.6 | 95 | |
| f212165 | 25,000 | 30 | 8.7 / 23.3 | 16.6 / **41.7** | 91 | |

So 15,000 jobs/s kept the target in both runs, and 20,000 in one of three, on the newest commit. Claims alone kept it up to
25,000. Fault-free runs counted 1 to 8 `elections`, a figure that includes leaders moved on purpose.

**Slow syncs miss the target.** The disk cap gives a mean sync of 5.0 ms, but as a median of 0.1 ms with pauses of 100 ms,
hence the build that sleeps. With it a claim costs about two and a half syncs more, and a finish twice that.

**Without `--rate`:** 42,955 jobs/s (6a2e274, with one stall of 3.8 s while machines were being added to the tunnels),
52,635 (f874449) and 48,857 (f212165), at a p99 of 338, 196 and 242.

**200,000 separate requests a second.** Four load machines each ran `bench single --read --workers 1500 --rate 50000
--duration 20s`, in four spaces. The rate was held, at 199,700 (6a2e274) and 199,500 (f212165), but not the tail: p99 was 33 to
41 in the first run, and 35 to 48 in the second, where one machine's `out` had 101.

**Valkey** ran on the same three servers, without TLS, with the flags of `bench/peers` and `--io-threads 2`. The load was a
scratch copy of `bench/peers` that connects to a given primary instead of starting one, with `-nudge -jobs 1000000 -d 15s`. It
has no fixed rate, loader or collector, and was not tuned further.

| Valkey | Jobs/s | Whole job p50 / p99 |
|---|---|---|
| `-w 6000 -prefetch` | 27,140 | 163 / 755 |
| `-w 6000` | 20,451 | 191 / 1,069 |
| `-w 512 -prefetch` | 22,902 | 21 / 39 |
| `-w 256` | 11,247 | 22 / 35 |

Shardline's 43,000 to 53,000 are 1.6 to 1.9 times Valkey's best here.

### After the second round of speed work

All on 400600d. Cells with several figures are separate runs, in order. One load machine, unless said otherwise.

| Jobs/s offered | Seconds | Claim p99 | Finish p50 | Finish p99 | Slowest | Note |
|---|---|---|---|---|---|---|
| 4,000 | 60 | 8.6 | 6.6 | 12.1 | 52 | |
| 4,000 | 30 | 13.7 | 9.0 | 18.6 | 330 | the busiest leader killed halfway |
| 4,000 | 30 | 10.0, 10.6, 10.2 | 10.4, 7.0, 10.4 | 18.4, 14.8, 18.9 | 42 | the two survivors |
| 4,000 | 30 | 19.5, 20.9, 19.7 | 27.5, 28.7, 28.0 | **33.8, 34.6, 34.0** | 76 | a build that sleeps 5 ms before each log sync |
| 20,000 | 30 | 14.5, 19.1, 13.3 | 9.9, 10.7, 10.2 | 19.2, 24.8, 20.0 | 106 | |
| 25,000 | 30 | 11.3, 10.9 | 10.2, 9.6 | 18.8, 17.7 | 67 | |
| 30,000 | 30 | 13.4, 14.3 | 11.8, 12.3 | 22.5, 24.7 | 247 | |
| 35,000 | 30 | **3,539, 5,636, 5,571** | 23, 29, 30 | **414, 553, 541** | 10,027 | only 28,500 to 30,300 were done |
| 40,000 | 30 | **1,049** | 33 | **336** | 4,325 | |
| 35,000 | 25 | 15.5 | 18.3 | **33.3** | 57 | four load machines |
| 40,000 | 25 | 17.7 | 20.4 | **36.1** | 75 | four load machines |
| 50,000 | 25 | **27.6** | 29.6 | **57.1** | 90 | four load machines |

So **30,000 jobs/s** is the highest rate that kept the target, narrowly, and all seven runs from 20,000 to 30,000 kept it.

The stalls of seconds above that came from the one load machine's network. The servers were about 60% busy, and that machine had
resent 1.6 million TCP segments by the end of its third run at 35,000. With the same 6,000 workers on four machines (`--parts 4`), they were gone.

**Slow syncs still miss the target,** by 9 ms instead of 16. A claim costs about two syncs more, and a finish four.

**Without `--rate`,** for 20 s: 80,051, 83,348 and 83,216 jobs/s, at a p99 of 126, 150 and 141, and with slowest requests of 725, 1,352 and 958.
From four load machines it was 86,967, at a p99 of 85 and a slowest of 264.

**200,000 separate requests a second,** three runs as above: 199,745, 199,622 and 199,502. The rate is held and **the tail is not**. The load
machines' p99 for `out` and `in` was 36 to 37, 49 to 52 and 47 to 51, but for one machine's `out` in the second run, at 119. For `rd` it was 28 to 42.

**Valkey** 9.1, set up as above on the same servers, with `-w 6000 -prefetch` from one load machine: 32,773 and 29,446 jobs/s, at a whole job's
p99 of 606 and 981. A third run failed to connect, as the load machine had run out of ports. With 512 workers it did 26,699, at a p99 of 31.
Shardline's 80,000 to 83,000 are 2.4 to 2.5 times Valkey's best. Valkey's slowest jobs took over 7 s, so the load machine's network may have held it back too.

## One keyed bag on more servers

`bench campaign --keyed --space S --workers W --parts P --part N`, with 2,000 workers for each server, 64 shards, and 20 to
50 s a run.

| Servers | Load machines | Jobs/s, 6a2e274 | Of linear | Jobs/s, f212165 | Of linear |
|---|---|---|---|---|---|
| 3 | 2 | 43,784 | | 49,245 | |
| 6 | 3 | 99,122 | 113% | 101,497 | 103% |
| 12 | 6 | 157,300 | 90% | 183,043 | 93% |
| 24 | 12 | 246,171 | 70% | 239,585 | **61%** |

With 48 shards, so that each of 24 servers leads two, it was 238,802 (4c281c3). The target of 70% holds to 12 servers, and
not reliably at 24.

The load generators used 1.7 to 2.6 of their 8 cores. Measured from outside during the first 24-server run, the busiest
machines of that test were servers, at 90 to 93%. At 24 servers, one load machine was 49% busy, but its tunnel process took
0.9 of a core. That is unlikely to be the limit, since each carried 20,000 jobs/s there and 34,000 with 6 servers, but no run
with more load machines ruled it out. A profile at 12 servers showed no hot spot: 29% in system calls, 31% in the main loop.

### After the changes in [wide.md](../wide/wide.md)

Load machines have 4 cores here: one for each server, and six for three servers. Runs last 20 or 25 s, with 4 collectors for
each server (8 in the first row) and, after the first row, `--jobs 100000`. The three smaller clusters ran side by side.
"One address" means that each load machine was given one server's, in turn.

| Commit | Addresses | Workers a server | 3 servers | 6 | 12 | 24 |
|---|---|---|---|---|---|---|
| 613b2f3 | all | 2,000 | 89,227 | 134,715 (75%) | 249,368 (70%) | 372,669 (**52%**) |
| 613b2f3 | all | 8,000 | 73,001 | 123,916 (85%) | 247,743 (85%) | 327,866 (**56%**) |
| f39cb78 | one | 3,000 | 78,465 | 155,115 (99%) | 326,962 (104%) | 601,203 (96%) |
| c54bfc8 | one | 2,000 | 75,687 | 161,241 (107%) | 289,290 (96%) | 483,430 (80%) |
| 61e4785 | one | 3,000 | 91,773 | 154,670 (84%) | 322,312 (88%) | 541,198 (74%) |

So 70% holds at 24 servers when a load machine keeps to one server, and not when it spreads over all; wide.md blames the
tunnels. The last three rows are on three sets of machines. In them, the sampled load machines were 21 to 58% busy and the
servers 61 to 79%, the generators used at most 1.3 cores, and the bag never ran dry.

## 60,000 workers at 40,000 jobs/s

`bench campaign --keyed --workers 10000 --rate 6667 --parts 6` (the first two rows: 12,000, 8,000 and 5), for 25 or 30 s.
Each run held 39,700 jobs/s or more. **None met a claim p99 of 25 ms.**

| Commit | Servers | Shards | Claim p50 / p99 | Slowest | Note |
|---|---|---|---|---|---|
| f874449 | 6 | 64 | 48 / 171 | 313 | |
| f874449 | 9 | 64 | 36 / 98 | 293 | |
| f212165 | 8 | 64 | 16 / 126 | 338 | not keyed |
| f212165 | 8 | 8 | 26 / 69 | 185 | |
| f212165 | 16 | 64 | 25 / 55 | 243 | |
| f212165 | 16 | 16 | 25 / 58 | 164 | |
| 4c281c3 | 24 | 64 | 24 / 56 | 260 | 12 load machines |
| f212165 | 6, 9, 8 | 64 | 57 / 338 | 2,638 | 80 s; three servers added, then one machine destroyed |

A server used about one core in these runs, and its tunnels another. Fewer than four servers could not be tried, as the
machines' limit of 20,000 open files allows 15,904 clients each.

### After the changes in [wide.md](../wide/wide.md)

Twelve 4-core load machines each ran `bench campaign --keyed --workers 5000 --rate 3334 --collectors 2 --jobs 20000 --parts 12`.
Two servers were added in the first third of each run, and then one of the first was destroyed. Every run held 39,300 jobs/s or
more. Rows marked * gave each load machine one address.

| Commit | Servers at the start | Seconds | Claim p50 / p99 | Finish p99 | Slowest |
|---|---|---|---|---|---|
| c54bfc8 | 12 | 240 | 5.6 / 16.1 | 34 | 721 |
| c54bfc8, printing slow claims | 8 | 240 | 7.1 / 18.4 | 38 | 741 |
| f39cb78 | 8 | 150 | 7.1 / **28.7** | 51 | 844 |
| 61e4785 | 6 | 240 | 9.0 / **34.0** | 59 | 938 |
| f39cb78 | 6 | 150 | 9.1 / **31.6** | 52 | 930 |
| f39cb78 | 6* | 150 | 7.4 / **32.5** | 54 | 1,466 |
| an early form of 0a4071d | 5 | 120 | 10.9 / **45.8** | 75 | 836 |
| 61e4785 | 4* | 240 | 8.1 / **46.8** | 67 | 8,978 |
| f39cb78 | 4* | 150 | 8.5 / **11,796** | 1,335 | 48,234 |

Eight servers met the target in one run of two, and twelve in its one run. Workers do not move to added servers until their own fails.

**The bug in the last row.** 2,709 claims ran out, though each job still counted once. The destroyed server's 15,000 workers found
the other three at their limit of connections, and had never heard of the two new ones. Since c54bfc8 a full node names others.
The row above it lost no claim, but some workers still took 9 s to find room.

## 250,000 idle workers

On 24 servers (f874449), 24 processes each ran `bench idle --workers 10417 --duration 30s`, and all woke every worker with its
own tuple. A server's peak resident memory, less its 40 MiB when empty, was 26.6 to 30.1 KiB a connection; the target is 32.
That leaves out the kernel's socket memory, and it was still rising slowly when the run ended.

## Two billion results

`bench deep` starts its own cluster, so a campaign made the results instead, on 24 servers (f874449):

```sh
shardline bench campaign --keyed --space deep --collectors 0 --workers 4000 --parts 12 --part N --duration 390s --timeout 15m
```

It finished 91,311,349 jobs at 233,925 a second, within 5% of the short runs, and so held 2,008,849,678 results in three
copies. All were then taken and verified. The 23 servers whose records were kept peaked at 76 GiB of disk together, which is
14 bytes for each copy of a result, and none passed 1.7 GiB of memory. The one folder that was followed afterwards shrank from
3.4 GiB to 103 MiB. Look-ups, restarts and rebuilds at this size were not run.

## Ten times more data than memory

One 8-core machine ran the load and three nodes, without TLS, on 400600d. Each node had a memory cgroup of its own, which counts the page cache, and
there was no swap. All results lay on one shard with three replicas.

```sh
shardline bench deep --server-flag=--memory=256MiB --results N --rate 4000 --timeout 10m [--duration 30s]
```

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Cap for each node, MiB | 256 | 256 | 384 |
| Results stored at first; seconds a phase | 210 million; 10 | 210 million; 30 | 300 million; 10 |
| Data for each node, MiB; times the cap | 2,800; 10.9 | 2,870; 11.2 | 3,971; 10.3 |
| Highest resident size, MiB | 218 | 219 | 218 |
| Results stored a second | 10.7 million | 11.5 million | 10.3 million |
| First probe by ID, which builds the index | 4.8 s | 5.3 s | 6.3 s |
| Probe p99: present, absent, beside the campaign | 0.9, 1.6, 2.9 | 1.3, 2.0, 2.6 | 0.8, 1.8, 2.9 |
| Jobs/s: empty, full | 3,989, 3,988 | 3,988, 3,988 | 3,986, 3,986 |
| Finish p99: empty, full | 2.7, **4.2** | 2.7, **7.3** | 3.2, 3.1 |
| Finish p99 when full, minutes after the load | **3.7** | 2.0 | 2.7 |
| Export and drain, a second; finish p99 beside each | 2.4 million; 4.9, 4.8 | 2.4 million; 4.4, 4.4 | 2.4 million; 6.4, 5.4 |
| Restart of all three | 0.34 s | 0.40 s | 0.37 s |
| Rebuilding a lost node; the campaign's rate and p99 meanwhile | 7.1 s, 390 MiB/s; 99.8%, 15 | 6.8 s, 421 MiB/s; 99.7%, 12 | 10.8 s, 367 MiB/s; 99.7%, 15 |

Every result was checked, and the kernel killed no node. The cgroups stood at their caps, with about 100 to 180 MiB of that as page cache. The full cluster's p99
missed the 20% allowed in two runs of three just after the load, and in one later. The virtual disk may itself be cached by its host, so a slower disk would show slower probes.

## 1,000 server processes

Twenty 8-core machines ran 50 each, with `--memory 512MiB` and `--shards 1024`.

| Commit | What | Outcome |
|---|---|---|
| f874449 | Forming, with `status` polled | Joined in 7 s, but dials timed out for 90 s, and `status` first answered after two minutes. About 600 sockets a process |
| f874449 | `campaign --keyed --workers 2000` | **Collapsed** to 309 nodes up and 78 shards led. Verified, at 45 jobs/s with a stall of 107 s |
| c65cce7 | Forming, with only `/readyz` polled | Ready in 10 s. About 43 sockets a process |
| c65cce7 | Idle | The machines' median process used 1.3 to 2.1% of a core; the mean was 1.9%, and the busiest 19% |
| c65cce7 | `campaign --keyed --workers 32 --collectors 2 --jobs 20000` | 1,107 jobs/s, claim p99 61 |
| c65cce7 | The same, with a machine of 50 destroyed | 1,350 jobs/s, slowest request 598, all shards led |
| c65cce7 | The same with 128 workers, on the 950 left | 2,407 jobs/s, claim p99 81 |
| 4c281c3 | Forming, with `status` polled | Ready in 16 s. 1,000 to 2,000 sockets a process; idle median 1.0 to 1.6% on three machines |
| 4c281c3 | `campaign --keyed --workers 2000` | **Collapsed** to 185 nodes up and 68 shards led. Timed out after 140 s, not verified. The cluster recovered by itself once the load ended |
| 4c281c3 | The same, with a client built not to learn further addresses | Verified: 5,910 jobs/s, no election, slowest request 4,653. One `status` during the run still said 438 up |

The workers were given at most 20 addresses. The likely cause is that they leave a slow node for others that they have learned
of, and each node with a worker connects to every leader, up to a million TLS connections. Handshakes then miss their time
limit and are begun again, and the heartbeats drown. A machine had 30,000 to 57,000 sockets. 9054775, which 4c281c3 includes,
makes dials take turns; the cluster then formed quickly with `status` polled, but still collapsed under 2,000 workers. The last
row supports this cause, in one run. Why polling `status` during the start went with so many sockets was not found.

### After the changes in [wide.md](../wide/wide.md)

`bench campaign --keyed --workers 2000 --collectors 32` was given all 1,000 addresses, and ran for 40 or 45 s when a machine was destroyed.

| Commit | What | Outcome |
|---|---|---|
| 0a4071d before its rebase; c9ef518 | Forming | All ready in 17 s; 18 s. Up to 540 sockets a process just afterwards, and under 100 once idle |
| 0a4071d before its rebase | Idle | Machines' mean process 0.7 to 1.5% of a core; the busiest process 13% |
| 30e9968 before its rebase | No fault, 25 s | 25,511 jobs/s, claim p99 130, slowest 3,375 |
| The same | A machine of 50 destroyed | 20,045 jobs/s, but the slowest request took **26,608** |
| The same | `storm --mode open` with 2,000 takers, then idle | 1.00 wake-ups for each `out`, p99 15. Idle: mean 0.3 to 0.7%, the busiest 6.5% |
| c9ef518 | A machine destroyed | 29,873 jobs/s, 53 elections, slowest 4,915 |
| c9ef518 | A second destroyed, in the next run | 32,562 jobs/s, 54 elections, slowest 2,966 |

All shards were led afterwards each time. **The 27 s stall is unexplained:** its logs were not kept, and two more tries did not
repeat it. In the first of those, new leaders were elected after 2 s, but 10 s later every sampled machine resent thousands of packets at
once. A worse burst of that kind is one guess.

## After working ahead, and reads in the claim

All machines have 4 cores here, but for two load machines. Builds are without the compiler's profile. Runs last 12 to 25 s unless said otherwise, and each figure is one run.
Rates are jobs over `--duration`, which leaves out the longest job's tail. Several small clusters often ran side by side. Sick servers are in [health.md](../cluster/health.md#on-separate-machines).

### The main number on three servers

6,000 workers on four load machines, alternated. The release makes two requests a job, and its figures are those of the second.

| Mean job | c5922eb with `--form reads`: jobs/s | Take p50 / p99 | The release: jobs/s | Take p50 / p99 |
|--:|--:|---|--:|---|
| 400 | 14,638 | 11.5 / 24.4 | 14,310 | 15.1 / 37.9 |
| 280 | 20,420 | 13.0 / 58.9 | 19,985 | 15.4 / 27.8 |
| 200 | 27,577 | 15.9 / 44.5 | 25,456 | 27.0 / 57.3 |
| 130 | 39,443 | 20.7 / 53.5 | 33,239 | 38.1 / 86.5 |

So the main number is about **14,600, against a target of 45,000.** The release kept 25 ms in none of these runs. At 27,000 jobs/s, five sets of machines ran one earlier build at once, with medians from 14 to 22 and p99s from 30 to 57.

**The cause is the network, in series.** A finish takes five round trips: client to gateway, gateway to the jobs' leader, its commit, on to the results' leader, and that commit. The check before a keep-best adds a sixth.
The profile at 27,000 jobs/s (7e574b0):

| For each server | Measured |
|---|---|
| A bare round trip under that load, p50 / p99 | 2.4 to 3.1 / 7.5 to 13.5 |
| A sync on an idle disk, p50 / p99; syncs a second | 0.25 / 2.7; 860 to 1,260 |
| Cores: the node; the whole machine, with its tunnels | 0.8 to 1.2; 1.9 to 2.6 of 4 |
| Packets sent a second | 17,000 to 18,000, so about two a job in all |
| Bytes a job: each log; between all nodes | 0.9 kB; 3.0 kB, half of it from the jobs' leader |
| A finish inside the gateway, mean: on the jobs' leader; elsewhere | 19.6; 22 and 26 |

Five or six trips make the median, and one slow trip breaks the p99. Leading both shards on one node saves a trip at light load, and is in c5922eb. These did not help at 27,000 jobs/s:

| Tried | p99 | Unchanged, on the same machines |
|---|---|---|
| Reno in place of BBR, on all connections | 138, 73 | 254, 44 |
| No check before a keep-best | 73, 88, 72, 451, 55 | 55, 53, 57, 42, 30 |
| Eight version checks in flight, in place of two | 51, 100, 346, 618, 594 | The same runs |

The last two ran after the unchanged build, beside its idle processes, so their loss may be overstated.

**200,000 separate requests a second** were not held (b0cdbd3, 7e574b0). Five runs made 181,000 to 199,000, with a take's p99 of 72 to 91, and writes up to 3 s behind their schedule. Two with Reno were no better.
A server's machine sent 70,000 packets a second and used 2.7 to 3.3 cores, 1.6 to 1.9 of them in the node. A third of the node's time was in system calls, with no other hot spot. The bare round trip was 6 / 20, and a write needs three.
This is worse than the earlier runs above, which had 8-core load machines. The release was not run beside it, so **a regression is not ruled out.**

### Worker time lost, with jobs of 1.3 s

| Workers | Run | Lost | Target |
|---|---|--:|--:|
| Go's `Work`, 6,000 | 65 s (7e574b0); 90 s (bc619ff) | 0.051%; **0.041%** | 0.05% |
| The same, a server cut off for 15 s | 35 s; the longest wait was 836 | **0.129%** | 0.2% |
| Python's rehearsal, 300 on each of 20 machines | 75 s (424028f) | 4.5%, of which 2.9% between the loop's jobs | 0.1% |

The Python figure is mostly the start: 12,000 processes began at once, and waited up to 7 s. The median wait between the loop's jobs was 0.2. A steady figure was not obtained, and the run is **not verified:**
on two machines a worker never ended, so only 18 sent their records. In a second run, one worker's `space.work` was still idle 27 s after its `stop_event`. The cause is not known. After the first run the cluster held no claim.

### More servers

A space with keys on jobs and results, and every worker given every address. Three servers had four load machines, and 24 had 12 or 13.

| Work | 3 servers (bc619ff) | 24 (b0cdbd3) | 24 (df50e34) |
|---|---|---|---|
| `Work` flat out, jobs/s | 168,204, 171,436 | 850,970 | **1,467,343**, or 108% of linear |
| `--form reads`: jobs/s, at a take's p50 / p99 | 7,900 at 8 / 36; 15,600 at 8 / 28 | 113,000 at 18 / 41 | 64,126 at 13 / 31; 122,837 at 16 / 53; 238,517 at 20 / 72 |

`Work` meets its target, though the three servers had fewer workers and other machines, and the runs on 24 differ in collectors too. **No run on 24 servers kept 25 ms,** so the main number misses its target there.
Clients were spread evenly, and the sampled machines used at most 2.5 of their cores. At b0cdbd3 a finish spent 14 to 17 ms in its gateway, and 11 on a few nodes, probably those with a replica of the best score.
That pointed to the round trips of the check before the keep-best, and df50e34 has one less. The median fell by under 2 ms. The bare round trip was 2.3 / 5, so the rest of the tail is not explained.

**Nine servers were added to three** under 18,000 workers with jobs of 200 ms, in second 25 of 75. The rate went from about 55,000 jobs/s to 80,000 within 25 s, near all that those workers can do. On one load machine the p99 of each second
was at most 200 afterwards, and about 40 in the end. The longest wait of the whole run was 1,196. It probably fell in the first seconds, when three overloaded servers had p99s of 880, but its time was not recorded.

### A thousand nodes on 25 machines

Forty nodes a machine, with 1,024 shards and `--memory 384MiB`. They were ready in 12 s in the first run, and within 20 s in the others.

| Commit | 6,000 workers | Jobs/s | p50 / p99 | Slowest | Elections |
|---|---|--:|---|--:|--:|
| b0cdbd3 | The peak, one job at a time | 3,800 | 112 / 1,622 | 4,981 | 550 |
| df50e34 | The same | 4,145 | 22 / 754 | 2,261 | 1 |
| c5922eb | The same | 4,220 | 17 / **342** | 2,179 | 190 |
| df50e34 | `Work` with jobs of 30 ms for 40 s, a machine destroyed in the eighth | 18,413 | 0.03 / 5,341 | 23,986 | 102 |
| df50e34 | The same for 25 s on the rest; ended by its time limit, **not verified** | | | | 5 |
| c5922eb | `Work` for 50 s, a machine destroyed 3 s before the start | **60,135** | 0.03 / 946 | **9,306** | 150 |

Both targets are missed: 50 ms at the peak, and 150,000 jobs/s with no wait over 3 s. At the peak on df50e34, a machine sent 11,000 packets a second, or 65 a job in all, and the bare round trip's p99 was already 21.
Under `Work` most machines were 60 to 94% busy. A gateway took only 0.2 cores of that, and the tunnels over one. Each gateway's workers seemed to be spread over as many shards, so that nearly every job had its own round of consensus.
c5922eb gathers them on one shard. It did about 100,000 jobs/s for its first 15 s, and then swung between 5,000 and 100,000. That was not profiled.

## The last commit of 0.2

Someone who wrote none of the product ran these on 60a56a2, with three 4-core servers and TLS.

### A silent or choked server

Six 4-core load machines ran `bench campaign --workers 1000 --job-length 1.4s`, for 38 or 45 s, without the compiler's profile. The fault lasted 22 s, and hit the leader of the busiest shard,
which I took for the jobs'. Open takes are `bench storm --mode open --workers 300 --rate 200` from a seventh machine. Its figures cover 16 or 18 s, with the fault's onset in them.
ff90cf4 still had the quicker clients that were [taken out again](../cluster/silent-nodes.md#clients-built-and-taken-out-again). I measured it before I knew that.

| Fault | Commit | Longest wait between jobs | The same, on machines whose waits ended with the election | Open takes: p99 / longest |
|---|---|--:|---|---|
| Gone silent | 60a56a2 | **791** | 314 to 348 | 532 / **803** |
| Gone silent | 60a56a2 | **893** | 323 to 329 | 1,163 / **1,712** |
| Gone silent | ff90cf4 | 430 | 376 to 388 | Not run |
| Gone silent | ff90cf4 | 438 | 352 to 369 | 541 / 922 |
| Gone silent | ff90cf4 | 457 | 413 to 442 | 549 / 1,036 |
| 20 Mbit/s | ff90cf4 | **3,129** | | Not run |

So **the 0.4 s is missed,** as is the 0.6 s for open takes. The election is now quick enough, and the silent server's own clients are not. No node lost contact with another before a fault.
At 20 Mbit/s the server was judged slow after 1.4 s, and the p99 of each second from the fault was 2,909, 2,218, 1,228, 219 and 26, so both of that row's targets are missed.
That row and a third silent trial were not run on 60a56a2, for lack of time. Once, on ff90cf4, a healthy server was judged slow for 12 s while 1.2 million jobs were being loaded.

### 200,000 separate requests a second

Four 8-core load machines each ran `bench single --read --workers 1500 --rate 50000 --duration 20s`, against a fresh cluster each time. Both builds have the compiler's profile, and each ran its own benchmark.
The rows are in the order of running, and the ranges are over the load machines.

| Build | Requests a second | `out` p99, from when it was due | `in` p99 | `rd` p99 |
|---|--:|---|---|---|
| 60a56a2 | 191,399 | 412 to 3,654 | 61 to 82 | 42 to 58 |
| The release | 199,508 | 140 to 223 | 58 to 61 | 40 to 44 |
| The release | 198,426 | 63 to 446 | 58 to 63 | 41 to 46 |
| 60a56a2 | 187,069 | 541 to 2,900 | 66 to 83 | 44 to 68 |
| 60a56a2 | 183,297 | 393 to 4,653 | 65 to 95 | 55 to 76 |
| The release, stopped when three machines had reported | A pace of 191,000 | 664 to 1,671 | 73 to 75 | 54 to 56 |

Neither keeps 25 ms. **60a56a2 never held the rate, and the release did twice,** so a regression of about 5% is likely. It was not profiled.

### The fault check

An 8-core machine ran the check, with Python workers, against 64 shards. The servers had the compiler's profile. A power loss dropped unsynced writes and wiped `--memory-dir`.

```sh
faultcheck --addr a:7400,b:7400,c:7400 --credentials admin.json --python PYTHON \
    --jobs 3000 --ops 2000 --clients 32 --deep 100000 --duration D --max-stall 30s
```

| Run | Minutes | Faults | Requests | Jobs | Histories | Longest stall | Outcome |
|---|--:|--:|--:|--:|--:|--:|---|
| 1 | 8 of 30 | 17 | 3,724,066 | 1,355,269 | 4,286 | 45.9 s | **FAIL** of `live`, caused by my script |
| 2, on a fresh cluster | 26.5 | 58 | 13,584,620 | 4,968,435 | 15,620 | 16.9 s | **PASS** |
| 3, at once on the same cluster | 5 | 10 | 2,685,794 | 995,242 | 3,116 | 8.6 s | **PASS** |

Runs 2 and 3 make 31.5 minutes, but **no single run lasted 30,** because the first used up the time. None reported a wrong answer.

**Why run 1 failed.** My script killed server b, emptied its folder and started it again within 55 ms. The dying process still had the port, so the new one exited with "address already in use", and I did not notice.
Cutting off c then left no majority, and requests stalled for 21.4 s. A pause of all stalled them for 10.2 s. Then a lost its power, and waited for b to vouch for it:
[one dead node and one reboot stop a shard of three](../../docs/reference/guarantees.md#when-a-take-waits-although-there-is-a-match). Its only earlier stalls were 9.1 s in a power loss on all, and 5.7 s in a SIGKILL of all.
For run 2 the script waited for the port. The limits and the load were the same, and its first ten minutes had the faults that were planned for run 1, in the same order.

**In run 2, none of the 50 faults that left a majority stalled a request for 5 s.** They were five power losses, five SIGKILLs and eight pauses of one server, nine partitions both ways (one for 60 s) and six one way,
seven spells of delay, loss or a 20 Mbit/s link, four of slow disks, three restarts in turn, and three emptied folders, which were rebuilt in 3 to 5 s. Faults came one at a time, about every 27 s.
Each of the other eight had one stall. The log names a stall once a second, so the last column is an upper bound.

| Second | Fault | Lasted | Last logged stall | Ended after the heal or restart, within |
|--:|---|--:|--:|--:|
| 122 | Power loss on all | 6 s | 9.1 s | 4.1 s |
| 266 | SIGKILL of all | 4 s | 5.9 s | 3.0 s |
| 420 | Pause of all | 10 s | 10.2 s | 1.2 s |
| 506 | Each server cut off from both others | 15 s | 16.5 s | 2.6 s |
| 748 | Power loss on all | 8 s | 10.2 s | 3.1 s |
| 965 | SIGKILL of all | 5 s | 7.0 s | 3.0 s |
| 1,249 | Power loss on all | 3 s | 5.0 s | 2.7 s |
| 1,503 | SIGKILL of all | 4 s | 5.7 s | 2.8 s |

Run 3 had one stall, in a power loss on all for 6 s, which ended within 2.8 s of the restart. Its other nine faults were of the kinds above, with an emptied folder among them.
All of this section took 29 core-hours.
