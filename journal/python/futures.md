# Futures, and an active-learning screen

## The problem

Futures and joblib took 48 lines of glue against Ray's 3, ran 367 calls a second, and lost their results when the program died.

## The design

The servers know nothing of it. A call is a job in one bag of the space, and its outcome is that job's result, in a bag of its executor. A worker is `space.work` with one fixed function,
so it has that loop's supervision, batching and tries. A call that is parked becomes an outcome under a request ID, so that happens once.

- **Functions travel with each call.** A table of functions in the space would need its own clean-up. Copying reuses the pickler of `space.work`. A function whose variables are all immutable is pickled once. A worker rebuilds it for each call. I first kept the last one, which gave wrong answers: a bound method saw what its earlier calls had changed.
- **An unnamed executor takes its outcomes, and a named one watches them,** so they stay for the next process. It records each batch of calls before it sends it under a request ID. A restarted program sends the recorded batches again, and so needs no consistent view of waiting, claimed and finished calls.
- **With a name, `cancel` claims the call** and finishes it with a cancelled outcome, so it cannot race with a worker.
- I turned down plain cloudpickle for functions, which cannot take a space along and would store the token if it did. I also turned down a bag of calls for each executor, since workers would need an open pattern, which asks every shard.

## Speed

Ray 2.61 and one node took turns on three cores of a busy machine, with three workers. The benchmarks are in `clients/python/bench`. They now start Ray only where loopback is the one interface, since its source shows that it asks cloud metadata addresses even with its usage reports off.

| | Shardline | Ray |
|---|--:|--:|
| Futures a second from one client | 20,700 (19,100–22,300 in two runs) | 1,690 (1,682–1,696 in two) |
| Median round trip, ms | **4.7** (4.6–4.9) | 2.1 (2.1–2.2) |

Before each call got a fresh function, five runs gave 14,900 to 27,700 a second, and round trips of 2.9, 3.3, 3.8, 8.3 and 17.4 ms.

The round trip misses its target of being no longer than Ray's. It has three synced writes in a row (the call, the finish and the outcome's delivery), and one took 0.7 ms. Ray stores nothing.
I first blamed the loop's 10 ms wait for other finishes, but timing each half showed no such wait. The two slow runs were probably the shared disk, which I did not prove.
Putting outcomes on their calls' shard would save one write.

## The screen

[The example](../../examples/python/active_learning.py) has 16 lines, against 45 with release 0.3. Its test kills a node and two workers, one of them just after a put, and compares all poses and the best 10,000 with those of one process.
Its poses are a few kilobytes each.

With 40,000 molecules on the same three cores it took **45.9 s against Ray's 37.4 s,** in one run each and with identical poses. So it misses the target of being no slower. Both times leave out the cluster's start, which takes Ray 3 s.
Each of its six calls of `work` takes 0.6 s to start and stop its children, and each child copies the model where Ray maps it. Workers that outlive a round would save the first.
The last, partial batch of a round also waited its full second, so the example sets `batch_wait=0`.

## Where futures meet other features

| Feature | What happens | Test in `test_futures.py` |
|---|---|---|
| An emptied space | Unfinished futures raise `BrokenExecutor`. | `test_emptying_the_space_breaks_an_executor` |
| A quota, a full disk, a restricted token | The refusal is raised in the call's future. | `test_a_refused_call_raises_in_its_future`, for a quota |
| A crash in a full space | Its future raises. With a name, the call stays parked until its outcome fits. | `test_a_crash_at_the_quota_fails_only_its_future` |
| A pause | Calls wait. `cancel` works without a name, and otherwise returns false. | `test_a_pause_does_not_hold_up_cancel` |
| Large values | They carry parts over 32 KiB, and are deleted after use. | `test_large_arguments_and_results_are_values_that_are_stored_once` |
| A node's or a worker's death | Each call has one outcome. | `test_futures_are_exact_while_a_node_and_a_worker_are_killed` |
| Wide bags, priorities, a backup | Calls and outcomes are ordinary tuples, matched by their numbers and not by their order. | `test_calls_may_be_spread_and_reordered`, but for the backup |
| `cancel`, or a move to another space, of the calls' tuples | Their futures never end. Use the future's or the executor's own methods. | None |

## What is left

- A killed program without a name leaves its outcomes and values until the space is emptied.
- `Future.running` is always false.
- Calls have no priority, though `eval` has.
