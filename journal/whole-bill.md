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

### Runs for 32 cores

Each is meant to take under four minutes, and none has been run at this size. Run them one at a time, with today's program and with that of `bench/build-fleet.sh`. That one will not end the first three, and then prints its figures so far and exits with 4.

```
f() { timeout -k 5 235 taskset -c 12-31 bin/shardline bench fleet --server-cpus 0-11 --json "$@"; }
f --kill-leader --duration 215s --campaign simulations --compress 960 --state-bytes 2083
f --kill-leader --duration 215s --campaign bundles --compress 480 --slots 10000
f --kill-leader --duration 215s --campaign steered --compress 80 --slots 6000 --machine-slots 8,16
f --kill-leader --duration 170s --slots 1000000 --work 60s --longest-job 30s --preempt 30 --waves-to 60s --second-copies
f --duration 150s --warm-up 90s --slots 1000000 --job-length 30m --save-every 1m
f --duration 150s --warm-up 90s --slots 1000000 --job-length 30m
f --nodes 6 --duration 90s --warm-up 30s --slots 750 --job-length 1000h --save-every 10s --state-bytes 2000000
f --nodes 6 --duration 90s --slots 20000 --job-length 1000h --save-every 5m --state-bytes 2000000 --preempt 30 --waves 1 --waves-to 30s --noticed 100 --grace 20s
```

| Line | Question |
|---|---|
| 1 to 3 | `lost_percent` of the three campaigns. The simulations' states shrink with time, so that the servers get the real 133 MB a second, but as 64,000 small saves. |
| 4 | The million of the table above, and its `last_exit_s`. |
| 5 and 6 | What 1 KB a minute from a million slots adds to `server_cores`. |
| 7 | 150 MB a second of large states. |
| 8 | A wave of 12 GB. If all were stored within the notice, `resumed_runs` is about 6,000. |
