# The work towards 0.7

This began at 8aa5356f, which is release 0.6, with 133 new bugs from testers and four faults of the checks. It adds no features. [The state of every bug](README.md) has a row for each, and a fixed bug's file has its test. The testers are models, and wrote none of the code that they tried.

## One rule for each family of bugs

| Rule | Bugs | Design |
|---|---|---|
| A copy can only help, and only a newer save deletes a state | 3000 to 3006, 3014 to 3016 | [a-copy-only-helps](../jobs/a-copy-only-helps.md) |
| The cluster's trouble costs no try, and time is no evidence of a fault | 3030 to 3034, 3037, 3043, 3048, 3321 to 3323 | [whose-fault](../workers/whose-fault.md) |
| A guess chooses between a copy and a refusal, and never a default | Most of 3060 to 3078 | [traps](../python/traps.md) |
| A drain goes on while its parts wait | 3110, 3111 | [held-parts](../files/held-parts.md) |
| All loads compare their rows alike | 3101 to 3103, 3116 to 3118 | [one-rule-for-loads](../files/one-rule-for-loads.md) |
| A request names its space | 3133, 3134, 3138, and most of 3152 | [late-requests](../requests/late-requests.md) |
| A refusal is a name's answer for good | 3301, 3302 | [refusals](../requests/refusals.md) |
| No guess gives a state up | 3620, 3622, 3627 | [waves-of-saves](../speed/waves-of-saves.md) |
| A run that is owed an answer at its stop loses no try | 3601 to 3603 | [whose-fault](../workers/whose-fault.md) |

## Promises that changed

