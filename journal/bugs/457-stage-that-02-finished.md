# 457. A late worker of a stage that 0.2 finished fails

This is what [400](400-upgrade-denies-a-finished-stage.md) left. It needs a pattern with a value or a range after its first field, such as `("job", "dock", ?int)`, whose jobs were all finished before cluster version 3.
A worker that starts afterwards with `--until-done` waits 30 s, and fails. That of 0.2 exited with 0. No job is lost or repeated.

Of finished jobs, release 0.2 keeps only a count for each bag, and a bag is named by its types and first field. So take two pasts: it has finished three jobs of `"dock"`, or three of `"DOCK"`.
Once its log is cut, both leave the same state. The worker for `"dock"` should succeed after the first, and fail after the second, which is bug 253. No rule can do both.

| Option | Why not |
|---|---|
| Count a bag's earlier finishes for every pattern | Each misspelt worker of that bag would succeed at once while its jobs wait, for as long as the space lives. A false success is worse than an error that says why. |
| Do so only while the bag is empty | Stages share the bag, so the worker would still fail while a later stage runs. A misspelt worker that starts before its load would succeed. |
| Read the values from the log of 0.2 | It has only the latest finishes, and each replica has cut it at another place. |

These were argued, and not built. The changelog has the upgrade step: start no more workers for such a stage, or accept that error from them.

## An attempt to refute this

A tester who had not written the argument played both pasts with release 0.2, each followed by three jobs of a stage `"next"`, and compared the backups.
They are not quite the same: the record of the worker's last claim still held one job, with its `"dock"` or `"DOCK"`. But the word `"next"` was in neither, though its jobs had finished too.
So such records could prove a stage only by luck, and only until they are forgotten. The argument holds for `"next"`.

| Other source | Why it is no fix |
|---|---|
| The plans of loads | They hold types and hashes of whole rows, and jobs from `out` or `finish` have none. |
| Results | They need not repeat the job's values, and may have been drained. |
| Succeeding when the bag has had jobs, as `wait` does | That is the first option above. |

`shardline wait` did exit with 0 for the stage after both restores, so a script that only needs to know that nothing is left can use it.

## What was built around it

The bug itself is given up, on the proof above. [938](938-late-worker-of-a-finished-target.md) keeps more values. "Cannot tell" has the exit code 6, and `PastUnknown` in the libraries, so a script can accept it and still catch a pattern that surely had no job (`cli.TestWait`). `wait` gives that answer at once.

A worker still waits its 30 s. "Cannot tell" is also the answer for a new stage with a range or two values in a used bag, and for any new value once one of the bag's jobs was cancelled. A worker that was started just before such a stage's load would exit, and leave its jobs undone.

The case once ran to its time limit, because it waited for cluster version 4, which an upgraded node now passes.

## The fix

A late worker passes `--allow-empty`, and succeeds at once. Without that it still exits with 6, which is now the rule: what the cluster cannot tell is refused, and the error names the flag. The proof above holds, so nothing else could answer. See [the design](../jobs/marks-of-stages.md).

The tests are `cli.TestWait/part`, and the release samples in `tools/backup`.
