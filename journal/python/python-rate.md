# The rate of one worker

The targets were 90,000 jobs a second for `space.work` with four processes and 22 results a job, which is three times release 0.3, and `shardline work` within 5% of `xargs` on scripts of 250 ms.
`clients/python/bench/work_rate.py` has the rows.

## Scripts: met for runs of half a minute or more

The figures are in `docs/reference/performance.md`. The gap is a fixed 1.1 s, nearly all the signal grace, so 48 jobs reach only 57%. Skipping the last jobs' grace would store a signalled program's half results (`late-stops.md`).

## Python: missed

Three alternating runs. The worker and three nodes shared three cores of a busy machine, so only the ratios count. The one run on a quiet machine lacked a package for this release; there 0.3 did 19,400 to 27,000.

| Jobs a second | Release 0.3 | Now |
|---|--:|--:|
| 200,000 jobs | 31,600, 26,800, 26,300 | 50,000, 47,700, 51,200 |
| 30,000 jobs | 26,700, 21,100, 19,800 | 25,100, 25,000, 30,400 |
| 200,000 with `batch=1000` | | 79,800, 76,900, 83,300 |
| One job from start to end, ms | 84, 98, 106 | 170, 176, 157 |

That is 1.9 times, and 3 times only with batches. A job costs the worker and its children 37 µs. By a profile a fifth of the earlier 57 was the worker's, of which a quarter was system calls. Timed alone, a child's parts are:

| Part | µs a job |
|---|--:|
| The function's own list | 2.0 |
| `out_many`, when it called `out` for each tuple | 15.6 |
| `out_many` now: one loop of checks, and one call of the encoder | 3.9 and 2.0 |
| 22 calls of `out`, unchanged | 16.9 |
| Asking whether the job ran a program | 1.9 |
| Making the job | 0.6 |

Three changes together took a job from 54 and 59 µs to 38 and 41. The new `out_many` is 10 of that. The worker now skips over results that are alike; checking them had been 2.4% of all time.
Freezing the library's objects for the collector gave no gain that the noise let through: 182 and 177 ms for one job, against 168 and 204.

| Not kept | Why |
|---|---|
| Checking types with sets, at C's speed | 3.1 µs against 3.9, and it cannot see an int's size. |
| Importing the library's parts on first use | Not built. It would spare a third of the import, and a fork during a late import can hang. |

The start is a new interpreter: 109 ms until `setup`, 3 until the job, and 44 to exit. Release 0.3 forked. What is left to try is a child that forks its siblings before any user code, and a compiled `out`.
