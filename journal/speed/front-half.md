# The front half: sockets, hand-offs and the gateway

Three nodes on 12 CPUs, with 6,000 workers on other CPUs, and no build profile. This goes on from [beat.md](beat.md).

## Separate runs could not tell designs apart

Six designs each looked 10 to 15% faster in one run against one. Then a slip in a script ran the *same* binary four times: 167,000, 179,000, 157,000 and
183,000 jobs/s, with a p99 of 20 to 35 ms. So the designs were put behind switches. All nodes set those at random every 160 ms, from the wall clock, and the first 35 ms
of each slice were left out. A regression over 190 to 290 slices then gives each switch's effect to within about 0.5% of the rate, 1.5 to 2% of the latency and 0.7% of the processor time.
Those errors are a little hopeful: in a run of 97 slices, a switch that did nothing showed −1.5% of the rate and +7% of the latency. It cannot judge the tail, or anything that takes longer than a slice to act. The switches were never part of the program, so the losers below have no commit.

Jobs were 24 ms long and the rate 175,000 to 190,000 jobs/s. The latency is a finish's inside its gateway, so it leaves out waiting to be read. The rate has everything: 1% of it is about 0.3 ms.

| Design | Rate, % | Latency, % | µs a job, % | Kept |
|---|--:|--:|--:|---|
| Clients are read as soon as they send, not every 0.4 ms | −0.3 | +5.9 | +6.6 | |
| They are read every 1.2 ms | +0.9 | −12.5 | −3.5 | yes |
| Every 2.2 ms, against 1.2 | −1.2 | −7.2 | −2.3 | |
| The readers pause with `nanosleep`, which keeps their processors | −4.4 | +16 | +4.8 | |
| All nodes' readers wake together | 0.0 | +1.0 | −0.4 | only on a beat |
| A large message shares its write with the others | −0.6 | −0.1 | −0.9 | yes, for the packets |
| Written messages' memory is used again (twice the error) | +0.5 | +1.1 | −1.1 | yes, for 22% less garbage |
| Answers reach the gateway without passing the back (a bound) | +0.4 | −5.1 | −0.1 | |
| Calls leave the gateway without passing the back (a bound) | −0.2 | −0.2 | +1.2 | |
| The back writes to its peers itself, twice | +0.2; −0.5 | −0.1; +2.1 | −0.5; −0.3 | |
| The front takes the back's turn; the peers' reader does | +0.1; −0.1 | +1.8; +0.5 | −0.1; −0.8 | |
| Replies leave during the turn, three times | +1.3; +0.2; +0.7 | +0.6; +1.2; +1.4 | −0.7; −0.2; −0.3 | |
| The front mails the back after each batch of answers | −0.9 | +0.2 | +1.4 | |
| A woken goroutine is pushed out of its waker's `runnext` | +1.0; +0.5 | −3.1; −0.6 | +0.2; −0.2 | |
| 5, 7 or 10 threads a node in place of 6 | −1.0; −0.6; −1.5 | +1.9; +2.1; +3.7 | +0.1; 0.0; +1.2 | |
| A scheduler slice of 100 µs | −1.8 | +6.8 | +1.2 | |
| `sched_yield` after 8 writes; after 12 reads | −0.7; −0.1 | −1.3; −3.2 | +2.8; +2.0 | |
| One version check in flight; any number | −0.9; −0.6 | +4.6; +1.8 | +0.9; +0.9 | |
| No precheck of keep-bests | +0.5 | −0.9 | +2.3 | |
| Prefetching each batch's connections and requests, at five places | −0.9 to +0.2 | −1.5 to +2.5 | −0.2 to +0.8 | |

**Fewer rounds won, and quicker hand-offs did not.** A trace showed the peers' writer waiting for a thread 21% of the time, and a timeline gave each hop 250 to 400 µs. I took that for
the limit. But a quicker hop makes smaller batches and so more wake-ups, and the latency comes back. Reading clients less often does the opposite for every later stage.
The gap is now a twentieth of the time between a client's requests, up to 1.2 ms.

With two requests a job, one short run could not tell the two gaps apart.

I also took 7% of the profile for cache misses on each connection's state, since it lies in the first lines of short functions. Prefetching did not move it.

## Where a busy job's time goes

`perf`, kernel included, before the changes above for one request and after them for two.

| % of the servers' time | One request: 180,000 jobs/s, 49 µs | Two requests: 119,000 jobs/s, 75 µs |
|---|--:|--:|
| `sendto`, which on one machine also delivers the packet and wakes its reader | 23.6 | 28.0 |
| `recvfrom`; `epoll_pwait` | 5.3; 2.4 | 5.6; 3.0 |
| Readers and writers, outside the kernel | 8.2 | 9.1 |
| Decoding and checking requests | 6.5 | 6.4 |
| The gateway's turns, compression included | 13.8 | 11.4 |
| Sleeping and waking | 10.3 | 10.1 |
| Collecting garbage | 1.3 | 1.1 |
| The back: links, leaders, Raft, log, applying, store | 26.3 | 23.2 |

A request costs one read and one write, and a turn's results are compressed together. No goroutine is over 65% busy. Entering the kernel is under 2% of the time, and that is all that `io_uring`
could save, so it was not tried.

Of the slowest 2% of finishes, 69% overlapped a sync of over 3 ms, against 11% of all. For the 12 ms before the end of a collection it was 38% against 8%, and 93% had one of these or a long turn.
The disk was shared with other work. Marking takes only 11 ms of processor time, so what counts is how often it comes.

