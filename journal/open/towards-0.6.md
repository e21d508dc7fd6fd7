# The work towards 0.6

This began at 2ac66ff3, which is release 0.5, and tells what each part of the work left undone. [The state of every bug](README.md#release-06) has the final checks and targets, which replace the earlier figures here. The changelog has each promise that changed, with its upgrade step.

## One rule for each family of bugs

| Rule | Bugs | Design |
|---|---|---|
| What a function can reach is equal or refused | 1520, 1524, 1580, 1584, 1588, 1589, 1648, 1649, 1685, 1700, 1807, 1808, 2000; 531 is narrowed | [import-and-compare](../python/import-and-compare.md). Since 2320, [nothing runs twice](../python/nothing-runs-twice.md). |
| Only a lone slot stores first | 926, 1452, 1820, 1850 | [order-of-results](../workers/order-of-results.md) |
| A stage's beginning is a lasting mark | 457, 1192, 1564, 1595, 1596, 1811 | [marks-of-stages](../jobs/marks-of-stages.md) |
| Only a sound process blames a job | 1802, 1803, 1805 | [sound-processes](../workers/sound-processes.md) |
| A run that has lost its claim is stopped | 1822, 1853 | [stopping-lost-runs](../workers/stopping-lost-runs.md) |
| Settings compare and set a version | 1572, 1594, 1801, 2120 | [versions-of-settings](../requests/versions-of-settings.md) |
| Ask where it is ambiguous | 928, 941, 1161, 1191, 1631, 1800, 1806, 1809, 1810; 93 is narrowed | [members](../jobs/members-are-never-taken.md), [HTTP takes](../requests/http-takes.md), [restored disks](../cluster/asking-about-a-restored-disk.md), [loads](../files/overlapping-loads.md) |
| Children share their machine | 1813, 1821, 1823 | [sharing-a-machine](../workers/sharing-a-machine.md) |
| Moves run on all shards at once | 1832 | [steps-of-moves](../requests/steps-of-moves.md) |
| The node makes the one estimate of the time left | 1851, 1852, 1854 to 1856 | [time-left](../operations/time-left.md) |

1804, 1812, 1824, 1833, 2150 and 2210 were fixed one by one. [1830](../storage/a-full-server.md) is fixed where replicas can move, and the rest of it is 2470. 1840 went with [the sorted runs](../storage/sorted-runs.md). 1831, a stall, is open.

## What the testers found

Testers who wrote none of the code then tried each rule on real processes.

| Bug | Kind | State |
|--:|---|---|
| 2320 | Loss | Fixed. [A child runs none of the program's statements.](../python/nothing-runs-twice.md) |
| 2363 | Loss | Fixed. An HTTP `cancel` needs an ID. |
| 2362 | Wrong answer | Fixed. A load remembers every row. |
| 2342, 2343, 2344 | Hang, Hang, Other | Open. The first two come from rules of this release: links of `after` cannot be removed, and a retry waits for another worker. |
| 2300, 2321, 2340, 2361 | Loss | Fixed. The test of 2361 was not seen to fail without its fix. |
| 2322 to 2324, 2360 | Wrong answer | Fixed. The first fix of 2360 refused a grown file, and was narrowed. |
| 2260, 2280, 2341 | Other, Other, Hang | Fixed |

Of 79 Python programs that were written without sight of the design, 12 were silently wrong before those fixes. Then 42 were refused by name, and 19 of those worked in 0.5. They have not been run since the fix of 2320.

Two leads come from reading, and have no case. With a parked job upstream and an empty later stage, the libraries say "parked" and HTTP can say `no_jobs`. An HTTP `move` looks up its target at each step, so it goes on into one that was emptied meanwhile.

| Check | Outcome |
|---|---|
| [Records of requests under faults](../checks/record-of-the-rules.md) | No loss or wrong answer. The second checker passed three runs. **The default fault check broke its bound of 5 s** after 441 s, and so did the first of two runs of the short form. |
| The cases of sections A and B | All 22 pass, one of them vacuously. |
| The cases of earlier bugs | **At most a third of some 540 were run,** by those whose changes they bear on. Those that failed are outdated by a rule, and listed below. |
| Changed tests | [The simulation's](../checks/checks-of-changed-simulations.md), the fault check's, Go's and Python's were each read by someone else. The testers' own mends of Go's, Python's and the simulation's tests were not. |
| [The whole bill](../speed/whole-bill.md), beside 0.5 | A million slots counted every job once in the four audits that finished. **Their end may have become longer:** 49 s and over 64 s, against 38 and 43 s, with no known cause. The simulations gave no figure, and no run of the bundles ended. |
| Planted bugs | Those that were planted anew were mostly only checked to apply. |

Some tests are weaker than before. Those of one slot without `ahead` no longer cover working ahead, `test_copies_agree.py` does not pin which ways refuse, and the race of a requeue with a wait no longer runs on real nodes.

## What was built on those rules

| Work | What is missing |
|---|---|
| The splits of the [gateway](../project/rooms-of-the-gateway.md), [leader](../project/rooms-of-the-leader.md) and [machine](../project/rooms-of-the-machine.md) | The machine's kernel has 5,227 lines and 234 methods, and the leader's `match` 159 methods. Most comments in shorthand remain. 6fa265a4 only moves files, and does not build. |
| [Saved progress](../jobs/where-saves-live.md), [its pace](../workers/pace-of-saves.md) and [restart files](../workers/restart-files.md) | [A tester](../checks/breaking-saves.md) found 13 bugs, of which 2460 and 2461 stay. One worker once did not exit within 30 s of its stop, for no known cause. |
| [Second copies](../jobs/second-copies.md) | A vanished machine delays the end by 16 to 19 s, and not by one lease, unless its jobs save often. The results that once came 25 s late are untraced. |
| [The reported bill](../operations/showing-the-bill.md) | It is not always within one point. |
| [One policy](../requests/one-policy.md) | It saved no lines. Moves that run at once can each use the same room of a quota. |
| [Budgets of round trips](../requests/budgets-of-round-trips.md) and [fewer hand-overs](../cluster/hand-overs.md) | Caps and moves without a cursor take 16 and 17 trips. [Admitting once lost.](../requests/admitting-once.md) One call for each node, and the oldest request first, are untried. The bound on pending updates seems to rely on the window's size. |
| [A full server](../storage/a-full-server.md) | A full minority does not lag, which is 2470. |
| [Five voters](../cluster/five-voters.md) | The default stays at three, since five cost 26% more processor time and saturated at a million slots. |
| [Buckets](../files/buckets.md) | Backups and exports to CSV reach 67% of the local rate. No real cloud was tried. |

[The whole bill](../speed/whole-bill.md#on-32-cores) has the state of each target. [Someone else read](../checks/second-reading-of-0.6.md) the changed tests, and [checked a record of requests](../checks/record-of-saves-and-copies.md). While these were built, the fault check often broke its bound of 5 s on starved cores, mostly with a `wait`, and so did the commit before the splits. Each design's file has its runs. **The default fault check broke it on eight idle cores too,** after 98 s, in the new fault `vary-replicas`.

## Speed, operators and chemists

[Where the time goes](../speed/where-the-time-goes.md) has the main job at full size, and what breaks first. The host took up to 60% of the processors during most of this work, so many figures are single, noisy runs.

| Work | What is missing |
|---|---|
| [Rounds](../speed/rounds.md) and renewed stocks | [Every mark of speed that was timed is missed.](../speed/targets-of-speed.md) The beat that was deleted once saved 45% for many workers of one slot. Rounds have no model and no planted bug. An unannounced death now loses 0.35 s more a slot. |
| [A fleet's two ends](../speed/two-ends.md) | Handshakes are no cheaper. With a server killed, collectors lag up to 12 s. Early parts for results showed no gain, and are a patch. Waits that share a verdict have no model. |
| The home shard | **A bag of under a million jobs stays on one shard, with all its saves, and a larger one leaves its first million there.** That is what breaks first. [Dealing the jobs out](../wide/dealing-jobs.patch) is not applied, since scans, counts, moves and cancels could miss or double a job on its way. |
| [Cheaper saves](../jobs/storing-saves-once.md) and [leaving early](../workers/leaving-early.md) | A small save costs 180 µs. A wave of 12 GB resumed 60% of its jobs. A worker that leaves early exits with 3, and Python's raises `Unfinished`. |
| [Sorted runs](../storage/sorted-runs.md) | Wide bags miss all three marks, small requests' p99 rose beside searches, and 100 million tuples gave no figure. Moves take no list of values, and were not timed again. |
| [The bound of 5 s](../requests/oldest-first.md) | **No unchanged long fault check has passed.** Serving the oldest request first lost. One call for each node and a table of costs are untried. HTTP reads still lose their progress between tries, and a move without a cursor takes 17 round trips. Overload keeps 26 to 73% in two forms. |
| [Slurm, Kubernetes and `follow`](../operations/unattended.md), and [rotating tokens](../operations/rotating-tokens.md) | After a whole stop, three servers still wait for a fourth (88). Rotation has no model, and is not in the simulation. |
| [Continuous backup](../files/continuous-backup.md) | A restore does not run on all nodes at once. Its cost to a campaign is not shown. Its model came after the code, and it is not in the simulation. A backup has waited 89 s to begin while spaces kept changing. |
| [Tags](../jobs/tags.md), ["later" and rates](../jobs/rates.md), SD files and [a cap's warning](../requests/best-n.md#the-best-discarded-value) | On starved cores, 32 slots with single jobs reach only 49 to 68% of a rate of 1,000 a second. |

`TestShortForm` broke its bound three times with a first `top` of a deep bag. [That has been mended.](../storage/sorted-runs.md#a-first-search-that-waited-for-a-whole-build)

Testers who wrote none of it tried [the speed work](../checks/breaking-the-speed-work.md) and [backups and rates](../checks/breaking-backups-and-rates.md), and another [checked a record of requests](../checks/record-of-the-speed-work.md).

Others read the changed tests [a third time](../checks/third-reading-of-0.6.md) and [a fourth](../checks/fourth-reading-of-0.6.md). The promise on resuming is weaker since 2520.

## Not begun

- Waiters on wide bags (1831).
- Followers that apply lazily, more loops for a node, connections that separate programs share, and a faster `load`.
- Removing the second copy of the rules for failures in Python's `jobs`. The futures still import the blocking client, which imports them in two methods.
- A `top` of over 4 MiB, though `export --top` and `table(top=)` have no such limit. A cap that deletes its dropped tuples' values, and a matrix as a column.

## Limits of the fixes

- A lone persistent child fell from 8,400 to 1,100 empty jobs a second, and a lone script runs once a second, unless `ahead` is given.
- Python's `jobs` keeps its own rules for failures, and is not stopped when it loses a claim. A simpler rule either parked healthy jobs or never parked bad ones.
- A vanished machine counts as a lone slot's company until its node notices.
- Any tuple that is not parked counts as an open job for the refusal of a wait, results and parameters included. A load's notes did too, which once failed `test_the_rows_of_a_killed_program_are_not_taken_for_all`; now only its marker does.
- Until three slow jobs have finished, `status` and a freshly opened dashboard call a first slow wave overdue (1852).
- No cap can be set during the upgrade. The libraries of 0.5 name no version, cannot cancel members, and their opposite moves can chase each other.
- A move without a cursor still takes the old path, one batch of an open take.
- The witness for macOS has run only on Linux, and nothing has run on a GPU.
- Two programs that each wait on one call at a time, on one futures worker, took 31 s against 20 s before. That is one run on a busy machine.

## Older cases that the rules outdate

| Case | Rule | Replacement |
|---|---|---|
| Those that take, cancel, empty or drop over HTTP without an ID, or set without a version | HTTP takes and settings | The same cases, with [this patch](ids-and-versions-for-older-cases.patch) to their libraries |
| Those of 16, 21, 98 and 102, and others that send a raw take without an ID, and now pass vacuously | HTTP takes | `TestHTTPRequestsOfANodeThatHasGoneLoseNothing`, `TestARepeatRecoversATupleBehindASilentBalancer`, `TestHangUpsThatRaceWithOutsLoseNoTuple` |
| `background_process_parks_a_finished_job` | The worker asks | `TestABackgroundProcessThatKeepsTheOutputOpen` |
| `late_worker_of_a_finished_target_fails` | A narrow pattern needs `--allow-empty` | `TestWait/part` |
| `wait_ends_during_unnamed_pipe_load` | A lone slot stores first | The same with `--ahead` |
| `held_stalls_a_half_upgraded_cluster`, and others that roll from before 0.5 | Upgrades start from 0.5 | `requireEachNodeListsClaims` |
| `guide_starts_one_slot_under_omp`, which now passes vacuously | `--jobs auto` | `TestProgramsShareTheCores/auto` |

## Checks that failed while the rules were built

All ran on a machine with about two runnable threads for each core.

| Check | Outcome |
|---|---|
| `TestShortForm` | It broke `live` in two of three runs beside busy loops, both before and after the new moves, and in none of five on eight cores without them. [The runs](../requests/steps-of-moves.md#the-short-form) point to admission and changes of members. |
| `TestARollingUpgrade`'s one failure at 3954cb38 | No cause was found. 34 upgrades from 0.5 passed. The upgrade that failed, from 0.3 or 0.4, no longer exists. |
| `TestLoneSlotsOfBothReleasesFindTheirResultsDuringAnUpgrade` | A worker of 0.5 once panicked, which is bug 2280. |
| The second checker's `ferry` | It hung once, and then broke `live` twice, for 11 s. Its new helper finished jobs through a client that was pinned to a killed node. |
| `test_reconnecting_loses_and_repeats_nothing` | It once took over 45 s, which was bug 2260. |

Some new tests were never seen to fail without their fixes: those of 1191, 1594, 1804, the time left, frames, and Python's of blame.
