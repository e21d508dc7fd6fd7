# Where the time goes

[The third table](#the-third-table) is the newest. The sections before it are of earlier builds.

## The questions for separate machines

[On 32 cores](whole-bill.md#a-million-slots), a million slots and their three servers fill the machine and share its disk. That leaves these questions.

1. Which part of the 52 to 62 s that a slot loses is the servers', and which the load generator's? That takes six servers of eight cores, four computers for the fleet, and one that loads, collects and checks.
2. Do six disks take 150 MB/s of saves, and a wave of 12 GB, without starving a neighbour?
3. What do a restart of every server, and five replicas instead of three, cost a full fleet?
4. What do the bundles and the simulations lose at their full size?
5. What breaks first with more slots, smaller servers, uneven jobs, larger waves, a power loss, or distant zones?

## The method

All runs used virtual machines of eight AMD EPYC cores and 32 GiB, joined by tunnels with round trips of 2 ms or more, with TLS and default settings. The tunnels use the machines' own cores.
**The host stole 4 to 35% of a server's time, and up to 58% of a load computer's,** so real hardware would do better, and single runs differ. Every figure is of one run. [The benchmark's README](../../bench/README.md#where-the-time-goes) has the commands and defines the phases.

## The table

This is b61b6347 on six servers, with four computers for the fleet and one for the owner. A server was killed for good at 120 s. The audit passed, with 15,075,075 jobs counted once.

```sh
shardline bench fleet --slots 1000000 --work 150s --stock 20000000 --duration 420s --longest-job 60s --collectors 8 --interval 5s \
  --slow 0.5 --hung 0.5 --second-copies --preempt 30 --waves 3 --waves-from 30s --waves-to 110s --grace 20s
```

**It took 275 s, against a limit of 157 s, and each slot lost 118 s, of which 109 s came after the bag was empty.** The limit is when the healthy machines had been on for as long as all jobs need.
A scheduler that does not know the jobs' lengths may start one of 60 s last, so it can promise only 217 s. The servers' hardware is not the limit: the steady work took 12 of their 48 cores, 150 MB/s of six disks, and 95 MB/s between them.

Times are in seconds from the first boot, which is spread over 10 s. Shares are in percent, and cover the time from the 90% of the phase before to the phase's own.

| | Connect | First jobs | Steady | End | Exit |
|---|--:|--:|--:|--:|--:|
| Half of the machines had finished | 5.1 | 5.4 | 155 | 195 | 273.8 |
| 90% had | 9.7 | 10.6 | 158 | 208 | 274.3 |
| The last had | 16.2 | 18.2 | 187 | 272 | 274.5 |
| **The long tail** | 6.5 | 7.6 | 29 | **65** | 0.2 |
| **Slots:** computing | 88.7 | 86.7 | 97.3 | 11.1 | 0 |
| Connecting | 4.3 | 6.2 | 0.1 | 0 | 0 |
| Waiting for a first job | 6.7 | 6.1 | 0.2 | 0 | 0 |
| Waiting for the next | 0.3 | 1.0 | 0.7 | 1.3 | 0 |
| Waiting for others, with no job to come | 0 | 0 | 1.8 | **87.6** | **100** |
| **Servers' processors:** computing | 12.9 | 16.6 | 16.5 | 11.4 | 3.3 |
| Collecting garbage, and scheduling | 3.1 | 3.8 | 3.7 | 2.7 | 1.0 |
| Sending, TLS included | 6.0 | 6.0 | 4.9 | 3.6 | 1.6 |
| Writing and reading files | 2.1 | 1.7 | 1.2 | 1.7 | 0.3 |
| The tunnels and the rest of the kernel | 12.0 | 14.9 | 13.3 | 10.8 | 6.7 |
| Stolen by the host | 20.4 | 14.0 | 12.6 | 16.2 | 6.2 |
| Waiting for a disk | 2.3 | 1.9 | 2.5 | 2.7 | 0.3 |
| Idle | 41.2 | 41.1 | 45.5 | 50.9 | 80.6 |
| **The busiest server's main loop** was busy | 88 | 98 | **95** | 71 | 34 |
| Settles a second | 10,700 | 23,700 | 35,900 | 20,900 | 24 |
| Their mean time at a node, ms | 74 | 72 | 106 | 129 | 11 |

The program's share comes from the kernel's counts, and is divided by its CPU profiles. Simulated jobs only sleep, and a slot does not wait for its own sending or for a disk.

| What a worker waits for | Count | Median, ms | Slowest 1%, ms | Longest, ms |
|---|--:|--:|--:|--:|
| Its connection | 20,972 | 87 | 3,932 | 7,340 |
| A slot's first job, once connected | 1,309,504 | 232 | 3,604 | 10,158 |
| A slot's next job | 13,976,574 | 0.03 | 2,056 | 59,245 |
| A finish to be confirmed, which holds up no slot | 15,073,347 | 324 | 2,245 | 8,847 |

The waits for a next job include those for a second copy, long after the bag was empty.

| Phase | Why the last were last |
|---|---|
| Connect, first jobs | They booted last, at 9 s on average, and then waited up to 7 s while the servers' loops and their own computers were full. Handshakes were 15% of the servers' time in another run of this boot. |
| Steady | They are small machines whose every slot got a second copy or had a long job. That costs nothing. |
| End | **A fault.** Sick machines are 1% of all, and 15% of the last 1%. The very last was slow, and had held a job of 59 s since second 101. Only 24 jobs were left at second 220, and they held a million slots for 52 s more. |
| Exit | They waited for that job. All had left 2.1 s after its result. |

### What it says

1. **The end is 92% of the loss, and most of it is waiting for others.** Half of the machines had nothing left to do at 195 s, and 90% at 208 s, but all stayed until 274 s. Had each left with its own last job, a slot would have lost some 75 s less. The last 52 s fit a copy that itself landed on a sick machine, and was [replaced only after one and a half late ages](../jobs/second-copies.md#the-rules). With 10,000 copies and 1% of the machines sick, that happens in every run.
2. **The servers' limit is their one main loop, and not their cores.** At 100,000 jobs a second the loops were 71 to 94% busy while 45% of the processors idled. Calm work lost 0.01%, but nothing is left for a burst. A settle carries only 3.6 jobs.
3. **The last 25 s of the bag are the servers' hardest.** Once fewer jobs wait than are claimed, settles rise from 28,000 to 86,000 a second, and claims from 12 to 9,700, for the same number of jobs. As the bag empties, a settle takes 541 ms, thousands of calls are held back, and the collectors' takes fall to a third. The results of 700,000 jobs were collected only after second 205. In another run, the busiest node spent 19% of its time ordering reservations (`match.offersAhead`).

The boot, the preemptions and the killed server cost about 6 s a slot together, and sick machines 3 s. If the other 57 minutes of an hour lost nothing, 118 s would still be 3.2%, so **the mark of 2% is missed.**

## The other marks

These runs had b61b6347 or e3aae845, which differ only by an unused field, and six servers unless a row says otherwise. All passed their audits, except where the table says so.

| Mark | Run | Result | Verdict |
|---|---|---|---|
| 150 MB/s of saves, with a neighbour's p99 under 250 ms | 3,000 slots saved 2 MB every 40 s, twice. The first run has no audit, since the benchmark could not yet remove jobs with saves. | The rate held. The p99 of the neighbour's `out` was 326 ms, and then 4,325 ms. The disks wrote about 2.6 GB a second, or six times their logs, and compactions took a quarter of the servers' time. | Missed |
| 12 GB within one notice | 5,976 of 20,000 slots got 30 s of notice, and saved 2 MB each. | Only 1,349 resumed, though about 9 GB of pieces were stored. A put's first and last steps waited 9 and 13 s behind the pieces of others. The neighbour's p99 was 2.0 s. | Missed |
| Restarting every server costs under 1 s a slot | A million slots, with a SIGTERM and a start every 15 s | Slots idled for 1.65 s each in those 100 s, which began before the boot had quite settled. A stop took 1 to 5 s, and a start 2 to 6 s. | Missed |
| The simulations lose under 5% | All 20,000 slots and 48 h, compressed 160 times, with states of 12,500 bytes and a killed server | 8.7%: `idle` 2.3, `end` 2.0, `killed` 1.9, `sick` 1.1, `saving` 0.9 and `stopped` 0.4. The reported bill was 2.0 points higher. | Missed |
| The bundles, likewise | A million slots and 90 min of work, compressed 10 times, with states of 100 bytes and a killed server | Slots idled for 0.2 to 2.3% until the bag ran low, but the campaign had not ended 670 s after it was empty. **[The audit failed.](#the-audit-that-failed)** | Missed |

The simulations' 442,000 jobs were too few to widen their bag, so one shard had them all, with their small states. Three servers wrote 400 to 500 MB a second each, and three wrote nothing. Settles took up to 2 s, which stands for five minutes. Real states of 2 MB are spread over the shards, so compression made this worse.

### Three replicas or five

The runs with half a million slots had 100 s of work, jobs of at most 30 s, 30% preempted and a killed server. Those with a million are the table's run. Each pair had the same machines.

| Slots | Replicas | Lost a slot, s | Of that before the bag was empty | Server cores | Busiest loop, % | Disks, MB/s | A finish's median and p99, ms |
|--:|--:|--:|--:|--:|--:|--:|---|
| 500,000 | 3 | 38.1 | 3.8 | 7.6 | 75 | 82 | 228, 1,393 |
| | 5 | 37.2 | 4.3 | 9.6 | 92 | 133 | 218, 1,458 |
| 1,000,000 | 3 | 118 | 9.6 | 12.0 | 95 | 150 | 324, 2,245 |
| | 5 | 116 | 47 | 15.7 | 97 | 676 | 872, 26,345 |

On other machines, three replicas and half a million slots lost 44.1 s. While the servers have room, five replicas cost the fleet nothing, and the servers a quarter more processor time and 60% more writing.
With a million slots, five saturated six servers. The collectors then got only 4 of 14 million jobs in time, so the results went to disk, which kept the servers saturated. The totals are equal only because that run's last jobs were luckier. So five are affordable as a default if the sizing guide allows them about a third more servers.

## Until it breaks

These had a million slots, jobs of 10 s and at most 30 s, second copies and no sick machines, unless a row says otherwise. All passed their audits.

| Run | Work, s | Took, s | Lost a slot, s | What happened |
|---|--:|--:|--:|---|
| Servers held to two cores and 2 GiB, with the tunnels on other cores | 60 | 98 | 32 | It held. They used 8.7 cores, against 12 with eight each. |
| 80% of the machines go at once, half without notice | 100 | 157 | 43 | It held. The fleet was 98% busy 10 s after the replacements began to boot. |
| Lengths with a sigma of 2, up to 90 s | 80 | 163 | 77 | It held. The end lasted one longest job, and was 95% of the loss. |
| All six servers lose power for 10 to 15 s at the peak | 120 | 185 | 58 | The outage cost 32 s a slot. The fleet was busy only 35 s after the restart, since 16,000 clients came back while logs were replayed, and leaders were elected some 55 times. |
| Three zones, 30 to 60 ms apart | 100 | 238 | 132 | Slots idled for 5 to 15% in steady work, and 272 workers ended with an error. Then the home shard, whose machine was 59% stolen, needed 100 s for its last finishes. |
| Three million slots with jobs of 20 s, on ten servers | 100 | **Over 400** | Over 286 | Slots idled for 7 to 18% in steady work, with the loops and the load computers full. Then the home shard served about 300 settles a second, which waited for up to 200 s. |

**What breaks first is the bag's home shard, at the end.**

1. A bag widens only at a million tuples, so its home keeps over a million jobs, or seven times a part's share of the table's run. It gets that many more claims, results and saves.
2. Collectors visited the shards in turn, and one reply is bounded. So the home's results piled up from the start, to 17 million while the other nodes had under 0.3 million, and were taken only once the others were dry. That is the cause of the late results.
3. Once slots are idle, each gateway looks for stragglers by walking all of a shard's claims. With zones, three million slots and the bundles alike, that took 30% of the home node's processor time. That was 62% of its loop in the bundles, and 75% with three million. Its finishes then wait, so its claims stay many and look late.

### The audit that failed

In the bundles, a job began from nothing at second 801, although a state of 6 s had been confirmed for it at second 782. All results were right, and counted once. The home shard had a third of the jobs, and had been overloaded for six minutes, with finishes of up to 360 s. 3,172 runs failed to fetch their states.

That run kept no record of the job. It fits a holder whose claim arrived minutes late, after a second copy had started and saved. Such a holder begins from the save that its claim named, or fails to fetch it, and can no longer save. That would lose nothing, but is against the letter of the guarantee.
It also fits the dropping of a state before a job's last try, after two failed fetches. That would be a real loss of progress.

A second run, compressed 20 times, offered over 300,000 saves a second. The cluster collapsed, and was out of its owner's reach for up to 32 s at a time. **Its audit failed in the same way,** 1.7 s after a confirmed save, and so never checked the results. No fetch had failed there, which speaks against the second cause. A try to show the first with a frozen worker failed, since such a worker was given no job. The audit now prints all the runs of such a job.

It then showed on three cores, in the second of two tries with different flags:

```sh
shardline bench fleet --campaign bundles --compress 240 --slots 50000 --work 20s --duration 45s --save-every 100ms --state-bytes 100 \
  --freeze-leader --fault-at 2s --restart-after 9s --timeout 40s
```

One run began at 30.7 s, had a save confirmed at 32.6 s, and was stored at 36.8 s. The other began from nothing at 36.0 s, after its slot had waited for 34 s, and saved nothing. So there the late run was the stale one, and no progress was lost.
That the two large runs had the same cause is inferred. It is [bug 2520](../bugs/2520-late-run.md), which has been fixed since.

## After the first changes

The table's run was repeated on other machines with 1f8d5e43. That has the rounds, faster handshakes, collectors that favour a backlog, and a better choice of workers for copies. It passed its audit.

| | b61b6347 | 1f8d5e43 |
|---|--:|--:|
| Lost a slot, s | 118 | **142** |
| Of that before the bag was empty | 9.6 | 12.4 |
| The last machine had connected, s | 16.2 | 12.4 |
| Half, 90% and the last had ended, s | 195, 208, 272 | 195, 208, **297** |
| Jobs whose results were missing at second 200 | 723,475 | 3,254 |
| From the last result to the last exit, s | 2.1 | 0.6 |
| Server cores in steady work, and the busiest loop's share in % | 12.0, 95 | 10.8, 83 |
| Stolen from the servers then, % | 13 | 21 |

The late results are cured, and the boot and the exit are faster. **The end is not, and it decides the total.** About twenty jobs again held the whole fleet, this time for 70 s. One pair cannot say whether that is worse or only unluckier.

The large saves were repeated with 0c1288b0, which stores them once and sends a wave's states a few at a time. Both runs passed their audits.

| | Before | 0c1288b0 |
|---|--:|--:|
| At 150 MB/s: the neighbour's p99, ms | 326 and 4,325 | **204** |
| Each disk's writes, MB/s | 310 to 525 | 148 to 168 |
| In the wave: runs that resumed | 1,349 of 5,976 | 3,586 of 5,928 |
| The neighbour's p99, s | 2.0 | **33** |

So the sustained mark is met in one run, and the wave's is still missed. The second wave had other machines, of which two servers were 43 and 61% stolen, and only two load computers.

## The second table

### The questions

Renewals, workers that leave early, cheaper saves and shared surveys have come since. On 32 cores the fleet and its servers take each other's processors and disk, so three questions need separate machines again.

1. Does the end still cost a million slots over 100 s each, and where does the time go now? That takes the table's eleven machines.
2. Do the simulations lose under 5% at their full size, and do the bundles end? Each takes twenty minutes, on nine and eleven machines as before.
3. What do a million saves of 1 KB a minute cost six servers? That reuses the table's machines.

All runs had bb12280a, and machines like those above, in three groups side by side. That build [does not spread a home's jobs](../wide/dealing-jobs.md). It also lacks the changes for small servers, which came minutes later.

### A million slots

The table's command ran twice on the same machines, with the same seed, and a server was again killed for good at 120 s. Both audits passed, with 15,075,075 jobs counted once.

**It took 219 s, against a limit of 157 s, and each slot lost 42.5 s, of which 34 s came after the bag was empty.** That is 1.4 times the limit, and 2 s more than a scheduler can promise without knowing the jobs' lengths.
If the rest of an hour lost nothing, that would be 1.2%, and within the mark of 2%. No such hour was run.

| | b61b6347 | 1f8d5e43 | First run | Second run |
|---|--:|--:|--:|--:|
| Took, s | 275 | 298 | **219** | **219** |
| Lost a slot, s | 118 | 142 | **42.5** | **42.5** |
| Of that before the bag was empty | 9.6 | 12.4 | 8.1 | 8.8 |
| Half, 90% and the last had ended, s | 195, 208, 272 | 195, 208, 297 | 193, 205, 219 | 193, 206, 219 |
| Half, 90% and the last had left, s | 274, 274, 275 | 297, 297, 297 | 198, 207, 219 | 198, 207, 219 |
| Server cores in steady work, and the busiest loop's share in % | 12.0, 95 | 10.8, 83 | 7.7, 58 | 8.1, 59 |
| A finish's median and p99, ms | 324, 2,245 | 438, 4,424 | 680, 1,638 | 688, 1,671 |
| Stolen from the servers in steady work, % | 13 | 21 | 8 | 11 |

The host stole less this time, which flatters the boot and the servers' figures. Over a whole run it took 2 to 25% of a server's time, and 1 to 10% of a load computer's. **The typical finish takes twice as long as at first,** though it holds up no slot.
The changes were not timed apart here. The rest of this section is of the first run, and its shares are defined as above.

| | Connect | First jobs | Steady | End | Exit |
|---|--:|--:|--:|--:|--:|
| Half of the machines had finished | 5.0 | 5.1 | 154 | 193 | 198 |
| 90% had | 9.1 | 9.3 | 158 | 205 | 207 |
| The last had | 11.2 | 11.6 | 188 | 219 | 219 |
| **The long tail** | 2.1 | 2.3 | 30 | **14** | 12 |
| The long tail in the second run | 1.3 | 3.2 | 17 | 13 | 12 |
| **Slots:** computing | 97.5 | 97.4 | 97.5 | 12.3 | 0.9 |
| Connecting | 1.0 | 1.1 | 0 | 0 | 0 |
| Waiting for a first job | 1.5 | 1.5 | 0 | 0 | 0 |
| Waiting for the next | 0 | 0.1 | 0.4 | 1.8 | 0 |
| Waiting for others, with no job to come | 0 | 0 | 2.0 | **85.8** | **99.1** |
| **Servers' processors:** computing | 9.5 | 17.4 | 9.6 | 12.2 | 7.5 |
| Collecting garbage, and scheduling | 3.1 | 4.5 | 2.1 | 3.8 | 2.7 |
| Sending, TLS included | 8.2 | 8.7 | 3.7 | 3.5 | 2.9 |
| Writing and reading files | 3.0 | 4.2 | 1.6 | 2.5 | 2.9 |
| The tunnels and the rest of the kernel | 17.4 | 16.9 | 14.1 | 14.2 | 11.6 |
| Stolen by the host | 13.0 | 10.8 | 8.0 | 6.6 | 6.0 |
| Waiting for a disk | 3.2 | 2.7 | 2.8 | 2.6 | 2.2 |
| Idle | 42.7 | 34.7 | 58.1 | 54.8 | 64.3 |
| **The busiest server's main loop** was busy | 74 | 86 | 58 | **81** | 54 |
| Settles a second | 10,500 | 21,000 | 16,500 | 11,900 | Under 270 |
| Their mean time at a node, ms | 43 | 77 | 108 | 132 | |

| What a worker waits for | Count | Median, ms | Slowest 1%, ms | Longest, ms | The second run's slowest 1%, ms |
|---|--:|--:|--:|--:|--:|
| Its connection | 20,972 | 30 | 553 | 1,647 | 725 |
| A slot's first job, once connected | 1,309,504 | 59 | 483 | 1,647 | 1,016 |
| A slot's next job | 13,993,864 | 0.03 | 1,704 | 42,729 | 1,753 |
| A finish to be confirmed, which holds up no slot | 15,072,896 | 680 | 1,638 | 5,800 | 1,671 |

| Phase | Why the last were last |
|---|---|
| Connect, first jobs | They booted last, at 9.7 s on average, and then waited under 2 s. |
| Steady | They are small machines, of 18 slots against 62, whose every slot got a second copy or had a long job. That costs nothing. |
| End | **More work, and no longer a fault.** The last 1% had a last job of 58 s on average, against 43 s for all. Only 0.6% of them were sick, and none in the second run. The very last was healthy, and ran a copy until the other run had been stored. |
| Exit | They waited for the last job, and had left 0.3 s after its result. Of the last 1%, 57% were sick, so those are the machines that do not leave early. |

1. **The end is still 81% of the loss, but now a machine mostly waits for its own last job.** At second 190, 740,000 slots were paid for and 2% of them worked. These jobs do not save, so none can be handed on. A calculation with the same lengths and machines, in which each leaves with its own last job and nothing fails, still loses 26 s a slot. There half of the machines have ended 28 s after the last jobs start. Here that took 39 s, and leaving 5 s more. Second copies probably keep them, but that was not measured.
2. **Calm work has room now.** 100,000 jobs a second took 6.5 cores, with the loops half busy and slots idle for under 0.01%. A settle carries 8.3 jobs instead of 3.6. No slot waited a second when the server was killed.
3. **The last seconds of the bag still fill a loop.** From second 150 to 160, settles rose from 12,000 to 53,000 a second, claims to 11,000, and the busiest loop to 98%. A settle took up to 478 ms on average, and slots idled for 12% and then 42% of their time, mostly before the bag was empty. That loop stayed over 80% busy until second 190. Its node had the most claims, and spent 13% of its processor time on surveys from second 165 to 200.

### The bundles

They had the earlier flags: `--campaign bundles --compress 10 --work 9m --state-bytes 100 --duration 20m`, with a server killed at 300 s. **The audit passed this time, but the campaign again did not end.** One job of 3,026,729 was left when the benchmark gave up at 1,200 s, against a limit of 567 s.
A slot lost 191 s, or 26.2%: `end` 24.1, `sick` 1.1, `idle` 0.4, `discarded` 0.3 and `killed` 0.2. Over the campaign's real 24 h, that end would be about 2%, by calculation. The host stole 3 to 41% of a server's time before the bag was empty, and 2 to 9% of a load computer's.

| Second | 500 | 600 | 700 | 800 | 900 | 1,100 |
|---|--:|--:|--:|--:|--:|--:|
| Slots paid for, in the next 20 s | 1,000,000 | 977,000 | 840,000 | 57,000 | 16,000 | 13,400 |
| Slots busy | 872,000 | 312,000 | 48,900 | 2,640 | 216 | 10 |

- **Machines leave far too late.** The bag was empty at about 476 s, and these jobs save every 6 s, so they could be handed on. But half of the machines left only after second 758, and the fleet was over 90% idle from second 660. That is where the money went. [The causes](../workers/leaving-early.md#why-the-bundles-left-late) were found and mended later.
- **The end still takes over twice the longest job's 360 s,** though its last jobs hold only about 1.5% of the fleet. One of the last job's two runs had been on a hung machine since second 819. Why its other run had not ended is unknown. The earlier run had 35 jobs left at 1,200 s.
- **The home shard is still the hot one.** At second 40 its node had 554,000 of the million claims. Its three replicas wrote 137 to 167 MB a second each, and the other servers 13 to 24. From second 240 to 380, two loops were 95% busy, on machines that were 27 and 49% stolen. Settles then took 1.3 s on average, and over 2 million results piled up. A finish's p99 was 35 s, and the longest took 93 s, against 360 s before. No run failed to fetch its state.

### The simulations

They had the earlier flags too: `--campaign simulations --compress 160 --state-bytes 12500`, with a server killed at 400 s. The audit passed. **They lost 8.2%, so the mark of 5% is still missed.** Both runs took 1,276 s, against a limit of about 1,126 s. The host stole 4 to 22% of a server's time, and 6 to 11% of a load computer's.

| Lost, % | All | `idle` | `killed` | `end` | `sick` | `saving` | `stopped` | The reported bill's excess |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 8.7 | 2.3 | 1.9 | 2.0 | 1.1 | 0.9 | 0.4 | 2.0 |
| Now | **8.2** | 2.0 | 1.9 | 1.7 | 1.1 | 1.0 | 0.4 | 2.1 |

One pair cannot tell that gain from noise. One shard still has the whole bag: until the kill, three servers wrote 210 to 290 MB a second each, and three wrote 1. No loop was 40% busy on average, yet a settle took 533 ms and fetching a state 406 ms.
A new machine's slot waited 651 ms for its first job, which stands for 104 s. So compression inflates `idle` and `saving`. Without those two, 5.3% would remain.

### A million small saves

A million slots ran once with saves of 1 KB a minute, and then without, on the table's machines: `--slots 1000000 --job-length 30m --stock 2500000 --boot 60s --warm-up 70s --duration 190s --save-every 1m`. Both audits passed, and the first read back 999,704 states. These are the means from 70 to 190 s.

| Saves | Server cores | Disks, MB/s | Largest node, MiB | Stolen from a server, % |
|---|--:|--:|--:|--:|
| None | 1.31 | 5 | 824 | 0 to 3 |
| 1 KB a minute | 4.34 | 173 | 1,652 | 3 to 16 |

**The mark of under a quarter more is missed.** Saves add 3.0 cores, which is 230%, or 180 µs a save. That base is an almost idle cluster, but against the 6.5 cores of calm jobs of 10 s it is still 47%.
From 70 to 130 s they added 2.5 cores, against 1.8 for [an earlier build on one machine](whole-bill.md) with three servers, and the cost had not levelled off. At second 175, a server that was 41% stolen gave up its leaderships for 11 s. Up to second 170 the saves added under 2.9 cores.
The saves came in only 1,480 requests a second. Three servers logged 14 MB a second each, and the others 4, which fits a home shard with most of the claims.

## The third table

### The questions

The campaigns of the target are now rehearsed for release 0.6, with some real script and Python workers. [One machine](whole-bill.md#the-rehearsal-of-release-06) holds them only at a fraction of their size, or compressed so far that a round trip stands for minutes. These questions need separate machines, for about 35 minutes.

1. What do all 20,000 slots of the simulations lose when compressed only 100 times? States shrunk by as much offer the real bytes, but in a hundred times the requests, and all to one shard. So a second, small group runs them with states of 1,000 bytes.
2. What do real states of 2 MB cost at real speed, when the largest wave takes 30% of those slots? No compressed run can say, since its notice is shorter than a save. Their 120 GB of replicas need twelve small servers' disks.
3. Do the bundles end now at a million slots, and what does their end cost? That takes the table's eleven machines.
4. What does the docking lose at a million slots, in the table's run and in a longer one at real speed? That takes eleven more.
5. What does the steered screen lose with all 30,000 slots and little compression, in this release and in 0.5? That takes half an hour on quiet cores, which one shared machine cannot give. Each gets three servers and two other machines.

The machines were like those above. Unless a row says otherwise, a run had b520d498, and a server was killed for good. Over a run, the host stole up to 33% of a server's time, and up to 19% of a load computer's. Real workers ran on the load computers.

### A million slots

The table's command ran three times on the same machines. All audits passed, with 15,075,075 jobs counted once.

**It took 218 s, against a limit of 157 s, and each slot lost 41 s.** That is 1.4 times the limit, and 1 s more than a scheduler can promise without knowing the jobs' lengths.

| | The second table | First run | b74c41a3 | b74c41a3, with 16 real machines |
|---|--:|--:|--:|--:|
| Took, s | 219 | **218** | 223 | 232 |
| Lost a slot, s | 42.5 | **40.9** | 40.2 | 51.5 |
| Of that, idle in the end | | 32.3 | 32.5 | 30.2 |
| Half, 90% and the last had connected, s | 5, 9, 11 | 5, 10, 15 | 5, 10, 14 | 6, 23, 44 |
| Half, 90% and the last had ended, s | 193, 205, 219 | 193, 207, 218 | 193, 206, 223 | 204, 217, 232 |
| Workers that ended with an error | | 0 | 0 | 2,234 |
| The reported bill's excess, points | | 0.1 | 0.1 | −2.2 |

In the last column, the load computers were full while a thousand real slots started, with up to 66% of their time in the kernel, and two servers were 29 and 39% stolen. Workers timed out as they connected, and were started again. The same build had no such trouble without real workers. The rest of this section is of the first run, with the shares defined as above.

| | Connect | First jobs | Steady | End | Exit |
|---|--:|--:|--:|--:|--:|
| Half of the machines had finished | 5.1 | 5.3 | 155 | 193 | 194 |
| 90% had | 10.1 | 11.4 | 159 | 207 | 208 |
| The last had | 14.8 | 15.0 | 172 | 218 | 218 |
| **The long tail** | 4.7 | 3.6 | 13 | **12** | 10 |
| **Slots:** computing | 88.6 | 86.3 | 97.1 | 13.0 | 1.2 |
| Connecting | 6.3 | 6.7 | 0 | 0 | 0 |
| Waiting for a first job | 4.7 | 5.8 | 0.1 | 0 | 0 |
| Waiting for the next | 0.4 | 1.2 | 0.6 | 1.8 | 0 |
| Waiting for others, with no job to come | 0 | 0 | 2.2 | **85.2** | **98.8** |
| **Servers' processors:** computing | 10.5 | 18.0 | 10.5 | 13.2 | 5.3 |
| Collecting garbage, and scheduling | 3.0 | 4.7 | 2.5 | 4.0 | 1.3 |
| Sending, TLS included | 9.8 | 9.8 | 4.1 | 3.5 | 2.3 |
| Writing and reading files | 3.5 | 3.1 | 2.0 | 2.4 | 1.3 |
| The tunnels and the rest of the kernel | 14.7 | 15.4 | 14.6 | 14.0 | 9.6 |
| Stolen by the host | 12.4 | 9.4 | 6.1 | 2.9 | 0.5 |
| Waiting for a disk | 1.2 | 1.2 | 1.1 | 1.1 | 0.6 |
| Idle | 45.0 | 38.3 | 59.2 | 59.0 | 79.1 |
| **The busiest server's main loop** was busy | 75 | **92** | 55 | 79 | 41 |
| The load computers were idle | 13 | **1** | 40 | 71 | 94 |
| Settles a second | 10,000 | 18,700 | 17,500 | 11,100 | Under 100 |
| Their mean time at a node, ms | 74 | 93 | 134 | 38 | |

| What a worker waits for | Count | Median, ms | Slowest 1%, ms | Longest, ms |
|---|--:|--:|--:|--:|
| Its connection | 20,972 | 66 | 3,719 | 6,259 |
| A slot's first job, once connected | 1,309,504 | 125 | 2,736 | 6,685 |
| A slot's next job | 13,994,195 | 0.04 | 3,178 | 41,943 |
| A finish to be confirmed, which holds up no slot | 15,073,614 | 684 | 1,679 | 7,078 |

| Phase | Why the last were last |
|---|---|
| Connect, first jobs | They booted last, at 9.3 s on average, and waited up to 7 s while their own computers and a server's loop were full. That is slower than in the second table, in both runs, and the cause was not traced. |
| Steady | They are small machines, of 16 slots against 62, whose every slot got a second copy or had a long job. That costs nothing. |
| End | More work. The last 1% had a last job of 59 s on average, against 42 s for all, and none was sick. The very last ran a copy until the other run had been stored. |
| Exit | They are the same machines. Half of the fleet now leaves 1 s after its own last job instead of 5 s, and all had left 0.1 s after the last result. |

### The four campaigns

Causes are in percent of the bill. The gap is the reported loss less the benchmark's, in points. The end is in longest jobs. Only the rows marked as whole have a campaign's full length, and the end weighs far more in the others.

| Run | Compressed | Took, and the limit, s | Lost, % | `end` | `idle` | `killed` | `stopped` | `saving` | `sick` | Gap | End |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Simulations, whole, states of 1,000 bytes, three servers | 100 | 1,905, 1,777 | **3.04** | 0.68 | 0.15 | 1.23 | 0.03 | 0.08 | 0.80 | −0.33 | 1.0 |
| The same with 12,500 bytes, as in the second table. **Its audit failed.** | 160 | 1,223, 1,109 | **5.23** | 1.00 | 0.63 | 1.28 | 0.20 | 1.21 | 0.70 | −1.10 | 1.1 |
| That again at 947996da, with 32 h of work and six real machines instead of four | 160 | Cut at 900, 742 | **12.1** | 1.98 | 1.31 | 1.72 | 0.73 | 4.96 | 0.87 | −3.26 | Over 1.2 |
| Steered screen, whole, three servers | 8 | 1,916, 1,879 | **3.41** | 1.38 | 0.32 | 0.05 | 0.01 | 0 | 1.27 | −0.32 | 1.0 |
| The same with release 0.5, and no real workers | 8 | Cut at 3,300, 1,879 | **67.3** | 66.6 | 0.04 | 0.01 | 0 | 0 | 0.63 | | 265 |
| Bundles, with 200 min of work and states of 100 bytes | 10 | 1,710, 1,250 | 22.2 | 19.9 | 0.73 | 0.28 | 0.02 | 0.08 | 1.01 | −0.42 | 1.5 |
| The same with 50 min, and no real workers | 10 | Cut at 780, 360 | 18.3 | 13.2 | 2.47 | 0.62 | 0.31 | 0.07 | 1.19 | −0.74 | Over 1.4 |
| Docking, with 22 min of work | 1 | 1,546, 1,484 | 5.15 | 4.16 | 0.08 | 0 | 0 | 0 | 0.76 | −0.21 | 1.1 |

The two cut runs of this release had one and four jobs left when the machines had to go back, so they did not show whether the end meets its mark. All other audits passed.

- **Real workers kept all others from leaving.** In the long bundles and the docking, no machine left early. Python derives a tag from its code, and a node let nobody leave while its workers' tags differed, though a derived tag keeps nobody from resuming a job. Those ends cost 307 s and 58 s a slot. b74c41a3 heeds only chosen tags, and the table's run with real workers shows that. The simulations had real workers too, so their `end` may be high.
- **The bundles end now.** Without real workers their end cost 49 s a slot, against about 175 s in the second table, and half of the machines had left 130 s after the bag was empty. But one loop was 99% busy from second 240 to 440, the slowest 1% of finishes took 128 s, and seven leaving workers gave up waiting for an answer. The saves were ten times as frequent as real ones.
- **A whole day of bundles would lose about 3.6%, and four hours of docking about 1.4%,** by calculation. That adds the long runs' other causes, 3.0 and 1.0% of the work, to one end. For the bundles that is all 67 s which a slot lost in the short run. With the end in which nobody left, they would lose 6.1%. An hour of docking would lose 1.9% with the table's end, and 2.6% with its own. None of these was run.
- **Workers timed out as they connected** 111 times in the long bundles, and 12 times in the docking. Those that were logged came in the boot. The cause was not traced.
- **The 12.1% is not explained.** Its `saving` was 14% in the first 30 s, when nothing is fetched, and Shardline saw only a third of the total. The load computers spent 30 to 36% of their time in the kernel, against 20 to 24%. So the real workers' processes, which start 160 times too often, probably held up the simulated jobs. But settles also took 124 ms instead of 72, and the build was newer. Its new sweep of dead saves is unlikely to be the cause, since that begins only after two minutes, and the servers were about as busy in both runs.
- **A run with states of 20,000 bytes was stopped after five minutes.** Compressed 100 times, it had 53,000 results where the small states had about 64,000. Such a state is a value of one piece, so all were on the bag's shard, whose loop was full at 2,500 puts a second. The real campaign makes 67. Two thirds of that loop went to `deletePieces`, which looks through all of a space's pending changes for each replaced value. That was not mended.

| Lost by real workers, % | Simulated | Script | Python |
|---|--:|--:|--:|
| Simulations, 100 times | 3.0 | 4.8 | 7.2 |
| Simulations, 160 times, in both runs | 5.1, 11.9 | 11.0, 12.5 | 24.9, 32.9 |
| Steered screen | 3.4 | 4.7 | 2.6 |
| Bundles | 22.2 | 23.8 | 22.7 |
| Docking | 5.1 | 4.7 | 5.2 |

Each kind had two to eight machines, so one sick machine shows. Compression multiplies the seconds in which a real worker starts its processes.

### The second audit that failed

Two of the 442,099 simulations resumed from a state that was 0.4 and 0.7 s older than a confirmed one. All results were right, and counted once.
In both, the confirmation was of a real worker's save at a notice, and was noted **after its machine was off.** The job resumed from the save just before that one.

The benchmark had given up waiting for a job's reply when the power went, and could then take that late reply for the next save's. `TestALateReplyOfARealJobConfirmsNoLaterSave` shows that, and 947996da mends it without touching the audit.
That it caused these two is inferred. The run with that build passed, with 354,663 resumed runs.

### Real states at real speed

All 20,000 slots each ran one job of 12 min, uncompressed, and saved 2 MB every 5 min. One wave took 30% of the machines, half with notice. The twelve servers had four cores each, none was killed, and the build was 1599838f. The audit passed.

- **`stopped` was 0,** so every state of the notice was stored within its grace. That is about 5.5 GB.
- Each of the 5,584 preempted slots lost 83 s of work on average, where half an interval on half of them is 75 s. Saving and restoring cost 7 s more, which includes the hand-overs of the end. With a life of two hours, those are 1.15 and 0.1 points.
- The reported bill was within 0.04 points.

So small states hide about nothing of the simulations' real cost, given enough disks. Six servers were not tried.

## What stands in the way

- **A machine is paid for until its last job ends.** That is 32 of the 41 s that the docking loses, and 26 s would remain with perfect leaving. To lower that, long jobs must start first or save, or machines be smaller.
- **A vanished machine loses half an interval between saves,** which is 1.04 of the simulations' 1.23 points of `killed`. Only the job can save more often.
- **Sick machines are paid for until the end,** which costs 0.7 to 1.3 points in every campaign.
- **The home shard keeps a million jobs, or all of a smaller bag.** Three servers did nearly all the simulations' work, and one loop was full at the end of the short bundles. [Dealing jobs out](../wide/dealing-jobs.md) has not been tried on separate machines.
- **A small save costs 180 µs and 10 KB of writing** over all replicas, where the mark allows about 100 µs. That is also why a whole day of bundles cannot be compressed into half an hour.
- **A bag's last ten seconds bring four times the settles,** and a boot of ten seconds fills the busiest loop.
- A restart under a full fleet was slow, whether of one server or of all. That, the wave of 12 GB on six servers, distant zones and three million slots were not repeated.
