# 3670. Loads and moves drained one in each round on a slow node

- **Found by** a developer, who traced the failures of `TestShortForm` with small thresholds (bugs 171 and 3201).
- **How it showed.** 32 outs of 3 to 8 KiB to one shard were served at three a second, and the last took over 5 s. They were held back at their gateway for up to 9.6 s, with one of them in flight. The steps of moves, which are of the same class, were held for 3.5 s, and small calls for 10 s.
- **Cause.** A window took any delay for its own calls' doing. It halved the floor of loads down to one call, and a late stream began there. So the rate was one call for each round, however little that call weighed. A window also grew by at most a half in each round, and rounds took a second. Neither rule has changed since release 0.6, so this was no regression of the work on speed. That is by reading, since 0.6 was not run beside it.
- **Fix.** Calls that are too few to explain a delay are not held back for it. That **trickle** is one unit for each 2 ms of the last round, up to 256 units, or 256 KiB. Loads always have that room, and pieces of values count by their size there. A full window whose node is not busy grows to what waits, up to the trickle, in one round.
- **What it changes.** With the usual thresholds, a slow node gets four loads of 64 KiB or all of a move's steps at once, where it got one or two. For small calls it can only take a window from 128 to 256 sooner. **With small thresholds the second rule matters much more:** a window of 2 to 16 still holds calls back for a round, but no longer for many.
- **Measured.** The longest hold of a small call was 10.3 s with the first rule alone, and 4.8 s with both, in one run each beside compilers. The short form [still fails](../open/171-five-replicas-break-the-bound.md#the-short-form-on-four-cores), so the second rule has not been shown to shorten its longest stall.
- **Tests.** `link/trickle_test.go`.
