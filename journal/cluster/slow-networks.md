# One node's network turns slow

A chain of dependent steps pays every round trip. A few milliseconds on one node took most of its rate, and release 0.3 never acted, since its margin was 20 ms ([health.md](health.md)).

Lowering that margin would not do. It applies to a quarter of the trips, which any busy machine delays, and it counted distance as sickness. So there are three changes, in `liveness/verdicts.go` and `health.go`:

- A peer is judged by how much its trips have **grown** over the shortest of the last 10 to 20 minutes.
- A second test looks at the **quickest** trip of each of four intervals. Chance hardly moves that, so its margin is 3 ms, and it acts at once.
- Slowness that follows the work from a node that has just given it up does not move it again.

These are shares of the usual rate in `bench/chain`, in percent, on four cores of a busy machine. The builds took turns. The usual rate itself varied from 283 to 627 steps a second.

| Added each way | Runs | 0.3: first 2 s | Next 2 s | Now: first 2 s | Next 2 s |
|---|--:|---|---|---|---|
| 1 ms | 3 | 26 to 27 | 26 to 28 | 17 to 26 | 18 to 27 |
| 2 ms | 3 | 15 to 29 | 18 to 28 | 79 to 89 | 97 to 129 |
| 5 ms | 4 | 8 to 11 | 8 to 11 | 69 to 85 | 97 to 114 |
| 5 ms, at another node than the busiest leader | 3 | 10 to 14 | 10 to 13 | 86 to 109 | 89 to 160 |
| 30 ms | 7 | 44 to 58 | 89 to 133 | 54 to 80, and once 43 | 90 to 110, and twice 47 and 55 |

The target was 50%, and then 80%. **It is missed at 1 ms,** which is under the margin. A smaller margin was not tried, since a loaded network adds as much by itself.
The two poor runs at 30 ms were not traced. A client or leader that had stayed on the slow node would have left about 3%, so they may be the machine's noise.

On a quiet machine, three runs each kept 36 to 53% throughout at 1 ms, 89 to 107% and then 116 to 126% at 2 ms, and 77 to 83% and then 85 to 92% at 5 ms.

**A wrong verdict.** With three overloaded nodes on one core, one blamed its network for trips of 38 ms, and gave up 100,000 waiting calls. Its loop kept up, so its sockets had probably waited for the processor.
A node that uses 80% of its processors is now excused. Excusing any node that holds work back was rejected, since a slow network causes that too.
No node was called slow in six flat-out campaigns before that change, or in three overloads after it.
