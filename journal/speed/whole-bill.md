# Measuring the whole bill

## The problem

[The fleet's benchmark](fleet-benchmark.md) measured a stretch of an endless campaign. It excused the work on machines that died, and never reached an end. Users pay for both, so its 0.9% said little about jobs of hours.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A new benchmark, or the old one? | The old one, with the same machines, account and audit. `--work` gives the bag an end. | Making every run a whole campaign. The bag then runs dry within the last job's length, which spoils the figures of a steady state. |
| What is useful? | The length of each counted job, once. All else is lost, so a new kind of waste cannot be missed, and the causes only explain it. | Adding up the kinds of waste. |
| When is a lost machine replaced? | While jobs are waiting, as the shipped autoscalers do. `--hold` replaces always, which the steered screen needs. | Always. By calculation, the end of the simulations then costs 5 points even with perfect saves, since the mean slot idles for 2.6 of the last 4 hours. A fleet that shrinks by its deaths costs under 1. |
| How do machines die? | In waves of random size up to 30%. The gap before each is its size times the lifetime. | Waves at random times. A short run's mean lifetime would then depend much on its seed. |
| How is time compressed? | Only the campaign's times are divided. | Dividing the cluster's timers too, which would measure another product. |
| When is the bag empty? | When the owner's `count` first finds no job waiting. | The last first start of a job. A job that a hung machine holds ahead starts late, and would hide the end. |
| What of parked jobs? | They are requeued, audited as unfinished, and then fail the run. The figures are still printed. | Failing at once, which left the other jobs unchecked. |

Compression makes the figure worse. At 3,600 times, a vanished machine's lease of 10 s stood for ten hours: a campaign of 48 s had an end of over 197 s, and the run gave up.
So `--compress` now sets the workers' lease, down to its least of 1 s, and hangs up for a vanished machine after a compressed 10 s. At 960 times that lease still stands for 16 minutes, against 4 for a spared claim.

A job's length counts once, however many runs shared it. Each state names the run that saved it, so the account follows the counted run's ancestors, and books as useful what each has handed on.
The calls that release 0.5 lacks are in `library.go`, and `bench/build-fleet.sh` builds `library_05.go` in its place.

A node's CPU time once came out negative. The benchmark went on sampling a killed node's process number, which another process had been given. It now leaves that node out.

## The bill before saves and copies

Release 0.5 (2ac66ff3, built by `bench/build-fleet.sh`) alternated with fdc82808, three runs each, with no warm-up. The machine was a virtual one with 32 AMD EPYC cores, 128 GiB, ext4 and Go 1.26.8. Its host was busy during the first pair: the cores waited for it for 6,840 s and 1,642 s in all, against 82 to 277 s in the other runs.

Each run was the first command alone, and then the other three side by side. Each cluster had three nodes, one of which was killed for good.

```
f() { t=$1 c=$2 s=$3; shift 3; timeout -k 5 $t taskset -c $c bin/shardline bench fleet --server-cpus $s --kill-leader --json "$@"; }
f 200 12-31 0-11 --slots 1000000 --work 60s --longest-job 30s --preempt 30 --waves-to 60s --duration 150s
f 265 4-7 0-3 --campaign simulations --compress 480 --work 60s --duration 240s &
sleep 1
f 265 14-19 8-13 --campaign bundles --compress 240 --slots 100000 --work 120s --duration 240s &
sleep 1
f 265 26-31 20-25 --campaign steered --compress 60 --slots 3000 --machine-slots 8,16 --work 120s --steps 2 --duration 240s &
wait
```

| Part | How it differs from the full campaign | A lease of 10 s stands for |
|---|---|---|
| Million | It is docking with a minute of work instead of 4 h, jobs of at most 30 s, and no sick machines. 30% of the machines go within that minute. | 10 s |
| Simulations | It is compressed 480 times, and has 8 h of work instead of 48. | 80 min |
| Bundles | It is compressed 240 times, and has a tenth of the slots and 8 h of work instead of 24. | 40 min |
| Steered | It is compressed 60 times, and has a tenth of the slots, smaller machines, and two steps instead of four. | 10 min |

No job saves its progress. Short campaigns make the end weigh far more, so none of these figures is that of a full campaign. Where a run is not complete, its loss and its end are only those up to `--duration`. "Cut off" means that `timeout` ended the audit, with that many jobs still claimed, so the run proves nothing either way.

| Part | Build | Run | Verified | Complete | Lost, % | Lost a slot, s | End, s | Last exit, s | Server µs a job |
|---|---|--:|---|---|--:|--:|--:|--:|--:|
| Million | 0.5 | 1 | Killed at 205 s, with no figures | | | | | | |
| | | 2 | Yes | Yes | 46.6 | 52.4 | 43.3 | 4.4 | 114 |
| | | 3 | Yes | Yes | 46.5 | 52.1 | 38.4 | 4.2 | 112 |
| | Today | 1 | Cut off, 22,249 | No | 79.4 | 113.3 | Not reached | | 397 |
| | | 2 | Yes | No | 57.7 | 81.7 | 64.5 | | 125 |
| | | 3 | Yes | Yes | 49.2 | 58.0 | 49.1 | 4.2 | 114 |
| Simulations | Both | All | Ended at 265 s, with no figures | | | | | | |
| Bundles | 0.5 | 1 | Cut off, 19 | No | 32.0 | 56.4 | 94.6 | | 302 |
| | | 2 | Cut off, 3 | No | 27.4 | 45.4 | 118.9 | | 295 |
| | | 3 | Cut off, 49 | No | 26.8 | 44.0 | 119.4 | | 258 |
| | Today | 1 | Yes | No | 26.7 | 43.8 | 118.6 | | 273 |
| | | 2 | Cut off, 4 | No | 27.6 | 45.7 | 104.2 | | 309 |
| | | 3 | Yes | No | 27.5 | 45.4 | 119.1 | | 293 |
| Steered | 0.5 | 1 | Yes | Yes | 33.1 | 59.5 | 34.3 | 0.09 | 117 |
| | | 2 | Yes | Yes | 22.7 | 35.2 | 19.1 | 0.10 | 203 |
| | | 3 | Yes | Yes | 26.6 | 43.6 | 39.0 | 0.10 | 198 |
| | Today | 1 | Yes | Yes | 32.2 | 57.0 | 37.1 | 0.10 | 197 |
| | | 2 | Yes | Yes | 27.6 | 45.7 | 29.9 | 0.10 | 210 |
| | | 3 | Yes | Yes | 27.5 | 45.5 | 34.8 | 0.09 | 201 |

The longest job took 30 s in the million, 15 s in the bundles and 1 s in the steered screen. No run with figures had a parked job. These are the causes in percent of the bill, for runs 1, 2 and 3. `discarded` and `unended` were at most 0.001.

| Part | Build | `end` | `idle` | `killed` | `stopped` | `sick` | `overrun` |
|---|---|---|---|---|---|---|---|
| Million | 0.5 | –, 38.8, 35.1 | –, 6.1, 9.7 | –, 0.9, 0.9 | –, 0.8, 0.8 | –, 0, 0 | –, 0, 0 |
| | Today | 0, 45.0, 41.8 | 76.5, 11.3, 5.7 | 0.5, 0.7, 0.8 | 0.2, 0.7, 0.8 | 0, 0, 0 | 2.2, 0, 0 |
| Bundles | 0.5 | 14.1, 14.0, 13.4 | 5.1, 0.3, 0.3 | 6.0, 6.2, 6.2 | 5.7, 5.9, 6.0 | 1.0, 1.0, 1.0 | 0.1, 0, 0 |
| | Today | 13.2, 14.1, 14.1 | 0.3, 0.4, 0.3 | 6.2, 6.2, 6.2 | 6.0, 5.9, 5.9 | 1.0, 1.0, 1.0 | 0, 0, 0 |
| Steered | 0.5 | 29.6, 21.1, 25.0 | 0.8, 0.2, 0.2 | 0, 0, 0 | 0, 0, 0 | 1.1, 1.1, 1.1 | 1.5, 0.2, 0.2 |
| | Today | 30.6, 26.0, 26.0 | 0.2, 0.2, 0.2 | 0, 0, 0 | 0, 0, 0 | 1.2, 1.1, 1.1 | 0.2, 0.2, 0.2 |

- Each of the four audits of a million slots that ran to its end passed, with 6,296,424 jobs counted once. The first pair was overloaded, and has no verdict. Today's run in it had 64 elections instead of 22, and 1,801 worker errors.
- At a million slots, today's build lost more than 0.5 in both quiet pairs, and its end was longer. In run 2 it missed the end that 0.5 reached in 123 s, although it had 150 s. Two pairs cannot settle whether that is a regression, and the cause is unknown.
- The medians of the other parts lie within 0.5's range. The bundles lost 27.4% (26.8 to 32.0) with 0.5 and 27.5% (26.7 to 27.6) today. The steered screen lost 26.6% (22.7 to 33.1) and 27.6% (27.5 to 32.2).
- The end is the largest loss of every quiet run. No run of the bundles ended, though the bag had been empty for six to eight times the longest job. Hung machines are the likely cause, but that was not checked.
- The outer `timeout` was too short. After `--duration`, the benchmark waits up to 30 s for running jobs, and then audits. If it is stopped before the audit it prints no figures, so the simulations are still unmeasured. Allow at least two minutes more than `--duration`.

A trial of the command with 0.5 and 200 slots, on another machine with a load average near 70, also missed its end. It had a leader killed at 2 s, no slot was busy at 10 s or at 20 s, and `timeout` ended its audit at 25 s with 33 jobs still claimed.

## With saves and second copies

These are the full campaigns on small fleets, one run each, with a leader killed. Servers and machines shared three cores of a machine with a load average near 60, and the first run of the simulations shared those with the bundles. All were verified and complete.

| Campaign | Flags | Lost, % | `end` | `idle` | `killed` | `stopped` | `saving` | `sick` | `discarded` | `overrun` | End, s | Longest job, s | Last exit, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Simulations | `--compress 960 --slots 600 --machine-slots 2,4 --state-bytes 2000` | 6.5 | 1.15 | 2.44 | 1.27 | 0.05 | 0.47 | 1.06 | 0.08 | 0.02 | 15.2 | 15.0 | 0.09 |
| Simulations, alone on the cores | The same | 4.7 | 0.81 | 1.04 | 1.38 | 0.08 | 0.27 | 1.08 | 0.06 | 0.01 | 15.6 | 15.0 | 0.05 |
| Bundles | `--compress 480 --slots 600 --machine-slots 2,4` | 5.4 | 1.89 | 1.65 | 0.49 | 0.03 | 0.41 | 0.85 | 0.04 | 0.06 | 6.5 | 7.5 | 0.10 |
| Steered | `--compress 80 --slots 400 --machine-slots 2,4` | 2.9 | 1.10 | 0.61 | 0.05 | 0.01 | 0 | 0.40 | 0.01 | 0.67 | 0.7 | 0.75 | 0.42 |

- The two runs that shared their cores miss 5%. `idle` and `saving` are connections and round trips on starved cores, which compression multiplies. In shorter runs that had the cores to themselves, at half the compression and with no leader killed, they came to 0.23 and 0.18 together. The other causes add up to 3.6 and 3.4.
- Only in the second run did jobs that were stopped at a notice go to the front of their bag. That has not made its end longer by much.
- The simulations' own pace of five minutes explains 1.07 of `killed`, by calculation. The rest is the library's delay and the round trip.
- The end lasts about one longest job, in which the fleet shrinks only by its deaths.
- With the full 2 MB on 32 slots, compressed 240 times and with real notices of 3 s, `stopped` was 0 and `saving` 0.36.

## On 32 cores

The machine was a virtual one with 32 AMD EPYC cores, 128 GiB, one ext4 disk and Go 1.26.8. `bench/whole-bill.sh` has the commands. Each part ran with the seeds 1, 2 and 3, with no warm-up, and every run is listed. The million with jobs of 10 s ran at 9f9e2b00, and all else at 01fb3d01 unless it says otherwise. Every fleet passed its audit, and none had a parked job. `BenchmarkLargeSaves` checks that each save is confirmed, but reads none back.

| Mark | Result | Verdict |
|---|---|---|
| Simulations lose under 5% | 4.73, 6.06, 4.80 | Missed in one run, and narrowly met in two |
| Bundles, likewise | 4.50, 4.93, 4.06 | Met |
| Steered screen, likewise | 2.78, 4.65, 3.55 | Met |
| The end is within twice the longest job | 0.9 to 1.7 times | Met in all twelve runs |
| Copies cost under 1% | At most 0.04% | Met |
| The reported bill is within one point | −1.71 to +0.43 | Missed in two of twelve runs |
| Workers exit within 5 s | At most 0.23 s; with a million, 5.5, 2.2 and 2.2 s | Missed in one of twelve runs |
| A million slots lose 60 s each | 62.0, 54.5, 51.5 s | Missed in one run |
| They lose under 2% of an hour | Not run | Unknown |
| 150 MB/s, with a neighbour's p99 under 250 ms | 128 to 175 MB/s, with 628 to 1,463 ms | Missed on one shared disk |
| Saves add under a quarter to the servers' time | 1.05 cores became 2.89 | Missed with jobs of 30 min |

Restarting every server in turn, and a wave of 12 GB within one notice, were not measured.

### The three campaigns

Each had its whole length, compressed to 180 s, and three nodes, of which the busiest leader was killed for good at 70 s. The three ran side by side, each on 10 or 11 cores of its own, and their servers used 2.8 to 3.8 cores. The cores waited for their host for 6, 1,237 and 767 s in all in runs 1, 2 and 3.

| Campaign | Compressed | Slots | Other changes | Longest job, s |
|---|--:|--:|---|--:|
| Simulations | 960 times | 10,000 of 20,000 | States of 2,083 bytes, since they shrink with time | 15 |
| Bundles | 480 times | 4,000 of a million | Machines of 8 and 16 slots | 7.5 |
| Steered | 80 times | 3,000 of 30,000 | The same | 0.75 |

The causes are in percent of the bill. The gap is the reported loss less the benchmark's, in points. `discarded` holds the copies, and Shardline reported the same share for them.

| Campaign | Run | Lost, % | `end` | `idle` | `killed` | `stopped` | `saving` | `sick` | `discarded` | `overrun` | Gap | End, s | Last exit, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Simulations | 1 | 4.73 | 1.53 | 0.44 | 1.23 | 0.10 | 0.19 | 1.19 | 0.04 | 0 | +0.27 | 22.5 | 0.08 |
| | 2 | 6.06 | 1.11 | 1.19 | 1.40 | 0.41 | 0.60 | 1.30 | 0.02 | 0.03 | +0.07 | 21.1 | 0.07 |
| | 3 | 4.80 | 1.24 | 0.76 | 1.25 | 0.28 | 0.35 | 0.88 | 0.03 | 0.01 | +0.43 | 20.5 | 0.12 |
| Bundles | 1 | 4.50 | 2.60 | 0.26 | 0.49 | 0 | 0.05 | 1.07 | 0.01 | 0.01 | −0.68 | 10.3 | 0.14 |
| | 2 | 4.93 | 2.18 | 0.71 | 0.53 | 0.03 | 0.39 | 1.02 | 0.01 | 0.06 | −0.84 | 8.4 | 0.06 |
| | 3 | 4.06 | 2.29 | 0.42 | 0.49 | 0 | 0.13 | 0.69 | 0.01 | 0.03 | −0.54 | 10.2 | 0.13 |
| Steered | 1 | 2.78 | 1.39 | 0.63 | 0.05 | 0.01 | 0 | 0.29 | 0.01 | 0.40 | −0.42 | 0.96 | 0.18 |
| | 2 | 4.65 | 1.46 | 1.06 | 0.05 | 0.01 | 0 | 0.46 | 0 | 1.62 | −1.71 | 1.26 | 0.10 |
| | 3 | 3.55 | 1.28 | 0.83 | 0.05 | 0.01 | 0 | 0.53 | 0.01 | 0.84 | −0.89 | 0.70 | 0.23 |

Release 0.5 ended none of them within 225 s, so these are its losses up to then. To save time, its runs did not alternate with today's. Its nine fleets ran at once, with one core for the servers and one for the machines of each but the steered screen, which had six in all. That may have starved the simulations, so they ran again with ten cores each.

| Campaign of 0.5 | Lost, % | `end` | `idle` | `killed` | `stopped` | `sick` |
|---|---|---|---|---|---|---|
| Simulations, on ten cores | 66.4, 64.9, 65.0 | Not reached | 28.9, 25.6, 27.0 | 17.4, 18.5, 18.3 | 17.2, 18.3, 18.6 | 1.6, 1.5, 1.0 |
| Simulations, on two cores | 75.7, 73.8, 75.6 | Not reached | 47.7, 42.7, 47.0 | 12.7, 14.2, 12.6 | 12.6, 13.9, 14.0 | 1.6, 1.5, 1.0 |
| Bundles | 17.2, 17.5, 17.4 | 1.2, 0.9, 1.3 | 0.6, 0.9, 1.0 | 7.4, 7.5, 7.6 | 6.9, 6.9, 6.8 | 1.1, 1.1, 0.7 |
| Steered | 38.4, 38.5, 38.4 | 36.8, 36.8, 36.9 | 0.6, 0.5, 0.4 | 0 | 0 | 0.5, 0.6, 0.6 |

- Why 0.5's simulations idle for a quarter of their time is unknown. It may be a timer that compression multiplies, so 65% should not be quoted as its real loss. Without `idle`, it lost 52 to 53% of the rest, which is mostly work that started again from nothing.
- The simulations have little slack. `end`, `killed` and `sick` come to 3.4 to 4.0 points. In the run that missed, `killed` was largest, but the excess was in `idle`, `saving` and `stopped`: 2.2 points, against 0.7 on the quiet host. Those are round trips, and 5 ms stands for 5 s here. Repeat it with less compression first. After that, try letting a hung or slow machine's worker leave, for up to a point.
- The end is the bundles' largest loss. Try letting idle machines leave once the remaining jobs have enough slots for their copies.
- The steered screen's gap follows `overrun`, which is the time by which the benchmark's jobs woke late. Shardline cannot tell that from work. Without it, the gaps are −0.02, −0.09 and −0.05.
- The reported total is better than its causes. In the simulations it gives 3.0 to 3.8 points to lost machines and 0.01 to slow ones, where the benchmark has 1.3 to 1.8 for `killed` and `stopped`, and 0.9 to 1.3 for `sick`.

### A million slots

This is the million of the first table, with second copies and no compression. It ran alone, and 0.5 alternated with today's build. The cores waited for their host for at most 146 s in a run.

| Build | Run | Lost a slot, s | Lost, % | `end` | `idle` | `killed` and `stopped` | Gap | End, s | Last exit, s | Server µs a job | Worker errors | Busy at 10 s, thousands |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.5 | 1 | 74.8 | 55.5 | 47.4 | 6.7 | 1.4 | | 63.7 | 4.1 | 129 | 23 | 716 |
| | 2 | 97.2 | 61.8 | 49.3 | 11.3 | 1.2 | | 76.6 | 4.1 | 139 | 10 | 904 |
| | 3 | Over 101.9 | 62.9 | 52.5 | 9.3 | 1.1 | | Over 85.7 | Not reached | 135 | 60 | 965 |
| Today | 1 | 62.0 | 50.8 | 38.1 | 11.2 | 1.5 | −1.04 | 43.0 | 5.5 | 134 | 61 | 634 |
| | 2 | 54.5 | 47.6 | 33.6 | 12.3 | 1.6 | +0.13 | 37.6 | 2.2 | 125 | 40 | 632 |
| | 3 | 51.5 | 46.2 | 35.9 | 8.6 | 1.7 | +0.37 | 39.8 | 2.2 | 128 | 27 | 714 |

- Today's end was shorter than 0.5's in all three pairs. However, 0.5 had ends of 38 and 43 s before, with the first seed, so its own range is wide, and today's equals its best. In these runs it started a few thousand jobs only after 110 s, and today's build did not.
- Today's fleet gets busy more slowly: it had fewer busy slots at 10 s in every pair. The cause is unknown.
- 52 to 62 s are 1.4 to 1.7% of an hour. The other 59 minutes would add their own losses, so an hour may well lose over 2%.
- The end loses most, and results still reach the collectors late, in both builds. In today's runs the collectors got only 13,000 to 179,000 jobs from 60 to 80 s, and then about two million in ten seconds. Meanwhile the servers used 6 to 8 cores, the busy slots fell from 680,000 or more to under 300,000, and the count showed waiting jobs until about 80 s. A guess is that the claims of idle slots crowd out other requests. Profile the servers in that stretch first. The worker errors were not looked at.

### Saves

`BenchmarkLargeSaves` saves as fast as it can, so its neighbour meets a saturated cluster. All six nodes shared one disk, which took 8.4 bytes for each byte saved, or 1.1 to 1.5 GB a second. To find the cause, it ran again at 9f9e2b00 with the nodes' folders in memory. That does not count towards the mark.

| Folders | Claims | MB/s | Neighbour's p99, ms | Server cores for 150 MB/s |
|---|--:|---|---|---|
| One disk | 1,500 | 175, 149, 128 | 1,114, 628, 1,463 | 4.7, 4.5, 4.3 |
| Memory | 750 | 771, 770, 772 | 49, 77, 56 | 4.0, 3.9, 3.9 |

So the disk is the limit. Six servers would each write 210 MB a second, which remains to be run on six disks. Each replica writes a byte 2.8 times, so try keeping large pieces out of compactions, and admitting them more slowly while syncs are slow.

A million slots with jobs of 30 min ran once with saves of 1 KB a minute, and once without. These are the means from 70 to 130 s, after a boot of 60 s.

| Saves | Server cores | Written, MB/s | Largest node, MiB |
|---|--:|--:|--:|
| None | 1.05 | 2 | 804 |
| 1 KB a minute | 2.89 | 213 | 1,685 |

That is 110 µs a save, and 174% more. It had not levelled off: the last 20 s took 3.8 cores and wrote 300 MB a second. The base is an almost idle cluster. Against the 8.5 cores of a million slots with jobs of 10 s, the added time is 22%, or 33% in those 20 s. Each replica writes 4.3 KB for a save, and the saves came in only 1,490 requests a second, so look at the cost of storing them first.

This command, which has not been run, asks about a wave of 12 GB. If all is stored within the notice, `resumed_runs` is about 6,000.

```
shardline bench fleet --nodes 6 --duration 90s --slots 20000 --job-length 1000h --save-every 5m --state-bytes 2000000 --preempt 30 --waves 1 --waves-to 30s --noticed 100 --grace 20s
```

## The rehearsal of release 0.6

[The third table](where-the-time-goes.md#the-third-table) has the runs at full size, on separate machines. The marks stand as follows.

| Mark | Result | Verdict |
|---|---|---|
| Simulations lose under 5% | 3.0% when compressed 100 times, with small states. With the real rate of bytes and 160 times, 5.2%, and 12.1% in a shorter run. | Met with small states, and missed with those bytes on one shard |
| Bundles, likewise | 2.7% with 8,000 slots. A million were run for only a part of the day, and would lose 3.6% by calculation. | Not shown at full size |
| Steered screen, likewise | 3.4% | Met |
| Docking loses under 2% | 5.1% of 22 min, which makes 1.4% of four hours by calculation | Not shown at full length |
| The end is within twice the longest job | 0.9 to 1.6 times | Met in all that ended; two runs were cut before they could show it |
| Copies cost under 1% | At most 0.42% | Met |
| The reported bill is within one point | Within 0.75, but for −1.1, −2.2 and −3.3 | Missed in three runs, in which the benchmark's own jobs also woke late |
| Workers exit within 5 s | At most 0.9 s | Met |

### On one machine

The four whole campaigns ran once, side by side on seven to nine of 32 quiet cores each, with 99bc67e3. Each had three nodes, of which one was killed, one machine with a real script worker, and one with Python. All were verified and complete. One worker of the steered screen ended with an error, whose text was not kept.

| Campaign | Slots | Compressed | Lost, % | `end` | `idle` | `killed` | `stopped` | `saving` | `sick` | `overrun` | Gap | Script, % | Python, % |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Simulations, with 4,167 bytes | 10,000 | 480 | 4.48 | 1.04 | 0.46 | 1.23 | 0.11 | 0.50 | 1.06 | 0.04 | −0.68 | 10.0 | 13.6 |
| Bundles | 8,000 | 240 | 2.67 | 0.68 | 0.42 | 0.48 | 0 | 0.14 | 0.91 | 0.02 | −0.60 | 11.0 | 6.4 |
| Steered | 5,000 | 40 | 3.38 | 1.39 | 0.65 | 0.06 | 0.01 | 0 | 0.95 | 0.31 | −0.35 | 14.3 | 3.7 |
| Docking | 5,000 | 40 | 2.17 | 0.32 | 0.34 | 0.05 | 0.01 | 0 | 0.95 | 0.50 | −0.56 | 15.1 | 2.6 |

Two earlier trials on four cores of an overloaded machine passed their audits, but lost 48% and 28%.

### Release 0.5

Its simulations ran with all 20,000 slots, compressed 100 times, on four shared cores. After 83 h of the campaign's time they had finished 59% of the jobs and were slowing down, so they were stopped without an audit. They had lost 68%: 34 points to work that started again, and 33 to idle slots.
That idling grew over the run. It fits 0.5's rule that a job which has been lost eight times runs alone on its machine, which was not checked. So it is probably no effect of compression, as [was guessed above](#the-three-campaigns).

Its steered screen had lost 67% when it was cut off in the third step. The first step's last 32 jobs took over four hours of the campaign's time, as they would on a hung machine, and the second's end took half an hour. That depends much on luck, and the earlier runs lost 38%.

### What was avoidable

| Suspect | Finding |
|---|---|
| `idle`, `saving` and `stopped` | They were compression's. A first job took 45 ms with small states and 35 ms at real speed, and 651 ms only when all the states' bytes went through one shard's log. A notice of 187 ms is shorter than such a save. |
| `killed` beyond half an interval | It is 0.2 points, and fits a small state's wait for its connection's next round. Rounds four times as often would win about 0.15 by calculation, for up to four times the requests. That was not built, since saves already cost the servers too much. |
| The reported bill, 2.1 points too high | A worker booked a save when it heard the answer, so a state that was stored as its machine went counted as lost. It now books a save when it sends it, and takes that back at a refusal. Side by side with 3,000 slots at 160 times, the excess of `machines` fell from 1.11 to 0.15 points. |
| Hung machines, 0.5 points | They would have to be found while the bag is full, which [needs a new mechanism](../workers/leaving-early.md). |

The reported bill is now mostly too low, by the slow machines whose long jobs look healthy.

The audit has become stricter again. Since [bug 2520](../bugs/2520-late-run.md), a run could begin from a replaced state and still count. It now may only if a second copy replaced that state. A real worker does not say whether its run is a copy, so with the switch on, its runs pass for copies.
