# Python's `space.work`: working ahead when a job can freeze its process

This was the design up to 0.3. Release 0.4 [runs the Go loop instead](python-new-interpreters.md).

A Python job can hold the interpreter lock for an hour, or crash its process. In a `jobs()` loop one hanging molecule wedged every worker in
turn, and a crash took 51 s to park. Working ahead makes that worse: the frozen process would also sit on unstarted jobs and unsent results.
So a supervisor holds the claims, and children run the jobs. The rules of depth and blame are Go's, in [Worker loops](../../docs/reference/workers.md).

## Taking a job back from a frozen child

The supervisor must take unstarted jobs back without the child's help, never take one that has started, and know which job a dead child had.
These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| `multiprocessing.Pool` or `ProcessPoolExecutor` | Queued tasks cannot be recalled, and one crash hangs or breaks the pool without naming the task. |
| Send one job when the child asks | Each job waits for two wake-ups and a turn of the supervisor. |
| A queue for each child, with a "revoked" mark in shared memory | It needs a memory fence, which Python lacks, or a lock that a killed child would keep. Jobs also wait behind a long one while a sibling idles. |
| One datagram for each job | A job may have 1 MiB, and a datagram may not. |
| One pipe of 16-byte tickets, with the fields in a shared file | Chosen. The kernel decides who reads a ticket, as in the job server of `make`. |

A child reads its ticket with `readv` straight into shared memory, so there is no moment at which it has a job that the supervisor cannot see.
Each job carries its own expiry, since a paused supervisor takes nothing back. Results go out with one `write` before the next job starts.

The supervisor runs asyncio on a thread of its own. Ctrl-C then never interrupts it half way, a notebook's own event loop does not matter, and
the steps that `jobs()` uses run unchanged.

## Speed

`clients/python/bench/work.py` runs the usual job on three synced replicas, with a collector that checks every result. redis-py gets a Lua claim,
one `HMGET` and one keep-best for each batch, and results packed with `struct`. All runs shared a 32-core machine whose load was between 19 and 58, so compare
only within a row. Figures are medians in thousands of jobs a second, with the range.

| Step | Runs | `space.work` | redis-py, best batch |
|---|--:|---|---|
| First version | 2 | 14.3 (13.5 to 15.1) | 21.6 (19.5 to 23.7) |
| `job.out` checks and encodes with no inner calls | 3 | 15.7 (14.7 to 17.2) | 17.6 (15.7 to 20.2) |
| Plain results are encoded together | 3 | 22.5 (19.2 to 24.3) | 18.2 (16.8 to 19.1) |
| The same, later | 3 | 17.2 (16.5 to 21.7) | 17.9 (16.7 to 18.5) |
| A deep loop claims in a request of its own | 5 | 22.1 (20.9 to 24.3) | 18.9 (17.4 to 21.3) |

The limit is the child, at about 42 µs a job against the supervisor's 32. Most of that is 22 calls of `job.out`. For those 22 alone:

| `job.out` | µs | |
|---|--:|---|
| Through the general encoder | 25.6 | |
| Check and encode, inline | 13.3 | |
| Check inline, encode at the end | 11.2 | Chosen. |
| Check only the types, encode at the end | 8.7 | A large int or a long string would fail far from its line. |
| Check nothing | 4.8 | |

A claim that rides on finishes waits until their results are stored. With replies of 15 to 35 ms the child ran dry, and was busy for 63 to 83% of a run.
With a separate claim from a depth of 64, it was busy for 77 to 84% (five alternate runs each).

With jobs of 1.3 s, 0.065% of the time was lost with one process and 0.062% with eight, encoding included (25 jobs a process, one run). An earlier run of
8 jobs gave 0.106% for one process. Eight workers of two processes ran 1,000 very uneven jobs in 6.4, 5.0 and 5.4 s, against 6.5, 5.4 and 5.9 s with `ahead=0`.

The rules of blame had made `jobs()` slower. Weak sets and a generator for each step were the cost, so the usual job now passes through neither. Processor time
for an empty job was then 305 µs against the release's 296, and 447 against 456 with 22 results (medians of seven alternate runs, which spread by a third).

## What went wrong

- Two requests that ask for jobs can be answered in either order, so a single process ran job 902 before 901. It now has one such request at a time.
- The supervisor's thread blocks all signals, and new processes inherit that. Multiprocessing's fork server then never heard of a child's exit.
- A terminal with no size, as many test harnesses make, got an empty progress bar.
- A warning was the first answer to results that were added to a copy of a job and never written. The program still ended with 0, so that is now refused.
- Killing a job's programs when the supervisor is killed seemed to need `prctl`, which covers only one process. A pipe with `O_ASYNC` and `F_SETSIG` has the
  kernel signal the whole group. macOS has neither, so there a child ends only after its job.

## A broken pool behind `jobs()`

A loop that passes jobs to a pool and never looks at the results cannot hear that the pool is broken, and claimed 100 jobs 19,681 times in 150 s.
It now stops when every job that is left has come back and none has ended for 75 s. Watching the bag's size would not do: it never falls when jobs write
their own successors. The loop watches the count of finished and parked jobs instead.

## Checks

Nine faults were planted by hand, and `tests/test_work.py` or `tests/test_work_ahead.py` caught each: no expiry, no wait before a job's own call, no return of
unstarted jobs, no bound on results, no rule for slots, unshared claims, no restart of a failing child, no suspects, and no last finishes at a signal.
The list of planted bugs now has one for this loop, which ignores a refusal inside a batch. It is run on an edited copy of the source.

## What a second reading found

- **An interrupted take could lose its tuple on Python 3.10.** The first guess was that the test blamed the library for an interrupt in the caller. A script that
  recorded each interrupt's frame lost 2 tuples in 1,792 interrupts, both in the frame of `take` itself. That version runs signal handlers as each call returns,
  and the handler that puts a tuple back was one frame too deep. A decorator would add a frame with the same gap unless it made the request itself,
  which hides the signatures. So each take has its own handler. Claims had a wider gap on every version, while the job was being built:
  141 of 4,131 random interrupts left a claim held for as long as the process lived.
- **No connection worked on conda's Python,** which has no `socket.TCP_NOTSENT_LOWAT`. The tests had only run on other builds.
- **`after=` counted the earlier stages once more after the last wait.** A job that left each stage just before it was asked about ended the loop early. Python now makes
  Go's passes and compares the counts of finishes. It also took a job in any one stage as proof that all had begun, so a mistyped stage was ignored.
- **Reads were dated by their reply's arrival,** which a suspended process sees late. They are now dated by their request. A claim that waited
  over 1.5 s therefore reads again, which costs an idle worker one round trip for each read.
- `finish_many` wrote a job's results twice if it was listed twice. With `ahead=0` and several processes, a child could take the job that a sibling's finish had claimed
  before its own was stored. A job's own `claim(reads=)` did not wait for earlier results. A batch's lost claim stopped other jobs only a round trip later.
