# Only a sound process blames a job

A failed job can leave its process broken: a GPU library refuses everything, or the working folder is gone. Python's child replaced itself after three failures in a row, so the two jobs behind a bad one failed with it. Retries are served first, so the same three met again, and six healthy jobs of 300 were parked beside three bad ones (1802). A future's exception was no failure at all, so its process was never replaced. One worker of four that lacked a library answered 94 of 100 calls with `ImportError` (1803).

## The rules

1. A failure right after another in the same child costs no try, and the child is replaced. A new child's first failure counts, so a job that always fails is still parked.
2. A worker returns a job that it has failed, unstarted, while another worker could run it.
3. A future's exception is a failure under both rules. It is stored once each worker, up to three, has raised it.

The first is in the worker (`tools/worker/blame.go`), so it covers children in every language. The count of three in Python's child is gone.

## Options

Only the chosen designs were built. The others were ruled out on paper.

| For a broken process | Why not |
|---|---|
| Replace it after every failure | One bad molecule in a hundred would reload a model each time, and nearly all failures break nothing. |
| Run the excused job again under its claim | After a time limit, the second run would outlast the claim's maximum age. It goes to the front of the bag instead. |
| Return a batch's excused job to the bag too | It would join the next batch, spoil it, and be excused again, for ever. So it keeps its claim, and its values are discarded. |
| Replace the child whenever a batch fails after another | About half of a search's halves follow a failure, which makes five starts for one bad job among 1,000. A failed batch costs no try, so only a lone job needs the new child. |
| Kill a child that has further jobs queued | They may have run. Their answers are read, and their failures are free too. |

| For sending a retry elsewhere | Why not |
|---|---|
| The leader skips the worker that failed it | Jobs would have to carry that worker in the log, and every path that picks a match would have to look. A worker meets its own retry only once in as many times as there are workers. |
| Tell that there are others by counting claims and waiters | A loop's own claims move during the count, so a lone worker would sometimes run a raising call twice. A claim by hand would count as a worker. |
| **Count the loops in the slot reports** | Chosen. A loop now sends its first report at once. |
| Leave the job for a fixed time | A broken worker fails a whole bag in seconds, and the others need far longer for the retries. The time runs only while they finish nothing. |
| Leave it for as long as there is another worker | That one may hang, or run a call that waits for this very job. |
| Put exceptions through the verdicts of `health` | A typing error makes every call raise. A fleet that has finished nothing would pass them around for a minute before the caller saw one. |

The verdicts of `health` stay. They judge a machine whose new processes fail too, which these rules cannot: each of its first failures is a sound process's.

## What it costs, and what is left

- A run of bad jobs starts a child for each, and runs each twice for a try.
- With several workers, a call that raises runs up to three times.
- Three broken workers can still fail a call among them. So can one, if the others finish nothing for two minutes.
- A call's own failures of single jobs are taken in the batch's order, which need not be the order in which it ran them. At first a call counted as one run, which [parked healthy jobs](../bugs/2340-broken-batch-parks-healthy-jobs.md).
- A Go handler's process cannot be replaced. Python's `jobs` neither leaves retries to others nor counts as a worker.

Python's `jobs` keeps its own verdicts. The simpler rule, to stop after a few different failures in a row, ends a healthy loop at a short run of bad jobs. If those failures cost tries, a broken machine that is started again parks the healthy jobs at the front of the bag. If they are free, that run of bad jobs is never parked.
