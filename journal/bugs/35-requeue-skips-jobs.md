# 35. `requeue` skips parked jobs, and prints the full number

**Found by** a trial as a chemist would use it.

**How it showed.** While workers parked some jobs again, a requeue of 30,000 printed 30000 and left about 15 with their first error.

**Cause.** The Go and Python libraries stopped after as many jobs as they had first counted, and jobs that were parked again used that number up. Over HTTP, "repeat until it is 0" might never end.

**Fix.** A requeue walks the shards and their parked bags with a cursor, each bag up to the tail that it had when the walk came to it. The leader picks the jobs, and logs an ordinary `Take`.
The cursor passes the picked jobs only if they have left, since the outcome may be that of an earlier copy of the request. Go, Python and the command always walk, and HTTP does if the request has a `cursor`.

**Tests.** `leader.TestARequeuePutsBackEachParkedJobOnceWhileOthersAreParkedAgain` and `gateway.TestARequeueWalksEveryCandidateShard`. The simulation's requeue walks too.

**Cost.** The client keys `walk` and `walked`, and an unlogged call, from cluster version 3 on. An open pattern's requeue makes at least one logged request on each candidate shard, one after another.
