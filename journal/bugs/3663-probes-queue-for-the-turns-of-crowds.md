# 3663. Probes queue for the turns that pace crowds of waiters

- **Found by.** A run of the case of [641](../open/641-wide-updates-stall.md), half an hour after the fix of [1831](1831-waiters-on-a-wide-bag.md) had caused it.
- **How it showed.** 709 requests took over 5 s, and up to 14 s, where the run before had 15. Nearly all were an open `rdp` or `inp`, also long after a fault.
- **Cause.** Every search took a turn. Once a hop takes 0.2 s, a gateway has about 160 of those a second on 64 shards, and callers that probe in a loop asked for more.
- **Fix.** Only a search that waits for a match takes a turn (`probes/turns.go`, `take/pool.go`). The next run had 30 stalls, of up to 7.5 s.
- **Test.** `gateway.TestProbesThatWaitForNoMatchTakeNoTurns`.
- **Cost.** Thousands of different probes at once are paced only by memory, as in 0.6.
