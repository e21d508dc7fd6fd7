# The last independent check of 0.6

A tester who wrote neither the product nor the [second checker](../../internal/verify/checker/README.md) ran that unchanged, and tried the last changes by hand.

**No record has a loss or a wrong answer, in 2.5 million requests. But three of nine runs failed, and one has no verdict.** The three broke the bound of 5 s 121 times, by up to 2.7 s. One also failed `backup-whole` once, which the tester judges to be the checker's mistake. None of that is mended. About half of the plan fitted into the time.

The last commit checked is 727bed0c. By the end, these had changed the product: 8eabe4f2 (the windows of calls), b74c41a3 (leaving with derived tags) and 1da396fc (a message).

## The promises

They come from the brief and the [guarantees](../../docs/reference/guarantees.md). "Held" means that no run's record broke it. The numbers are those of the runs below.

| Promise | Workloads | Runs | Outcome |
|---|---|---|---|
| An acknowledged `out` survives, and its retry adds nothing | `bag`, `lin` | 5, 6, 8 | Held |
| One take removes a tuple, its retry gets the same one, and it never comes back | `bag`, `lin`, `model` | 5, 6, 8 | Held |
| Operations are linearizable, and a minority never answers wrongly | `lin`, `register`, `stale` | 5, 8 | Held |
| A blocked take is woken | `wake`, `thaw` | 5, 7, 8 | All were woken, but **five late** |
| A probe never says "none" while a match exists | `bag`, `relay` | 5, 6, 8 | Held |
| An answer comes within 5 s of a majority, which is the tests' bound | All | All | **Broken** |
| A job counts once, its effects are all stored, and `wait` is never early | `campaign`, `saga`, `verdicts`, `workers` | 5 to 8 | Held |
| Leases, maximum ages, tries, and the reads of a claim | `relay`, `steer`, `resumes`, `stocks` | 5, 6, 8 | Held |
| A run resumes from a whole state of its own job, which is the last confirmed one or later. A lost run cannot save | `saves`, `copies` | 5 | Held |
| A save follows its job, keeps its values and its tag, and goes with whatever ends the job | `resumes`, `saves`, `tags` | 5, 6 | Held |
| A job with a second copy is counted once, and a hung run holds up no end | `copies` | 5 | Held |
| Workers that leave early leave no job undone | `leaving` | 6 | Held |
| The bill adds up | `saves`, `copies` | 5 | Held |
| A named request runs once, also over HTTP, and each ending is true | `bag`, `endings`, `orders`, `resumes` | 5 to 8 | Held |
| Large values are exact, and appear with their finish | `mix`, `saga` | 2, 7 | Held |
| Order and priority, also after a wide bag has narrowed | `model`, `ordered` | 7, 8 | Held |
| Pauses, quotas, caps, rates and required tags | `mix`, `frost`, `discards`, `paced`, `tags` | 2, 3, 6, 7 | Held |
| Delays, groups, moves and cancels lose and double nothing | `timers`, `saga`, `trip`, `ferry` | 7, 8 | Held |
| Scans, counts, `top`s, look-ups and watches are exact | `deep`, `discards`, `mix` | 2, 3, 6, 7 | Held |
| Emptying and dropping are final | `drop`, `frost` | 7, 8 | Held |
| Loads and drains have each row once | `files`, `scripts` | 1, 8 | Held |
| A backup is one instant, with all that was confirmed | `backup`, `recover-from-backup` | 2, 8 | Held by those that ended; see below |
| All this outlives damaged, emptied and rolled-back disks, changes of members, and rotated tokens | The default faults, `-rotate` | 5, 6 | Held |

**Not judged here:**

