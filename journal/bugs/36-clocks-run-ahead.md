# 36. Delays ended early, and claims looked older, after a slow turn or start

- **Found by.** The checker of recorded requests under faults.
- **How it showed.** With pauses of 150 ms in a failover, tuples came up to 133 ms early. After a slow start, a claim of 17 s was shown as 26 s old, and taken back.
- **Cause.** `Now` is read once a turn and is zero while a node opens, but `Wall` was read afresh. Code that paired them counted the gap twice.
- **Fix.** `Wall` is now the calendar time at `Now`. A turn also reads the clock again once it has taken its events, since a follower notes when it applied the shard's clock. That is one more reading in each turn.
- **Test.** `server.TestWallIsTheCalendarTimeAtNow`.
