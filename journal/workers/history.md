# A job's history

## The problem

Once a job had finished, its host, length, failed tries and error output were only on its worker's terminal, with nothing to name the job.

## The design

A record is a tuple of eleven fields and then the job's own (`client/history`). So a job's pattern with a fixed head finds its records, `top` finds the slowest, and no server knows of the feature.
The loop makes them (`loop/record.go`), and a handler only adds what its process used.

| Choice | Instead of | Why |
|---|---|---|
| The job's fields | Its text or hash | Patterns and ranges work on them. It costs a second copy of a large job. |
| The job's space | A space for history | Only there can a record be stored with its finish, and tokens, quotas and `space empty` then need no rule. |
| A failed try's record is a plain `out`, after the ending | Results on a `fail` | That needs a new log format. The price is that such a record can be missing, and can come just after `wait` has returned. |
| No queue of jobs in a child that records | Times that the child reports | Output and memory belong to one job, in any language. Empty Python jobs fall from 39,000 to 4,000 a second on three cores, which is 0.4 ms of processor time each. |

A persistent child's peak is reset before each job through `/proc/PID/clear_refs`. Its error output is read to the pipe's end when its answer comes, since the reader may lag behind the socket.

## Where it meets other features

| Feature | What happens | Test |
|---|---|---|
| Wide and keyed bags | Records are results, and their bag widens as any does. | `TestEachFinishedJobHasOneRecord` |
| Priorities and delays | The record comes before any schedule of the results. | `eachTryIsRecorded` |
| The largest job and finish | Long fields are cut, and the record is written apart. | `TestARecordFailsNoJobOrFinishOfTheLargestSize` |
| An emptied space | A late record is not written to the new space. | `TestABatchBesideSteering` |
| A restricted token | It sees only its spaces' records. | `test_a_limited_token_sees_only_its_own_spaces_history` |
| A node dies | Each finished job has one record. | `test_batches_and_their_records_count_once_while_a_node_dies` |
| A full disk | A finish waits with its record. Other records are dropped. | None of its own |
| Moves, `cancel`, a backup | Records are ordinary tuples, and stay where the job ran. | None of its own |
