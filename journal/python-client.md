# The Python client: one thread owns the protocol

## The problem

A Python caller can be interrupted between any two bytecodes, by Ctrl-C or a signal handler. It can
be forked, cancelled as a task, or frozen for an hour by native code. None of that may lose a tuple,
and the blocking and asyncio APIs must share their protocol logic.

## The choice

A sans-I/O engine runs on one background thread. Callers of both APIs only append to a queue and
wait, so they hold no lock and change no shared state, and a SIGTERM handler can use the same queue.
The thread also reconnects while the program computes.

The alternative, in which the caller drives the socket, was not built: an interrupt between `recv`
and storing its bytes would lose a reply, and signals cannot be masked for a process that has other
threads. Its best case was measured instead, with the cheapest request (a space lookup):

| | p50 | Client CPU |
|---|--:|--:|
| Bare `send` and `recv` | 213 to 395 µs | 25 to 58 µs |
| Through the thread | 420 to 693 µs | 148 to 295 µs |

All figures here are from a 32-core machine with a load average of 60 to 115 from other work, which
makes every wake-up expensive. Compare them only with their neighbours.

Two ways to cheapen the hand-off were tried, in five alternating runs of the campaign:

| | CPU per job, 1 thread | CPU per job, 16 threads |
|---|--:|--:|
| Wake the thread for every call | 1,499 µs | 851 µs |
| Wake it only if it is asleep (kept) | 1,482 µs | 732 µs |
| Also wake callers only just before it sleeps | 1,570 µs | 754 µs |

Encoding a job's requests takes about 60 µs of that. The rest is mostly system calls and switches.

## Against redis-py

`clients/python/bench/compare.py`, three replicas each, medians of three alternating rounds:

| | redis-py on Valkey | Shardline |
|---|--:|--:|
| Jobs per second, 1 thread | 274 | 160 |
| Jobs per second, 16 threads | 906 | 1,070 |
| Tuples per second in batches of 1,000 | | 218,000 |
| Tuples per second in batches of 100,000 | | 525,000 |

One thread misses the goal of matching redis-py. The client is the smaller part of that: on one
cluster a single Go worker did 180 jobs a second and this client 143. Such a job waits for three rounds among
the replicas (a linearizable read, the finish, and the delivery of its results to their shards), where
Valkey waits for one and reads from the primary alone. This has not been measured on a quiet machine.

A process starts and connects in 65 ms of CPU (an empty interpreter takes 14) and holds 13 MB (8.7).
Twenty-five blocked workers together use 0.3% of a core.

## Claiming ahead without hoarding

A finish can claim the next job, but the program may then break out of its loop or sleep. So a loop
claims ahead only after it has once come back within 20 ms, never past its `limit`, and the engine
releases the job if it is not collected within 100 ms. Closing the generator releases it at once.

## Bugs found

- **A pool's workers hung at exit.** `multiprocessing` terminates workers that are already leaving.
  SIGTERM arrived inside the exit handler's `Thread.join`, and the signal handler joined the same
  thread, which deadlocks: `join` takes and then releases one lock. It showed as a test that timed
  out, and a stack dump gave the cause. Each waiter now has its own lock, and a test raises the
  signal at that exact point. Afterwards 120 workers (plain, threaded and asyncio) were sent SIGTERM
  or SIGINT at random moments: none left a claim, counted a try or lost a job.
- **An early `move` was dropped.** To keep a client from hopping between nodes, the engine ignored a
  `move` in a connection's first second, and so relied on the node to repeat it. A scripted test showed
  it. The move is now put off instead.
- **A wrong guess:** jobs had a `last_error`. Shards keep an error only for parked jobs, so it was
  always empty, and was removed.
