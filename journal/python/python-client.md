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

The question came back after the rehearsal, so a local edit let the caller run the engine with no thread and no care for
interrupts. A job of one read and a finish with 22 results, in three alternating runs on two shared CPUs:

| | Client CPU per job, µs | Sleeps per job | Time per job, µs |
|---|--:|--:|--:|
| Through the thread | 535, 571, 339 | 6.0 to 6.5 | 1,600, 1,960, 1,813 |
| The caller drives the socket, unsafely | 384, 277, 236 | 1.7 to 2.0 | 1,762, 1,502, 1,311 |
| Through the thread, with a cheaper `job.out_many` | 610, 253, 260 | 5.9 to 6.5 | 1,886, 1,155, 1,203 |

The machine's noise is as large as the differences. Against a bare socket, a read costs 130 to 175 µs more. So the hand-offs
are about 0.3 ms of a job, where 1% of the rehearsal's job is 13 ms. A safe form was designed and not built: the thread lends
an idle socket, takes it back by force from a caller that is stuck in a signal handler, and the two then race to decide the
call. That is lock-free reasoning at the one place that keeps a take from happening twice, for 0.02% of a worker's time.

## Leaving a silent node

The rehearsal stalled for 1.36 s because the timers added up to 1.25 s. They were long to cover the client's own short pauses,
which the clock does not notice. `_watchdog.py` makes pauses harmless instead: a node's time starts only once the ping is
written, and it is left only after a look at the socket that began when that time was over. The timers are now 0.2, 0.4 and 0.02 s.
As in Go, patience grows to three times a slow pong, doubles after leaving a node, and is forgotten after 7 s; before, it stayed doubled for
a connection's life. A new connection waits 0.5 s for each step, doubling, where it could wait 5 s for a frozen node.

`clients/python/bench/failover.py` freezes the node of 20 workers, with TLS. The longest wait in each of nine freezes, alternating:

| Before | After |
|---|---|
| 1,319 to 1,428 ms | 697 to 757 ms |

With 150 workers it was 1,096 to 1,121 ms, probably because all their handshakes and the nodes shared two CPUs.
Forty clients left no node in 20 s while their interpreter lock was held for 30 ms to 1.5 s at a time, nor beside 2,000 Go
workers that saturated those CPUs and had a p99 of 336 ms.

Slow pings fall on the same 100 ms beat of the calendar as Go's. With 6,000 blocked clients (`clients/python/bench/idle.py`), the busiest
of three nodes used 5.4, 4.6 and 4.6% of a core before, and 3.1, 3.9 and 4.1% after. The clients shared the nodes' CPUs, which blurs the beat.

## One definition for both APIs

The two APIs repeat each method's parameters and one line. Commit c79a642 defined the 18 methods that make one request once,
and derived both forms through `ParamSpec`. The types checked, but it took 637 lines against 603, `help` gave the result of `take`
as `Call[Tuple]`, and the loops in `jobs`, `scan` and `with job:` still had to be written twice. It was removed. A test keeps the parameters equal.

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
- **SIGTERM could be lost.** The failover benchmark hung in `Pool.terminate`. A stack dump showed a worker still waiting for the
  pool's lock, with the handler installed and never run. Python only notes a signal, and runs the handler between the main thread's
  bytecodes, so one that goes to another thread or comes as a wait begins can be missed; the default action, which the client
  had replaced, cannot. A thread now hears of it through `set_wakeup_fd` and interrupts the wait with SIGURG. The first fix sent SIGTERM again,
  and would have killed a parent whose new child was terminated, since they share the pipe. Thinking about that found a second
  loss: a child forgets a signal that arrives as it is forked, so SIGTERM is now blocked across a fork. Each has a test that failed before.
- **An early `move` was dropped.** To keep a client from hopping between nodes, the engine ignored a
  `move` in a connection's first second, and so relied on the node to repeat it. A scripted test showed
  it. The move is now put off instead.
- **A wrong guess:** jobs had a `last_error`. Shards keep an error only for parked jobs, so it was
  always empty, and was removed.

## The loop's rules are steps that both APIs run

The rules of worker loops need counts, scans and pauses in the middle of a decision, and the blocking and asyncio APIs each had their own `jobs`.

| Option | Verdict |
|---|---|
| Write the rules in both files | Not built: each later loop would be another copy. |
| Run them on the connection's thread | Not built: a pause or a user's interrupt belongs to the caller. |
| Generators that yield a call or a pause, and a driver of a dozen lines in each API | Chosen. The ending of `with job:` moved there too. |

It costs processor time. A loop of 4,000 empty jobs took 410 to 480 µs a job before and 530 to 610 µs after, in three alternating runs on an overloaded machine.

I first marked a claim as shared only if the process already had another loop or job. With four threads, one job that killed the process
and one try each, that parked all four jobs: after each restart the first thread claimed before the second existed. A loop's first claim is now
always shared. So a worker that runs one job at a time may die up to twice more before its killer is parked.

A program without `keep_going` usually exits at its first failure, so it never has a streak, and the rules would have handed its bad job back for
ever. That first failure always costs a try. If the program catches the exception and goes on, the rules apply from the second.

With one broken worker and four healthy ones, all started before the load of 2,000 jobs of which 20 were bad, exactly those 20 were parked and only the broken worker exited with an error.

## A fork that copies a held lock

With 6,000 workers starting at once over TLS, about one `space.work` in 4,000 never returned. Five thousand loops without TLS did not repeat it, and
reading the supervisor showed nothing. The guess that held was its child: it is forked while another thread may be inside OpenSSL.
A program that forks beside two threads that keep connecting showed it, each time in the child's first `wrap_socket`.

| Build | Children that hung |
|---|--:|
| Before | 13 of 2,669 |
| A fork waits until no thread of the library is in a TLS call or a name lookup | 5 of 3,042 |
| It also waits for the library's ended threads to be gone, since OpenSSL cleans up after each under a lock | 0 of 4,379 |

The hung workers' children were not inspected, so that this was their cause is likely and not shown. A fork can now wait for a handshake with a silent node,
which has its own time limit. Threads of the host program that use OpenSSL are not covered.
