# 1192. A library's `wait` succeeds on a misspelt name

The tester of clients found that the libraries' and HTTP's `wait` return at once for a misspelt name, or for a float in place of an int, while jobs are waiting.

## The part that is fixed

They fail with `JobsLeft` if they find jobs with the other kind of number (`TestAWaitThatMissesItsJobsFails`, `test_a_wait_that_misses_its_jobs_fails`). The search gets 2 s, or half of the time that is left, and only a job that it finds fails the wait. So a dead shard of another bag delays a wait by up to 2 s, and a slow one can hide such a job. The command and the loops search without that bound, as in 0.4.

## A failed attempt

Every client got the command's check that each stage has had a job. The tester of that fix showed that it failed waits which 0.4 ended rightly, so it was undone.

| Ordinary use | Outcome |
|---|---|
| An empty batch, or a stage after a filter that passes nothing | `NoJobs` after 30 s |
| Jobs taken with `in`, once takes in another space had pushed out their tally | The same |
| Matches that an `update` ended | The same |
| Over 1,024 finished bags on a shard | `PastUnknown`, in 500 of 500 waits |
| Four numbers in the pattern, and an unrelated shard down | 22 of 22 waits hung in the search, which had no bound |

## Why no check can tell

A wait for `("jbo", ?int)` beside waiting `("job", 1)` is a mistake in one program. In another, `jbo` is a batch that turned out empty, and `job` is other work. Writing an empty batch stores nothing, so both programs leave the same state and send the same request. Any rule that fails the first fails the second. A better memory of the past would mend the table's middle rows, but not its first. Only the caller could say that it expects a job.

## The fix

The caller now says whether it expects a job. A pattern that has never had one fails a wait while its space has open jobs, unless the caller allows an empty stage. See [the design](../jobs/marks-of-stages.md).

The tests are `TestAMisspeltWaitFailsBesideOtherJobs` in `test` and `httpapi`, and `test_a_misspelt_wait_fails_beside_other_jobs`.
