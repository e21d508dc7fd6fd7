# Many jobs in one call

## The problem

Inference wants a thousand jobs at once. With `claim_many` a program had no supervision, time limit or `until_done`, and one crash parked all 1,000. Asking for 1,000 gave a median of 510 with
jobs of 2 KB, 156 in a keyed space, and 10 behind an earlier stage.

## The design

It is all in the loop (`client/loop/batch.go`, `batch_pool.go`), so Go, persistent children and Python share it, and the servers have nothing new.

- **Each job keeps its own claim, results and ending.** A full batch of a wide bag comes from several shards, which cannot finish together. That is why `out_columns` has one row for each job. The finishes go through the usual pipeline.
- **Slots take turns at claiming, and each claims for all that wait.** With a claim each, four idle slots would make four small batches of a trickle. After its wait a batch goes on claiming while a probe sees jobs, so even a wait of 0 gives full batches.
- **A failed batch is halved in its slot, under the same claims.** A job that has failed before runs alone. When the worker's health calls for a pause, the rest go back.
- **A job that kills the whole worker** cannot be found by that worker. Its batch shrinks 16 times at its fifth loss and again at its sixth, and it is alone from its seventh.

## Options

None of these was built. Each failed on paper.

| Option | Why not |
|---|---|
| Batches from the planner's stock | The stock goes back after 1.9 s and is sized by round trips. Every rule of `supply` would have needed an exception. |
| Claiming the next batch early | It saves a few round trips for each batch, and at a campaign's end it keeps a whole batch from an idle machine. Two slots on one device overlap the wait. |
| Handing the halves back to the bag | Other workers would take them in full batches and fail too, unless the shards kept a size for each job. |
| Running every job of a failed batch alone | That is 1,000 calls in place of 20. |

Halving has a price. The shard's maximum age would charge every job of a batch in which one hangs, so a batch's claims get 1 + 2 log₂(size) times the age, and a frozen worker keeps them that much longer.

## Where it meets other features

| Feature | What happens | Test |
|---|---|---|
| Wide and keyed bags, large jobs | Several claims fill the batch. | `TestBatchesAreFullWhileJobsArePlenty` |
| Priorities | Urgent jobs come first, and others fill the batch. | `TestABatchBesideSteering` |
| Moves and `cancel` | They see every job but those of the running and filling batches. | The same, with a take |
| An emptied space | The batch's results are dropped, and the loop goes on in the new space. | The same |
| A node dies | Each job counts once. | `test_batches_and_their_records_count_once_while_a_node_dies` |
| A read with no match | It holds up its whole batch. | None |
| A full disk, a backup, a restricted token | The requests are those of any loop. | None of its own |
