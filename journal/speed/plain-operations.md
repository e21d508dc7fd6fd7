# The cost of an out and a take

`bench single --workers 6000` fell from 224,000–245,000 operations a second in release 0.5 to 194,000–219,000 in 0.6. The target is 250,000.

## Where the time goes

The nodes use only 7 to 7.5 of their 12 cores. All operations meet on one shard, whose leader's loop [is the limit](front-half.md#lone-requests-against-the-release).
In one `perf` run of each release on two busy cores, that loop took 18% longer for an operation in 0.6. No one function explains it. The largest part is in `Execute`, which now marks stages and tallies removals, and returns a larger outcome through six calls.

| Share of that loop in 0.6 | % | Change |
|---|--:|---|
| The tree of reserved spans | 6 | Spans that come and go in order stay in a queue. |
| The map of takes that are in the log | 5 | Its key is one hash, and a take looks it up once. |
| Finding a pattern's group | 3 | The latest is remembered. |
| Looking for a taker for each out | 3 | Only if one waits |
| Interface assertions | 2 | Outs and takes have cases of their own. |
| Allocating a call, its command and its reservation | 8 | None |
| Finding and writing slots' records, mostly cache misses | 17 | None |

Together these took `BenchmarkOutAndTake` from 4.7, 4.9 and 4.8 µs to 4.1, 4.4 and 3.7, on a busy machine. That noise hides each one's own gain, so the shares above are their bounds.

Off that loop, every replica decoded each entry over 16 KiB a second time, in search of large batches to unpack. That was 1.6% of all time, and now ends after 32 small commands. Followers also reuse their decoded picks, which were 5% of all garbage.
The library no longer puts a request on the heap.

## Rates

These are alternated runs of 5 s on 32 cores, with the nodes on 12. All were verified.

| Build | Thousand operations a second | p99 of a take, ms |
|---|--:|--:|
| Release 0.6 | 201; 199; 210 | 50; 52; 46 |
| These changes to the nodes, with the old compiler profile | 206; 222; 232 | 52; 45; 43 |
| With a new profile of this benchmark alone | 228; 226; 228 | 41; 45; 44 |
| On a contended host: release 0.6 | 133; 101; 171 | 76; 115; 65 |
| In turn with that: all changes, with the old profile | 157; 142; 193 | 65; 74; 47 |

**The target is missed by 9%,** and a contended host still takes the rate under 200,000. The load's process took 9 to 10 cores. In the runs on two cores, it and the nodes each spent half of their time in the kernel.

## Not built

- **Reusing a leader's calls** might give 6%. Many features keep pointers to calls, and a stale one would answer or withdraw another client's request.
- **A smaller outcome.** Half of its 300 bytes are lists that only a settle uses. Copying it is perhaps 5% of the loop.
- **Decoding calls off the loop** would move 11% of it to the idle cores, and is what I would try next.
- **Fewer small allocations in the gateway** would save about 0.3% of all time, and none of it on that loop.

An answer that takes over 40 ms also costs a bare TCP acknowledgement, which is nearly as dear as the answer. On two cores that made receiving 8 to 20% of the nodes' time, so small runs overstate the kernel's share.