## Against the goals

These are single runs of 9 to 17 s on a shared machine, and no sweep of a minute on a quiet one.

| Work | Goal | While the machine was calm | While it was not |
|---|--:|---|---|
| One request a job | 200,000 at 25 ms | 186,000 to 190,000 at 17 to 18 ms, and 42 to 43 µs a job | 103,000 to 180,000 at 37 to 139 ms |
| Two requests a job | 110,000 at 25 ms | 119,000 at 22 ms, once | 79,000 to 114,000 at 27 to 75 ms |

The first is missed, and the second is not shown to hold. Most of the distance from the earlier 99,900 is the machine: it gave 185,000 at 27 ms before these changes, and the release
75,000 at 22 ms. A quiet machine with a slower disk gave 138,000 and 140,000, at 69 and 35 ms, with the switches above at work.

## Packets

- **TLS wrote each record by itself.** A new connection's records are about 1.2 KB, and later ones 16 KB, so a turn's 60 KB to a peer was four writes or more. They are now gathered into one. A test
  counts the packets. The gain on separate machines has not been measured.
- **A peer connection carries one direction,** so every second packet on it is answered by a bare acknowledgement: 7,100 for 15,000. Sharing one connection would save a third of the packets between nodes, and about 1% of the time on one machine.
  It was not built, since a node would then send to whoever claims an address, and not to whoever answers at it.
- **A result crosses one link twice,** in the jobs' log and again on the way to its own shard or in that shard's log. A compressor with a window on each link would remove about a third of the bytes, by estimate. It was not tried.

## Light load

About a tenth of the time went to waking a thread for each write of the log, and to that thread's search for more work. These runs had 1,000 workers with jobs of 233 ms and two requests each, which is 4,200 jobs/s.
They took 6 s on a quiet machine.

| Design | Cores, each run | p99 take, ms | Kept |
|---|---|---|---|
| The release | 3.96; 3.66 | 6.9; 5.7 | |
| One goroutine on a beat of 0.35 ms | 2.21; 2.13* | 8.0; 8.5* | |
| That goroutine syncs the log itself, in place of its sleep | 1.47* | 10.9* | |
| Two keep the beat, and the one that took the turn syncs | 2.09; 2.05 | 7.9; 8.0 | |
| That, and clients are read once a millisecond, by all nodes together | **1.98; 1.76** | **7.8; 6.9** | yes |
| That, with a beat of 0.25 ms | 2.27; 1.97 | 8.2; 6.1 | |
| That, with a turn as soon as the sync ends; and with a beat of 0.5 ms too | 2.26; 2.11, 1.98 | 6.9; 8.0, 6.9 | |

\* In an earlier sitting.

The goal was 2 cores and at most 2 ms over the release. The kept design is within both, narrowly for the cores, at 0.9 and 1.2 ms over. One goroutine that syncs is far cheaper, but every hop then waits for half a sync, and a
stalled disk would leave the node deaf. With two, one is always free, and it takes any kind of work, so the core needed no new call.

## Lone requests against the release

With 6,000 workers that each write and take one tuple flat out, ded6481 did 288,000 to 296,000 operations a second and the release 321,000 to 335,000, in three alternated
runs of 5 s. Both spent 30 µs on an operation, but the release kept one more core busy. Two guesses were wrong, in three runs each of ad92ea6, which itself did 287,000 to 299,000:

| Variant | Operations a second |
|---|--:|
| No gap between rounds of reading for clients that do no work of their own | 281,000 to 307,000 |
| That, and 12 threads a node in place of six | 272,000 to 284,000 |

**The leader's loop is the limit.** In CPU profiles of 3 s of the leader's node, the loop was 95% busy at be0446f and 85% in the release. The table has microseconds per operation, from
two such runs of each on a quiet machine. The indented rows come from the second runs alone, and rest on 20 to 55 samples each, so they are rough.

| On the leader's loop | The release | be0446f |
|---|--:|--:|
| Serving a call that has arrived (`Serve`) | 1.37; 1.45 | 1.80; 1.56 |
| &emsp;Decoding it | 0.22 | 0.45 |
| &emsp;Putting it in an entry (`propose`) | 0.27 | 0.23 |
| Applying (`apply`) | 1.13; 1.08 | 1.56; 1.80 |
| &emsp;Finding the request's record, with any prefetch | 0.35 | 0.37 |
| &emsp;Storing or removing the tuple (`run`) | 0.39 | 0.67 |
| &emsp;Answering (`applied`) | 0.24 | 0.49 |

The added time is spread over decoding, running and answering. No function for priorities, delays or ranges stands out. A call and its typed command are now two objects, so more
cache misses may explain it, but that was not tested.

The release prefetched every command's record, and now only a settle's is prefetched. I took that for the cause, and had the leader prefetch for lone requests too. In five alternated runs, that
made no difference beyond the noise, so it was not kept. The table agrees: the release's prefetch cost about what it saved.

| Median and range | be0446f | With the prefetch |
|---|--:|--:|
| Operations a second, flat out for 5 s | 292,000 (284,000 to 309,000) | 303,000 (276,000 to 305,000) |
| p99 take in ms, with `--read --rate 200000` for 4 s | 29.8 (25.9 to 47.1) | 30.7 (25.9 to 33.5) |

Lone requests therefore remain about a tenth slower than in the release. Reusing calls and their commands, or decoding them off the loop, has not been tried.
