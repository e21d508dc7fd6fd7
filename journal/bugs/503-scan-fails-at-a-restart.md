# 503. One update and a planned restart failed a scan

- **Found by** a stress test. Release 0.2 went on, though it could list the updated row twice.
- **How it showed.** A scan of 5,000 best scores, a keep-best on one of them, and SIGTERM to the leader gave `scan_lost`.
- **Cause.** A scan's view was only in its leader's memory. The next leader knew that a match had been replaced, and not which.
- **Fix.** From cluster version 4 on, the leader logs `OpenView` before it gives out a cursor, and `DropView` when it lets the view go. Every replica keeps the view, and checkpoints add what it has gained.
  A first page is read with no view. It stands if no match was replaced before the view opened, and is read again otherwise. So a scan of one page logs nothing.
- **Options not taken.** Handing views to a planned successor would not cover a crash. Views in every replica's memory alone would not outlast a rolling restart, or a snapshot.
  A replaced tuple that remembers its first place would need no copies, but it changes the format of blocks, and a split scan could not find it by that place.
- **Tests.** `leader.TestAScanBesideSteeringOutlivesRestarts` and `leader.TestAScanLeavesNothingInTheStore`. The simulation now fails on a `scan_lost` that has no cause.
- **Cost.** A scan of several pages waits for one commit on each such shard. Followers' views count against a node's share of memory, so a scan of many shards beside a large move reaches that share up to three times as soon.
- **What is left.** A scan still loses its view after ten idle minutes, or for lack of memory or disk. It then fails if a match was replaced.
