# Trying to break saves, notices and second copies

Someone who had written none of this read the manual, then the code, and ran about 65 scenarios on real nodes. The shards kept states well beside the older features. Nearly all the bugs were at the edges: what the worker takes for a whole state, and what counts as advancing.

## What was found

| Bug | How it showed | Fix |
|--:|---|---|
| 2450 | A Python script printed ten results with a save after each, and was stopped after five. Five were stored, and the campaign succeeded. | [Below](#results-in-a-buffer) |
| 2451 | A restart file was a hard or symbolic link that had been renamed into place. A killed write under its other name was saved. | A rename vouches only for the content that it brought. |
| 2452 | A script left at SIGTERM. The first part of its program's write was saved, and so was a write in which that program crashed. | [Below](#torn-states) |
| 2453 | A write in place failed, the program went on, and the stump was saved. | A version that is seen on a full disk is doubted. |
| 2454 | A folder came back with one file of step 9 and one of step 19. Each file was checked only during its own copy. | Go and Python look at the whole folder again at the end. |
| 2455 | A folder whose name is no UTF-8 could not be saved. Nor could `run/state`, once the program had made `run` again. | The folder is walked without `io/fs`, and the watch follows the path. |
| 2456 | A job that saved and then killed its worker was never parked. A state that killed its job was not dropped if the job saved it again at its start. | [Below](#a-job-that-saves-and-kills-its-worker) |
| 2457 | After `recover`, eight jobs whose states had lost pieces ran nowhere, and their worker took itself for broken. Python never checked a large state's hash, since it read a key that had been renamed. | A state that is still the job's last, and has no bytes, is logged and left out. Over HTTP, `saved` fails with `no_value`. |
| 2458 | A broken idle worker's copies saved and then failed, which stopped the healthy run each time. A job of 6 s had 73 copies in 90 s, and did not end. | The wait between copies outlasts a hand-back. The job then took 19 s. |
| 2459 | SIGUSR1 was lost during a worker's start. A worker with notice waited without end for a state on a frozen shard. | The signal is caught 2 ms after the start and not 16, by `GODEBUG=inittrace=1`. Notice ends a fetch. |

[2460](../open/2460-results-in-a-buffer.md) and [2461](../open/2461-torn-write-in-place.md) are open, and [2462](../bugs/2462-undone-take-drops-a-save.md) was fixed later. A SIGUSR1 in the first 2 ms can still be lost, since Go's runtime takes the signal before any of our code runs.

The worker that once did not exit was not seen again. Either half of 2459 would explain it, but neither is shown to be its cause.

## Results in a buffer

| Option | Verdict |
|---|---|
| A terminal as the output | It flushes only the last program of a pipeline, and makes others print colours. |
| `PYTHONUNBUFFERED` for every job | `print` then writes a line and its end apart, so the lines of two processes can merge. That would give wrong results to programs that never save. |
| **That variable with `--state-file`, and `shardline save` refuses a parent that is a buffering Python** | Chosen. It touches only jobs that save, and shows in the first trial. It does nothing for other languages and filters. |

## Torn states

A script without a trap dies of SIGTERM at once, and that counted as an orderly end for whatever its program then wrote. `simulate | tee log` is enough to go wrong, since `tee` dies too and the writer gets SIGPIPE.

Refusing all such writes would have been simplest, but that script is the usual job. So the worker adopts orphans while it stops a session, and counts the write only if each of them has also ended in order. It no longer looks at the file before they have. An orphan of another slot that ends in those seconds stays a zombie until the worker exits.

## A job that saves and kills its worker

My first guess was that this needs a program which saves again what it has loaded. It does not. Resumed runs died without saving, the state was dropped, and the run from the start saved its first step, which took all the deaths back. So a state is now dropped only once.

Saving the same bytes is also no longer an advance. That has a price: a job whose state is a constant path to files elsewhere is charged for preemptions like one that never saves. With default settings, the killer was parked after 25 deaths. One whose every run saves new bytes, such as a time, still never is.

`TestAJobThatAdvancesIsNeverParkedForPreemptions` saved the same empty state twice, and now saves two different ones.

## What held

Each ran with a small and a large state where that matters.

| Beside | Tried |
|---|---|
| A job's life | Equal tuples, priorities, moves with the old space dropped, groups, a wide bag that narrows, parking, both requeues, `cancel`, a take, an update, a drain and `space empty`. No state went to another job, and no bytes were left. A bag of jobs refuses a cap. |
| Second copies | Both runs finishing at once in a group with `--record`, the values of each winner, a take-back, `space empty`, a copy's failures with one try, the holder's last try and its time limit, notice for a holder that waits for its save, and both runs stopped or killed. A frozen holder with `--max-age` was outrun. |
| Clients | Python's `work` working ahead with crashing children, a late thread, `jobs` at SIGTERM, asyncio, and folders passed between Python and scripts. HTTP with late serials and bodies that were cut off. The commands of 0.5 moved, parked, requeued and finished jobs with saves. |
| Room and faults | A quota, a full `TMPDIR` at a save and at a resumption, a state of 300 MB, a backup of moved, parked and held states, a piece's node down for 45 s, and a stop while all nodes were frozen. |
| Odd states | Empty files, pipes, devices, loops of links, read-only folders, and names with line ends. |

A space that is over its quota starts no job, even if only finishing them would free their states. The worker says so, and now the manual does too.

Futures, batches and stages with `--after` were not tried with saves or copies.

## Under faults

Seven workers at a time served one bag on three nodes. They were scripts with `save --wait`, scripts with a renamed restart file, Python's `work` and `jobs`, and in the last run Go's `Work`. Each was ended at random by SIGTERM, SIGKILL or SIGUSR1, or frozen first. A node was killed or frozen about every nine seconds. Jobs recorded each confirmed save and each start, with states of 40 bytes and 640 KB.

| Run | Jobs | Workers ended | Faults of nodes | Resumptions | Confirmed saves |
|---|--:|--:|--:|--:|--:|
| After the fixes of restart files | 60 | 155 | 8 | 169 | 338 |
| After all fixes, with idle slots | 30 | 253 | 13 | 110 | 195 |
| The same, with workers that live longer | 40 | 93 | 11 | 38 | 244 |

Few copies ran to a finish: the commands logged four runs that had lost to another.

No state was torn, another job's, or older than a confirmed one. Each job had one result, no state outlived its job, and each worker exited within 30 s of its signal.
