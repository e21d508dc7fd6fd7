# The checks of release 0.6

All ran on three cores of a busy machine, whose host took 14 to 24% of the processors. None is a timing.

## The documented programs of 0.5

The tests of 2ac66ff3 ran that commit's README, tutorial, guides, reference and Python examples against a1641405. They are 46 pages and programs. Blocks that those tests do not run, as for Slurm and Kubernetes, were not run here either, and the docking recipe used its stand-ins.

| Library | Commands | Nodes | Outcome |
|---|---|---|---|
| 0.6 | 0.6 | 0.6 | 40 passed. Five pages differ only by a new note, of `load`'s header or of a cap's discard. The HTTP reference's `inp` without an `id` is refused. |
| 0.5 | 0.5 | 0.6 | 44 passed. That `inp` is refused, and so is the old `backup`. |
| 0.5 | 0.6 | 0.6 | The 26 programs passed. The pages' commands were left out. |
| 0.6 | 0.6 | 0.5 | **22 failed,** at the end of a campaign or at the start of a worker with `after`. |

The two refusals have their steps in the changelog, and both prevent a loss. No command, flag, or public name or parameter of the libraries has gone. One metric has, and has its step. The five programs in `examples/go` have not changed, and ran with both libraries.

The changelog had said that the new libraries need "a cluster of 0.5 or later", which the last row refutes. It and the guide now say to upgrade all nodes first. A worker with `after` then said only "unknown operation 35", which is bug 2890. Now `work`, Go and Python's `jobs` all say that the node is too old.

## An upgrade by the guide

Four nodes of 0.5 with credentials had 1,200,000 jobs. Connected throughout were 0.5's Python `work`, batches, `jobs`, futures and plain takes, its `shardline work` with one slot and with four, and its following drain. After a backup, each node got SIGTERM and the new program, and was ready 5 s later. The same workers and a drain of 0.6 then joined or took over.

No client failed or exited early, and the cluster version was 6 within 10 s of the last node. The drained files had each job's result exactly once, and a sum that the workers kept was exact. About 90,000 jobs ran before the last node was done, and 945,000 of the rest went to one worker of 0.5 with large batches. Both programs restored the earlier backup, though no cluster was started from it.

A first run was not audited. Its last worker had a mistake in the test's own function, and the run was cut off at its time limit.

## Stored data

The folders and backups of 0.1 to 0.5 open whole. `testdata/release/0.6` was written by the code of 85f56bef, and `messages-0.6.json` was saved just after it. The backup has two instants, of which the second builds on the first, and the test restores both. [Its README](../../testdata/release/README.md) lists what the samples have and lack. The new checks were not tried against planted damage.

A rehearsal of that folder failed its check of a revoked token, since 0.6's record also has the token's former hashes. The sample now names those, and the comparison is still exact.

The sample showed that the manual was wrong in one place: values that a save keeps appear with that save, and not with the finish.

## Installing

| Check | Outcome |
|---|---|
| `go run ./cmd/shardline demo`, in a fresh clone of b1ab2ffb, as a user without root and with empty caches | Passed. The campaign took 26 s, after nearly 5 minutes of compiling. |
| `make test-quick`, likewise | Passed in 17 minutes, beside other tests. Most of that was compiling, since it builds the program in three ways. `make test` was not run. |
| A wheel of 7cc8a9ab for linux/amd64, and `pip install` from a `git+file` URL | Each ran the README's campaign, 2,000 Python jobs that save, and futures, with the right answers. The other platforms' wheels were not built. |

## A real GPU

**None could be had, so the manual still calls GPUs untried.** Seven requests over two hours each found no machine.

The trial ran only with NumPy in place of PyTorch. A script under `work --gpus 0` and a function under `gpus=[0]` each computed a chain of matrix products, got notice at step 7, were killed at step 24, resumed both times, and gave the exact answer. That says nothing of a device's memory or errors.