[The changelog](../../CHANGELOG.md#what-you-may-need-to-change) has every change that a user can meet, with its upgrade step. These are the ones that promise less, or something else, than 0.6 did.

| Bug | Change |
|--:|---|
| 3000, 3001 | A job whose state cannot be loaded is parked, and no longer starts over by itself. |
| 3002 | A save with a stale serial is refused. An overtaken run gets `claim_lost`, and only a copy's tentative save gets `shadowed`. |
| 3008 | A stop loses the saves of its last second. |
| 3009, 3013, 2460 | A save is refused if it lacks an earlier output, leads out of its folder, or stands behind a filter. |
| 2461 | A failed run repeats its last step if that was written in place. |
| 3014, 3447 | A first run that saves nothing is given up after 7 or 12 failed copies, even if it is healthy. |
| 3015 | The last try parks a job at once, and stops its copy. |
| 3030, 3031 | A bad job that meets trouble in every run is not parked until that ends. |
| 3033, 3047 | A worker stays while only the catalog answers, and one of futures keeps trying a wrong address. |
| 3034 | A future that raises waits for a busy worker, and for ever if that worker's calls hang. |
| 3060 to 3078 | Calls have a new format, every derived tag changes, and more programs are refused. A library's own `type(x) is set` is false for a copied set. |
| 3066 | A call that names `argv` stores the program's arguments in the space. |
| 3093, 3096, 3097 | An export refuses a drained file, and a backup refuses another branch or clocks that disagree. |
| 3101, 3104, 3424 | `--again` keeps a name's shape, an SD export refuses what it cannot write, and more namesakes are compared. |
| 3111 | Rows arrive within two intervals of continuous backups, where the manual said one. |
| 3113 | Every drain waits while the catalog has no majority. |
| 3115, 3430 | Drains have other exit codes at an untakable job and at a stop. |
| 3130 | Four of five replicas wait for the operator after a power cut, as in 0.5. |
| 3133, 3134, 3371 | An HTTP `cancel` without a cursor needs `space_id`, a null cursor is refused, and a setting from before an emptying gets `conflict`. |
| 3136, 1424 | A cancel's count can be short: 60 of 80 in the case of 3136. |
| 3145 | While shards are down, a wide bag gets only the live shards' part of its rate. In a partition, each side may start the one job beyond the rate. |
| 3146 | A move is refused at its target's quota. |
| 3149, 3381 | A last page can be asked for again after 10 s only while its shard keeps its leader. |
| 3186 | `follow` cancels a worker that was held by hand. |
| 3301, 3302 | A name keeps `wrong_tag` and the refusals of members and saved jobs. A drain of 0.6 that meets one stays refused. |
| 3322 | A run at its maximum age fails or is released, and its result is dropped. |
| 3340, 3345 | The cluster version waits for the program of continuous backups, and `recover` needs the new program. |
| 3410, 3412 | Reloading a copied module is refused, and so is a spawned pool that draws from the program's generator. |
| 3442 | A program that reads a pipe and maps its state cannot save, though it could in 0.6. |
| 3152 | A plain HTTP write or take gets 503 from a node that had not heard of its space. |
| 3500, 3662 | A named move runs on for up to 30 s after its time-out, and a creating update for 5 s. |
| 3601 to 3603 | A frozen worker's job returns 3 s past its maximum age. A job that hangs in calls of over 0.5 s each is never parked. |
| 3648, 3649 | A drain refuses a cluster whose recovery lost its last takes, and a history of 0.6 refuses a cluster that was ever recovered or moved. A branch is sent and stored at version 6 too, against the rule of version 7. |
| 3691 | A job can have six runs at once. |
| 3740 | A revoked worker's jobs return after six leases, and not one. |

The work on speed has changed these, although it was meant to weaken none. A second reader listed them.

| Change | Why |
|---|---|
| After a notice, a job can go back without its newest large state. | Its deadline has passed, with over 128 MiB ahead of it. |
| After slow replies, a client can take 3.9 s to leave a frozen node whose pongs were slow too, and not 0.65 s. A loop leaves a dead shard after up to 5 s, or 30 s in a deep overload. | Fewer pings and requests |
| `Connect` has no limit while a node shows that it is crowded. | No worker ends in a boot. |
| A result behind an unanswered request waits for up to half a job's length, or twice the silence so far. | Fuller requests |
| An orderly stop can take 10 s longer, a slow node is relieved gradually, and a moved worker's claims last 0.25 s longer. | Restarts |
| A replaced value's room can be freed an hour late while the disk has room. | Small saves |
| After over 8,000 returned jobs, one may go to the back after 9 comebacks, and not 16. | Waves |

## What the fixes cost

Only the figures given here were measured, mostly once and on busy cores. The fixes that are not named have no known cost.

| Bugs | Cost |
|---|---|
| 3000 to 3006, 3014 to 3016 | In the model of a campaign's end, "half idle, late hangs" went from 1.68 to 1.90 longest jobs, and "a tenth hang late" from 1.79 to 3.77, which 3691 has brought back to 1.90. One small run of the simulations lost 7.84% against 7.67%. Libraries of 0.6 are not relieved on a slow machine. |
| 3008, 3035 | A held save, or a result beside a native handler, is stored a second later. Each Python job makes one more system call. |
| 2461 | A resumed state is copied once more on the local disk. |
| 3019 | Each put under a worker asks that worker first, and sends any waiting state. With `--state-file` that takes 0.1 to 2 s. |
| 3037, 3039, 3040 | A job that only another worker can do may lose two tries. A worker of one slot lists nine claims at its start, and one with notice makes a count at its end. |
| 3060 to 3078 | A function that is pickled anew takes 90 µs for 73. A known one took 128 µs for 112 from end to end, and one that reads a set is four times cheaper. The copier has 4,437 lines, and the aim was under 3,602. |
| 3090, 3091, 3100, 3113 | A part in a bucket takes two more requests, and an absent name one more. Each save of a drain asks the catalog's leader. |
| 3094 | `backup --every` first reads the whole last instant, and then at least 8 MiB for each. |
| 3116, 3117 | A load keeps a request ID for each 128 KiB of hashes and each file, and may scan once for each earlier load of its name. |
| 3106, 3420 | An SD file with bad headers, under a name that 0.6 has loaded, takes up to two more passes. |
| 3131, 3140 | A removal waits for lagging voters, and an urgent sweep compacts one piece at a time. |
| 3143 | An HTTP claim that was given up, and wins late, runs out and is not released. |
| 3145 | A wide bag with a rate makes a call and a read barrier on each shard every 0.4 s while it is in use. A shard's share is unused for 1.5 s after an election. |
| 3146 | A move under a quota may need a second booking for a batch. |
| 3149, 3163 | A finished scan's view stayed for ten minutes, and a bag with over 512 tried jobs had small batches. Those became 3381 to 3383. Now 16 views of a bag stay, and only batches with tried jobs are small, unless the index lacks their notes. |
| 3152 | Making or emptying a space takes one more round trip, and 0.5 s while a gateway is down. An HTTP request takes two or three more system calls. |
| 3180 to 3185 | A comparison for each log entry and finished job, and an `rdp` for each report of a loop that waits under a pause or a rate. |
| 3301, 3302 | A refused name keeps a record until its space is emptied. A resent open take's refusal takes up to two more round trips. |
| 3303, 3304 | A try at a dead port lasts up to 3.25 s, where libraries took 2.5 s and nodes 1.5 s. |
| 3320 to 3323 | Go's `Work` copies each job's tuple, and has a timer for each run with a maximum age. A frozen worker's job returns a second later. |
| 3380 | After vouching, a shard waits until the node with the longest log is vouched for too. |
| 3383 | A step of a move or cancel makes a binary search for each tuple. |
| 3401 to 3412 | Sending a set copies it once more with its hashes, and its `add` and `update` run in Python. A program with log hooks of its own digests them at each `submit`. |
| 3431 | A part in a bucket takes two more HEAD requests. |
| 3440, 3444 | A copy's large first state is uploaded again at each offer. Handing a job on loses up to the signal grace's work. |
| 3443, 3450 | With all nodes silent, a run is excused only after some seconds. Time at one frozen node counts towards a time limit, and a job that never reaches a second cluster loses a try. |
| 3447 | With one healthy worker, a bad job on a hung machine takes up to 32 times as long to be parked. |
| 3460, 3461 | A good job that has lost a try can lose the rest to a restarted broken worker. A worker that asks Slurm for too many nodes is awaited for ever, with its reason in the log. |
| 1831 | Searches that ask every shard start at about 640 patterns a second for each node, if sites are 50 ms apart. |
| 3045 | A fleet that waits for a parameter claims each job again every 10 s. |
| 3601 to 3603 | A stop can come 0.75 s late. Each client of a job opens one more socket, and each call stores its context. |
| 3620, 3622, 3627 | A wave that is too large hands its jobs back at the deadline and not before, and stores 1,725 states of 2,400 for 1,227. Slow links take 10 s where 0.6 took 8.7, and a starved node 15 to 17 s for 10 to 13. |
| 3680 | A backup's try after a change of the catalog pauses clients for three round trips. |
| 3501, 3671 | A join or drain begins up to a second later, and a node that comes and goes may cause more elections. |
| 3691 | With a tenth of all machines hung, copies cost **1.12%** of the bill in the model, which is over the aim of 1%. |

## Which fixes a tester has tried

Three testers searched for new bugs, and found 3300 to 3348. Five more then tried to break the fixes on real processes.

| Part | Tried | Only read, or not tried | Found |
|---|---|---|---|
| Servers, at 112b00fa | 1424, 3130 to 3134, 3136, 3137, 3141, 3142, 3144, 3146, 3149, 3162, 3163 | 3135, 3138 to 3140, 3143, 3147, 3148 | 3380 to 3383, all new since 0.6 |
| Python, at edee57b6 | 3061 to 3064, 3066 to 3068, 3070 to 3073, 3075, 3078, and parts of 3076 and 3077 | 3060, 3065, 3069, `%run`, type aliases and conda | 3400 to 3412 |
| Files, at edee57b6 | Drains, loads and backups under random kills and faults, and 3093, 3095, 3098, 3100, 3102, 3103, 3105, 3106 and 3111 by themselves | 3096, 3097, 3113, 3114, 3119, 3120, and full disks under held parts | 3420 to 3430 |
| Jobs, at 21775904 | Saves, second copies, restart files and the cluster's trouble, also with 0.6's workers and nodes | Python's libraries, 3009, 3013, 3032, 3034, 3324 | 3440 to 3449 |
| The later fixes, at 115abbf0 | 3145, 3186, 3321, 3322 | 3187, 3188, 3303, 3323, and late copies for 3301 | 3460 to 3462, of which two were new since 0.6 |

Two more tried later work. One had 3152, 3442, 3445, 3449, 3402 and 3408 at 5d274d81, and found 3520 to 3528, of which seven were caused by those fixes. The other had the storage of saves at e1ac9a17, and found 3540 to 3542, all new, but no lost or damaged state.

Three testers then attacked the faster system, at d5179633 and 1e215515.

| Part | What held | Found |
|---|---|---|
| A record of requests, against the promises | No lost or doubled tuple, result or save in 1,006,110 requests under 127 faults, or in 49 campaigns in one space. Scale, clocks, recovery, backups, upgrades, security, files and futures were not covered. | 3601 to 3605 and 3640 |
| Clients at their limits | 3.7 million jobs and 1.2 million takes counted once under restarts, freezes and starvation. | 3620 to 3627, of which seven came from the work on speed |
| The operator's tools | Three upgrades of 0.6 under load, drains of 350,000 rows, ten recoveries, and the fixes of 3114, 3180 to 3182, 3185, 3342, 3343, 3346 and 3347 | 3640 to 3651 |
| The workers' fixes that followed, at 2a2290d6 | 23 kinds of hung job were parked, and 17 kinds of call to stopped shards excused. 3372, 3447, 3621, 3626, 3690, 3692 and the waves of 3620, 3622 and 3627 were not tried. | 3760 to 3764, of which four came from those fixes |
| The servers' fixes that followed, at 1e46d9a3 | No loss, duplicate or lost wake-up in short runs. Partitions, five replicas and mixed releases were not tried. | 3780 to 3783, of which two came from those fixes |

Of a hundred everyday Python programs, 98 agreed with a plain run, one was refused, and one was parked. That was 3400, and it passes now.

**No tester's report covers** the mends of those nine, 3501, 3560, 3642, 3644, 3670 to 3674, 3700 to 3703, 3097, 3113, 3183, 3184, 3190, 3200, 3344, 3345, 3348, 3381 to 3384, or most fixes from 3421 to 3431 and from 3520 to 3528.

## Checks that failed

| Check | Outcome |
|---|---|
| Eleven records of requests at 138d3f0e, before most fixes: 1,059,043 requests under 129 faults | **Five failed.** They showed 88, 3301, early claims of which three were read and fit 3032, a mistake in a fault, and [two leads](../checks/two-leads-of-0.7.md) that were not reproduced. One forgery of `resumes` was missed. A twelfth run was not judged, since its restore panicked on the tester's mounts. |
| Python's cases of this and earlier releases | Two of 102 failed on busy cores, `printing_thread_hangs_work` and `children_outlive_killed_supervisor`. Each passed once alone. Nine were left out. |
| `test_saves.py` and `test_requeue.py` | 33 errors in setup, whose message was not kept. All 34 passed later. |
| `TestSickFleet` | One of 200 seeds had not ended after 30 minutes. The waits were then made to double more gently. **The test was changed too,** so that its hung workers stopped asking after three minutes, and it had 45. A second reader found that weaker, so both changes to the test are undone. It passes 200 seeds. |
| A new row of `verdicts.json` | It parked 10 of 60 jobs. **Its idle worker now polls every 10 ms,** and not every 5 s, as [3321](../bugs/3321-restarted-panics-park-good-jobs.md) tells. A second reader found it weaker. Both simulators now serve idle slots in order, without that poll. The old rule then parked 5 of 60 jobs, and was mended. |
| `test_a_worker_that_was_cut_off_starts_none_of_its_lost_jobs` | Eight of 16 runs failed, since one take got 512 of 2,000 jobs, as it may. The test now empties the bag. Why the size varies was not traced. |
| `TestASaveWhoseClaimEndsDuringItsUploadSaysSo`, `test_on_finish_hears_of_stored_and_lost_results` and the check of the journal's links | Each failed on the main branch for some minutes. The first had a real cause, which was fixed. The second was rewritten for 3322. |
| Builds | Files vanished from Go's shared cache at least five times, and one more build failed for an unknown reason. |
| The fault check | The first fix of [3320](../bugs/3320-changed-job-spoils-its-record.md) broke it. The fix was mended, and the check is as it was. |
| `TestRestartFiles` | It failed once on busy cores, which was [3480](../bugs/3480-last-look-misses-printed-results.md). |
| `TestBuckets` | After the fix of 3431, it did not end within 150 s at a load of 80. Seven of its groups passed. Two Python tests had errors in setup then, probably from a slow build, and passed later. |
| `.ci/run`, uncached, at c8c72de0 | **It failed** in the linter, on the order of two imports. |
| The same at fc507c8c | **Three packages failed.** A test of the gateway gave its preparer no view, which the fix of 3440 reads. `TestARollingUpgrade` expected format 7 in a backup's index, which stays at 6 since 3341. `storage.TestBuckets/false` [timed out by chance](../bugs/3200-rigs-draw-the-same-subnet.md). The three tests were mended, and a second reader found them sound. The whole simulation passed, and the fault checks were skipped. |
| The fault check at 522e53ee, for ten minutes with default settings and Python; seed 1983014240 | **It broke `live` after 340 s,** in `moved-folder`: the `circling` waits took up to 7.9 s, which fits 171. Its audit found no loss or wrong answer. The machine was otherwise idle, but 30 GB of files were being deleted from its disk for part of the run. |
| `TestShortForm`, during the work on speed | Its cluster with small thresholds broke `live` in six of eight runs on four to six busy cores, and another did once. Mostly, large `out`s to one shard drained at three a second. That was not traced, and 522e53ee was not run beside it. It passed on quiet cores. |
| `.ci/run`, uncached, at ca52d90d | **Three tests of the simulation failed,** so the fault checks were skipped. One lacked the name of a new operation. The others had passed by their seeds' luck, and **were changed after they failed:** see [3500](../bugs/3500-short-tries-go-on.md) and [3501](../bugs/3501-leaving-nodes-move-shards-twice.md). |
| `TestLostRunsAreStopped`, `TestSickFleet` and `TestRatesAndTags` | Each missed a rare event or a bound on some seed when followers were applied off the loop in half of all simulated nodes. They run without that, as before, and depend on their seeds too. |
| `TestSixThousandClientsReturnToARestartedNode` | Its build failed once, since files had been deleted from Go's cache to free the disk. |
| `.ci/run`, uncached, at 1a493426 | **`cli.TestSavedProgress` failed by chance.** It expected three runs of a job, but a worker that has finished nothing may hand a failure back for no try. That happened in 5 of 96 runs, and in 1 of 128 at 522e53ee. **The test was changed,** and now compares each state with the runs that it counts. It passed 128 times, and a second reader found it as strict about saves. |
| The case of 3403 | It still fails, at 0.226 s against 0.2 s. |
| CI at d5179633 | **Two tests failed by chance,** which were [3700](../bugs/3700-pacer-hangs-up-on-a-reader.md) and [3701](../bugs/3701-waiting-takes-outgrow-their-stacks.md). Neither failure was reproduced, so their causes are inferred. |
| The record of requests at 1e215515 | Of eleven runs, **four failed and one was ended.** Two failed by the harness's mistakes, one by the slowness of a race build, one showed 3740, and the last 3605. Two failed requests were not read. |
| The case of 641 | **It still fails,** with 30 stalls of up to 7.5 s on five busy cores. |
| `TestShortForm` on four cores of a busy machine, at ec0cd8de | **All three runs failed,** in the cluster with small thresholds, by 6.2 to 7.8 s. Five traced runs stalled too. [171](171-five-replicas-break-the-bound.md) has every run. |
| Five tests that depended on timing, and `TestACrowdOfBagsNeitherBeginsNorErasesAStage` | Each failed once on busy cores, or could by reading. **The five were changed,** and two of them now avoid an instant in which the product has a gap: [an early sign](../checks/python-misses-an-early-sign.md), and a shell filter that is writing a file (3445). The last timed out, and is unchanged. |
| The case of 1831 | **It passed two of eight runs** on three busy cores, and then its one run on four quiet ones. |
| Two fault checks on five busy cores, during the work on 171 | **Both passed 5 s:** 8.3 s with five replicas, and 5.1 s for an emptying with three (seed 259884842), which was not traced. |
| Two new tests of the simulation | **Both were loosened after they had failed.** Round trips just after a fault may take twice the calm budget, or three times for moves between spaces. Unused quotas may double the idle traffic, where the old code had 4.8 times. |
| `TestAMachineThatHangsUntilTheMaximumAgeIsJudged` | It failed once. An inferred cause was mended. |
| The copied programs on Python 3.10 | One of 559 failed, which was [3560](../bugs/3560-enum-on-python-310.md). All passed on 3.14. |
| The case of 3340 | It is outdated, since it expects version 7 beside an old `backup --every`. An amended one passes. |
| Older cases that cancel over HTTP without `space_id` | At least four now get status 400. The project's own three files were amended, and not run again. |

## Checks that did not run

This is what the fixers report. Each ran the tests of its own packages, and chosen ones of the others.

- A long fault check of 30 minutes. One of five minutes passed at dfb56383, with default settings and Python (seed 1099775917): 1,366,118 requests under 36 faults, with a longest stall of 2.6 s. One of 12 minutes passed at d5179633 with five replicas on seven nodes (seed 224890678): 2,606,844 requests under 125 faults, with a longest stall of 4.7 s.
- The fault check for ten minutes on eight cores, and `TestShortForm` ten times in a row on four. `.ci/run` passed uncached at 1e46d9a3, in 27 minutes. So did the ten cases of 1831, 3166, 3167 and 3184 to 3189 at a8ab12c3.
- `models/check.sh` as a whole, and most of the cases of earlier releases' bugs. [The timings](../speed/cost-of-the-fixes-of-07.md) leave out the last fixes.
- The planted bugs for rules 1 and 2 of the servers, the fault check's filled disks and lowered replicas, and the matrix of each worker and command across an outage, a full disk and a quota.
- Most planted bugs. They still apply, but `copys-failure-costs-a-try` was rewritten and not run.
- A record of requests by an independent tester after the fixes from 3560 on. The main job has not run at full size since them, and `saves.pml` with four runs sets no copy aside.
- Spin models of the new messages of 3032 and 3044, of the step of 3428, of the floor of 3380, and of the tentative saves and free giving up of 3440 and 3447. The simulation has no broken workers.
- PyTorch's test is skipped in CI, and conda's SA scorer had a stand-in folder. The saves of 20 KB were not timed again after 3162.
- The tests of 3043 and 3341 were not seen to fail without their fixes, nor were the Python tests of 3101 and of tensors, or the bill's part of 3182. Those of 3046, 3098, 3110, 3426, 3428 and parts of 3190 failed on the old code at an earlier step than their own.
- There is no test of 3032's advice in large clusters, of an HTTP script's excuse after an outage, or of the new columns of `status`.
- After the fixes from 3380 on, their authors ran neither the upgrade tests nor the fault check, and only some of Python's copied programs. Two variants of 3460's case did not run on its final code.
- The cases of 3045, 3152, 3182, 3190 and 3372 showed their bugs, and passed with their controls. They ran by themselves on two cores, and not through `bugs/test_open_bugs.py`, which needs four.
- **Five cases in `bugs/reported/left` were added without a run.** Those of 3449 and 3462 are their testers'. That of 3403 makes ten times its tester's calls, and that of 3447 has a job of 500 s for 100 s, so that each shows what is left. That of 3149 is new.
- What is left of 3383, 3448 and 3460 has no case. The manual or the known issues state it.

## Tests that were changed

| Tests | Second reading |
|---|---|
| Saves and copies: `stored_saves_test.go`, `second_copies_test.go`, `httpapi/saves_test.go`, the checker's `resumes`, `faultcheck/load/saves.go` | As strict |
| `sim/stragglers_test.go` | **Weaker:** one test checked six moves of a late job, and then only one. A new test checks seven, as its second reader asked. |
| `order_test.go`, `retries_test.go`, `leaving_early_test.go` | As strict. The last overwrote one error, and now checks it. |
| Five replicas after a power cut | **One scenario was dropped,** which hid 3380, whose test has it again. `four-return` now checks that the four wait. |
| The removal of a leader, and a cancel beside a dead shard | As strict |
| Six expectations of `test_copies_agree.py` | Four are stricter. "The type of a set" and "the order of sets" were weaker, and have been made strict again. |
| The planted bug `edit-seen-only-by-the-first-row` | The old one was not caught even in 0.6, and the new one is |
| `test_tags.py`, the checker's `members.go` | As strict |
| `rig/backup_fault.go` | It missed a failed backup that empties its folder, and has been mended |
| The tests of histories and of drains' exit codes, the checker's `history.go`, the dashboard's label, the version in a peer's greeting, and the Python tests of parsing in turns and of a worker that was cut off | As strict, or stricter |
| `TestABadBackupIsRefused`, `overlap_test.go` | They had lost a truncated index and a repeated chunk, which are checked again |
| The simulation's `longestGathering`, and `TestATailInABusyClusterGathersAllResultsButTheLast` | They were weaker. The first again catches a calm loop that gathers too long, and the second has its two checks back, at the documented wait. |
| `TestHeldCallsGoByTheSharesOfTheirSpaces` | It was overwritten by mistake, and is restored. |
| `bench overload` | It has four collectors, since one fell millions of results behind. |
| `backupsToABucket`, the question before a drop | They were weaker, and are restored. |
| `test_on_finish_hears_of_stored_and_lost_results` | It was weaker. A new test checks that `on_finish` is silent at the maximum age. |
| The tests that the fixes from 3560 on changed | Two second readers found most as strict or stricter. The next rows have the others, which are not mended unless they say so. |
| `TestPlainRequestsGoOnAtEveryNodeAfterAnEmptying` | **Weaker:** it repeats a slow emptying up to 20 times. |
| The simulation's calm budgets | **Weaker:** a setting may meet `conflict`, and a listing may take several pages. Only the test after faults needs that. |
| `TestANodeWhoseRepliesAreSlowGetsFewPings...` | **Its workload changed,** to pongs of 40 ms. Slow replies beside prompt pongs have no bound on pings. |
| `test_outages.py`, and the test of 3462 | They were weaker, and are strict again. That, and the tests of 2342 that now expect a held worker, had no second reader. |
| `TestAFullDiskIsRelievedByANewNode`, the simulation's operator | Slightly weaker: advice may come a second later, and the operator follows the longer way out of 3702. |
| `TestTheStackOfAWaitingTakeStaysWithin4KiB` | It has the same bound, but in a process of its own without Go's adaptive stacks. |
| `TestALimitedTokenGetsTheAdministratorsReply...` | It failed on the new branch's ID, which it now masks. It is as strict. |

## Leads without a case

- A shard that stood in for a bag's home may start an extra job in a later outage.
- A Go write whose own short deadline gives `outcome_unknown` is excused as the cluster's trouble.
- A worker with a misspelt read takes its jobs again, so six took over 95 s to reach another in four of eleven setups.
- An overloaded loop may log that its reads have no match, though they have.
- `recover` says "nothing to recover" while shards wait to be vouched for, and a waited save books an outage as saving.
- On a node of under 256 MiB, takes of 1 MB tuples stop for up to 3.5 s at each checkpoint.
- A restart file that meets an output's rotation is refused for good.
- After a move that was given up, `status` still said that a shard had one replica less.
- With all leaders on one node, one wrong clock refuses every backup.
- An old `backup --every` that begins just as the version rises is refused, and its drains wait.
- A call that uses `optparse` once saw an earlier call's arguments, and a negative NaN once lost its sign.
- Links of 0.7 s between all nodes served six writes in 14 s.
