# The cases of earlier bugs on 0.6

There are 537 behind `../shared/bugs/run fixed`. All have now been run, but not on one build: 364 at 2ea2cdf1, and the rest at a1641405. **The 364 were not run again.** None showed a loss or a wrong answer. One showed a hang, which is [fixed](../bugs/2920-new-processes-outlast-an-urgent-jobs-delay.md). [Some still have no verdict.](#no-verdict)

To run them, copy `../shared/bugs` and `../shared/cases`, and apply [the patch of their libraries](ids-and-versions-for-older-cases.patch) and [that of 18 cases](amended-older-cases.patch). Someone else has read each of those. Compile Python's library first, since the runner writes no bytecode, and that doubles the time of each import.

## The second run

It had three cores, of which the host took 4 to 48%, and each case wants four. Light cases ran nine at a time, and heavy ones three or four. A case that failed ran again beside one or two others. Every run is counted here.

| Cases | Number | Passed at once | Failed at first |
|---|--:|--:|--:|
| Those that had not been run | 173 | 153 | 20 |
| Those without a verdict | 9 | 4: those of 968, 96, 1029 and 12 | 5 |
| Sections A and B | 22 | 21, of which `guide_starts_one_slot_under_omp` is vacuous | That of 1808 lacked Python 3.14, and passed with it. |
| Sections C and D | 3 | 2 | That of 1831, which is open: a write waited 10.3 s. |

Section E has no scripts. Seven of the eight [tests of its fixes](../bugs/1851-dashboard-gives-wrong-figures.md) were run, and passed. The four cases that upgrade from a release before 0.5 upgraded from 0.5, and passed.

| Case | Runs | Verdict |
|---|---|---|
| `bad_urgent_jobs_stop_python_campaign` | It failed twice, once beside 0.5, which passed. With compiled bytecode it passed in 56 s, and with the fix in 37 s. | **A regression,** 2920 |
| The three of 88, that of 89, and `named_directed_take_waits_for_the_home` (1009) | Each failed once. | Known and open |
| `collector_waits_behind_blocked_handler`, `zombies_stop_container_worker` | Each failed once. With `ahead` the first passed, and the second did 590 of 1,000 jobs in time, and then all. | Outdated: a lone slot stores first. The first is `TestACollectorPassesAHandlerThatWaitsForAFinish`. |
| `half_full_node_never_catches_up`, `catch_up_refuses_writes` | Each filled its disks with the tuples that named takes keep. Both pass once they acknowledge their takes. | Outdated: an HTTP take needs an ID |
| `joblib_hangs_when_submit_raises` | It missed its 40 s three times, with 295 of 400 calls done in the one that showed it. So did 0.5 beside it. Then it passed. | The machine's load |
| `range_waits_cause_elections`, `claims_times_waiters` | A request waited 1.0 and 1.2 s against 1 s, and then 0.5 and 0.2 s. | The machine's load |
| `large_tops_stall_small_requests`, `one_note_slows_its_bag` | A request waited 2.8 s against 1 s, and 0.34 s against 0.15 s. Then they waited 0.8 and 0.06 s. On 0.5 the first waited 18.9 s, under load. | The machine's load |
| `reconnecting_holders_swamp_the_leader` | It failed at 228 jobs a second, and passed at 1,674. | The machine's load |
| `frozen_zone_stalls_new_clients` | The median read took 27 s, and then the longest 1 s. | The machine's load |
| `printing_thread_hangs_work`, `two_loops_crash_on_old_python` | Each missed its 200 s, and passed with compiled bytecode. The second ran on Python 3.11, and its bug needs 3.10. | The machine's load |

### No verdict

**These do not count as passed.** All are bounds on time, and need idle cores.

| Case | What was seen |
|---|---|
| `open_waiters_fill_memory` | Its takes had no ID. With IDs, memory stayed in bounds and every take was answered, but in 46 s against 10 s, with 22 unplanned elections. On 0.5 a third were answered in 120 s. |
| `many_claims_cause_endless_elections` | Twice its claims took longer to make than their leases lasted, and so they did on 0.5. There was no election. |
| `open_pattern_over_ids` | `cancel` removed 16,000 tuples a second against 20,000. A second run failed too. |
| `jobs_with_values_deadlock` | 250,447 of 300,000 puts were done at its limit of 300 s, and none in the last 14 s. That was the second run to end in a pause. |
| `read_fills_disk` | Its reads used none of the reserve. Cancelling 115 million tuples did not end in time. |
| `old_priorities_cause_elections` | It was still filling its spaces after 420 s. |

Two of those ran once more at 99b1ec92, with six cores each in place of three shared ones, and passed. `jobs_with_values_deadlock` ended all its jobs, and `open_pattern_over_ids` cancelled 43,563 tuples a second. Four have no verdict.

## The first run

The program was that of 2ea2cdf1, so it lacks continuous backups, rates, the fix of 2520 and the last fixes of token rotation. Python's library and the Go cases came from the checkout, which moved on twice. About 15 cases at a time shared three cores, of which the host took up to a third, and each wants four.

| Kind | Cases | Passed at once | Failed at first | Not run |
|---|--:|--:|--:|--:|
| Losses and wrong answers | 266 | 247, four of them vacuously | 18 | 1 |
| Ways in without the right | 15 | 15 | 0 | 0 |
| Crashes and hangs | 175 | 64 | 20 | 91 |
| Other promises | 63 | 0 | 0 | 63 |
| `cases/load` | 18 | 0 | 0 | 18 |

The three long cases and 13 of the 14 in Go are among those that passed.

### No verdict then

These missed a time limit on starved cores. **They do not count as passed.**

| Bug | Kind | Case | What was seen |
|--:|---|---|---|
| 916 | Wrong answer | `large_bag_passes_over_urgent_jobs` | Claims got the urgent jobs first. The half with `in` did not end. |
| 968 | Loss | `large_parquet_export_is_unreadable` | It was still writing its 21 GB. |
| 96 | Loss | `large_ledger_is_never_copied` | It had not reached its fault. |
| 97 | Loss | `revocation_loses_won_takes` | The tenth round of ten did not end. Its takes over HTTP have no ID, so that half is vacuous. `TestRevokingATokenLosesNoTuple` covers the bug. |
| 972 | Wrong answer | `wait_ends_while_a_load_opens_its_files` | `status` did not list the load within 100 s. In a run without that step, `wait` rightly exited with 3. |
| | Loss | `silent/cli_in_loses_tuple_on_hangup` | Its idle connection was closed before it counted. With a new connection, it did not end in 420 s. |
| 135 | Hang | `printing_thread_hangs_work` | It said that one of four children hung, with most jobs left. **Run this first,** since starvation is only the likely cause. |
| 1001 | Hang | `jobs_with_values_deadlock` | Two thirds of its puts were done after 300 s, and none in the last 24 s, beside a stalling disk. |
| 1029 | Hang | `parallel_puts_never_end` | 39 of 48 puts had ended. |
| 152 | Hang | `zombies_stop_container_worker` | It did 55 of 1,000 jobs in 60 s. Its slot is alone, so it will need `--ahead`. |
| 66 | Hang | `worker_loops_stall_on_a_dead_shard` | Its cluster did not form in 30 s. |
| 12, 134, 138, 1011 | Hang | `waiting_replica_pins_the_log`, `unlimited_stack_crashes_jobs`, `two_loops_crash_on_old_python`, `frozen_zone_stalls_new_clients` | They timed out. |

Seven ran again at b258bc19, on three calmer cores. Those of 916, 97, 972, 66 and 134 passed, and so did `cli_in_loses_tuple_on_hangup`. That of 135 again reached its 200 s, with 10,549 of 60,000 jobs left. Its count never stood still for 30 s, so it is slow and not hung, and still has no verdict.

### Missed a time limit, and passed beside fewer cases

Each failed once and passed once, unchanged: `rival_moves_move_tuples_many_times`, `blocked_wide_update_starves`, `polars_hangs_children`, `work_child_never_exits`, `work_child_hangs_beside_tls_thread`, `nan_result_stops_every_persistent_worker`, `dropping_parked_jobs_stops_healthy_workers` and `client_trapped_by_slow_node`.
In the second, an add was passed over while its match was stored 15 times. So on slow cores a wide update's turn is a matter of chance.

### Outdated by a rule

| Case | Rule | As strict |
|---|---|---|
| `other_pipe_ends_wait_for_paused_load`, `wait_ends_during_unnamed_pipe_load`, `abandon_ends_wait_for_a_running_load` | [A lone slot stores first](../workers/order-of-results.md) | The same with `--ahead`, which pass. The second first missed its limit once more. The third's failure may have been starvation alone. |
| `lone_worker_parks_the_campaign` | The same | With `--ahead` it twice missed its 220 s. A run that showed its progress and had a longer limit took 91 s, and parked nothing. |
| `other_cluster_ends_workers` | The same | With `--ahead`, Python's worker once ended with `Unauthorized`. A client that has never connected is meant to, and the case gave it 2 s. It now waits for the first results, and passes. |
| `background_process_parks_a_finished_job` | The worker asks | The same with `--background kill`, which passes, and `TestABackgroundProcessThatKeepsTheOutputOpen` |
| `late_worker_of_a_finished_target_fails` | A narrow pattern needs `--allow-empty` | `TestWait/part`. The case passes with the flag. |
| `balancer_delivers_takes_after_hang_up` and `other_tokens_evict_a_put_back`, which missed time limits too | [An HTTP take needs an ID](../requests/http-takes.md) | `TestHTTPRequestsOfANodeThatHasGoneLoseNothing`, `TestARepeatRecoversATupleBehindASilentBalancer`, `TestHangUpsThatRaceWithOutsLoseNoTuple` |
| `planned_stop_loses_http_takes`, `kill_loses_tuples_written_later`, `balancer_feeds_dead_callers` and `hang_up_after_extra_bytes_loses_tuple`, which pass vacuously | The same | The same |
| `follow_above_1000_starts_no_worker`, `follow_as_a_slurm_job_starts_no_worker` | `shardline follow` replaces `follow.sh` | `TestSlurm/follow-grows-and-shrinks`. It submits no array and reads no file beside itself, which were the two causes. |

`wide_rdp_waits_for_its_home` fails at its `inp`, before it reaches the `rdp`. That is the open bug 1009, **which every take over HTTP now meets,** because each has an ID.

### Faults of the cases

All three pass with the patch.

| Case | Fault |
|---|---|
| `work_ends_wrongly` | It waited for a finished job to come back, as has long been known. |
| `stopped_script_stores_result` | A thread ended while it read `/proc`. |
| `two_bad_bits_stop_every_shard` | A compaction removed a table while it searched them. |
