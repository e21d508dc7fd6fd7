# 66. Workers that work ahead stop when any shard of a keyed bag is down

**Found by** the reviewer of the request path.

**How it showed.** With two of five nodes dead, loops stopped within seconds, with over three quarters of the healthy shards' jobs waiting.

**Cause.** A gateway sent loops round all the shards in turn, without a word from them. A loop then waited for ever for the jobs that it had asked for there.

**Fix.** The gateway asks the shard first, and sends a loop there only once it has answered (`gateway/tours.go`). A shard may still fail just then, so a loop stops expecting jobs after 2 s, makes ordinary claims,
and hands back whatever comes late (`loop_overdue.go`, `_work/asks.py`). While such a request is open, finishes go in the background and ask for no jobs, which would be held up with them.
A suspect's wait for earlier finishes in Go had no bound, and now has the documented minute.

A slot whose own finish needs the dead shard still waits for it, if its loop is not working ahead at that moment.

**Tests.** `sim.TestShardsWithAMajorityServeWhileOthersAreDown`, `TestALoopGoesOnWhileARequestForJobsIsUnanswered` and `test_work_goes_on_while_a_request_for_jobs_is_unanswered`.

**Cost.** One unlogged call for each tour, at most two a second for a pattern at a gateway. After an outage of over 2 s, a lone worker may run a few jobs out of order.