- the plan's second and third clusters, and so TLS on five nodes, and five replicas but for what `vary-replicas` and `four-return` do. Its two wrong clients did not run either;
- the workloads that run only when named, but for `deep`. Nor did upgrades or `recover`, and the one run with full disks has no verdict;
- power cuts that drop unsynced writes, wrong clocks, and the brief's scale, hot tuples and 5,000 blocked takers;
- saves in a backup, what a copy's failure costs, a silent worker's extra time, drains that wait for a backup, `restore --at` and buckets;
- the rest of what the records of [0.5](record-of-release-05.md#what-no-record-covers), of [saves](record-of-saves-and-copies.md#the-promises) and of [the speed work](record-of-the-speed-work.md#the-promises) list as not covered.

## Every run

All had Python callers, and three replicas. Runs 1 to 4 had two cores, and the rest had nine, on a machine whose other cores and disk were busy. **To fit the time, run 5 shared its cores with run 6, then a build, and then run 7.** Run 8 began in the last 25 s of their judging. The checker asks for nine idle ones. `st` is the share of the whole machine that its host stole, as mean and highest over 5 s. Stall is the longest with a majority.

| Run | Commit | Seed | What ran | `st` | Outcome |
|--:|---|--:|---|--:|---|
| 1 | de6abe63 | 0 | The fixed stories | 5, 11 | Passed: 5,634 requests |
| 2 | de6abe63 | 7 | `mix` on 3 nodes, with a kill, a freeze and two restores | 11, 14 | Passed: 9,357 requests, stall 0.65 s |
| 3 | de6abe63 | 8 | `deep` and `discards` with `-small`, plain and wide, 6 faults | 12, 17 | Passed: 2,790 requests, stall 0.83 s |
| 4 | de6abe63 | 9 | `saves`, `resumes` and `backup`, plain, with four kinds of full disk | 2, 9 | **No verdict.** The checker crashed (2990) |
| 5 | b4a47aab | 11 | The plan's fifth cluster, with saves and copies, and all 41 faults | 18, 53 | **Failed** `live` 10 times: 947,689 requests, stall 5.87 s |
| 6 | b4a47aab | 11 | Its sixth, with leaving and rotation, and all 41 faults | 19, 53 | Passed: 244,391 requests, stall 3.63 s |
| 7 | 727bed0c | 11 | Its fourth, with `mix` and `saga`, and the first 11 faults | 14, 40 | **Failed** `live` 65 times: 115,341 requests, stall 7.52 s |
| 8 | 727bed0c | 11 | Its first, with the basic workloads on 64 shards, and the first 28 faults | 6, 20 | **Failed** `live` 46 times and `backup-whole` once: 1,083,364 requests, stall 7.71 s |
| 9 | 727bed0c | 11 | The first 5 faults of run 7, alone on the cores | 2, 6 | Passed: 110,211 requests, stall 1.34 s |

One fault in a whole list is `none`. No run missed a forgery. Run 9 was an experiment on the cause of run 7's failure, and does not clear it.

## The failures

They were judged from the records and logs, and none was traced. The late answers fit the open bugs [171](../open/171-five-replicas-break-the-bound.md) and [641](../open/641-wide-updates-stall.md), which the [long fault checks](long-fault-checks-of-0.6.md) met too.

| Run | What happened | What is known |
|--:|---|---|
| 5 | Nine probes and an `out` took up to 5.87 s | Seven followed `stop-all`, while 53% of the cores were stolen. One was in `partial`, and two in `four-return`. |
| 7 | 62 drops and 3 empties took up to 7.52 s, all in `replace-dead` | As in 0.5, each needs a catalog entry of its own, and lets other changes pass. The catalog then ended about five a second, for dozens of callers. In run 9, the same fault's longest stall was 0.76 s. |
| 8 | 21 updates and finishes of `register`, 19 probes, 5 blocked takes and a drop took up to 7.71 s | 37 were in wide spaces. **Steal and shared cores do not explain these:** the run was alone, and its cores were 50 to 89% busy over each fault. The shared disk was not measured. The same cluster had five such waits for 0.5, of up to 5.3 s. |
| 8 | A backup "failed and left files" | The checker killed it at its limit of two minutes. The manual lets a killed backup leave files, and `--verify` and `restore` both refused that folder. |

**That backup was slow, however.** It spent 89 s and two tries before it began to copy, since "a space, a bag's width or a token changed at that moment". The workloads change spaces all the time, and faults were in force. The run's other four backups took 48 to 86 s, and their restores were right. So a cluster whose spaces never rest can go without a backup for minutes. Release 0.5 has the same refusal.

## The last changes, tried by hand

These ran at de6abe63, on real nodes and two cores. Where there were faults, one node of three was frozen or killed every few seconds.

| Change | What could go wrong | The try | Outcome |
|---|---|---|---|
| A named request runs on | It takes effect after its `timeout` | 3,990 HTTP `inp`s, moves and cancels with time-outs of 1 to 20 ms, hang-ups and 25 faults. 964 were given up after a `timeout` | Each of those left its tuple, and each result was true |
| Look-ups read on beside a build | A match is skipped where the index takes over | 148 probes, counts, scans and `top`s with ranges, on 600,000 fresh rows, under 16 faults | All were exact |
| A backup builds only on its cut | A layer builds on another history | Copies of one folder took turns at one backup, with 12 restores | All were exact. A fork was sent whole, and a restored cluster was refused |
| A load remembers bytes | An overlap is missed | Killed loads of a file that grew, was shuffled, or overlapped itself | No row was lost or doubled, and each overlap was refused |

The first try of loads reported doubled rows. That was the tester's mistake: its files had other names, and the manual says that those are loaded whole.

Early leaving, the freeing of old saves, the backup's estimate, and a `top` that no longer waits for its index's writes were read, and ran only under the checker. So did the busy node that sends its clients away. No run shows that those last four paths were taken.

## The checker's own mistakes

1670 to 1672 are mended, by a reading of `salvage.go`, `spaces.go` and `operators.go`. None came back. No upgrade ran, so 1672 is only read.

**2990 is open.** With `-disks`, the `backup` workload panics when it removes its restored cluster, whose disks are mount points. The checker's README now says so.

**2991 is open.** `backup` blames a command that the checker itself has killed for the files that it leaves. It should report the two minutes as `live`, and ask only that the folder is refused. Someone else should read that change.

## On the final code

Another tester, who wrote none of the code, checked 99b1ec92, which has the last changes. **No record has a loss or a wrong answer, in 790,000 requests. But two of five runs failed:** they broke the bound of 5 s 159 times, and the longest wait was 11.31 s. That is not mended, and no run was repeated.

All had seed 12 and Python callers. Two ran side by side, on eight cores each, while simulations ran on others and the host stole much of the machine. The second checker ran unchanged, in plain and wide spaces. It has no power cuts that drop writes, so run 12 is [the fault check](../../docs/internals/fault-check.md).

| Run | Cluster and workloads | Faults | `st` | Outcome |
|--:|---|---|--:|---|
| 10 | Five nodes with TLS: `saves`, `copies`, `resumes`, `leaving`, `tags`, `campaign`, `bag` | `recover-one`, `recover-two`, `recover-cut`, `recover-by-vouch`, `reboot-all` | 34, 42 | Passed: 48,485 requests, stall 1.95 s |
| 11 | Five replicas: `saves`, `copies`, `leaving`, `lin`, `register`, `bag`, `campaign`, `wake` | `kill`, `ring`, `isolate`, `reboot-all`, `four-return`, `rollback-trap` | 39, 71 | **Failed** `live` 5 times and `check-completed` once: 169,731 requests, stall 5.76 s |
| 12 | Five nodes: `saves`, `copies`, `campaign`, `bags`, `histories`, `wake` | `power-one`, `power-all`, `recover`, and `overload` twice | 50, 71 | Passed: 72,203 requests, stall 2.16 s. The cuts dropped 58,880 unsynced bytes |
| 13 | Five nodes with TLS: the basic workloads but `backup` | `freeze`, `ring`, `isolate`, `failovers`, `add-remove` | 41, 68 | **Failed** `live` 154 times: 267,477 requests, stall 11.31 s |
| 14 | Three nodes: `flood`, for the windows of calls | `kill`, `freeze` | 55, 68 | Passed: 232,607 requests. It judges the account of tuples, and times almost no request |

The second checker missed no forgery. Neither failure was traced.

- In run 11, four updates and finishes of the wide `register` were late after `reboot-all`. One probe in a wide space took 5.39 s with no fault in force. The run also never saw a wide bag of `campaign` with tuples in several parts, so it shows nothing about such a campaign on five replicas.
- In run 13, all late answers fell in `failovers`, and 139 were in wide spaces. The run's cores were then 92% busy, with 60% stolen.

They fit the open bugs 171 and 641, and a starved machine. These runs cannot tell those causes apart, nor rule out the new windows of calls. So the bound of 5 s is not shown to hold on the final code.

Keyed spaces in the second checker, backups, upgrades, full disks and the other faults did not run. The workers of `leaving` are Go loops, so leaving beside a Python worker's derived tag, the very case of b74c41a3, was not tried.
