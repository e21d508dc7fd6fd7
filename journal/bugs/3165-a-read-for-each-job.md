# 3165. In an overload, nearly every job added an `rd`

- **Found by** the tester of the limits.
- **How it showed.** An overloaded fleet sent 0.67 to 0.98 `rd`s for each finished job, although its parameters never changed.
- **Cause.** A job's reads count as too old 1.9 s after its request, less the time that the node says it waited. In an overload the rest takes that long: the request lies unread, the reads wait for their shard, and the reply waits for its writer and for a busy worker. Each job then made an `rd` of its own, and so did each that grew too old in stock. Those reads slowed the replies further. Python's `jobs` did not even leave out the node's wait.
- **A wrong guess** was that a better account of the wait would do. Timestamps in a patched build put under a sixth of the unexplained time before the gateway, and most after the reads, where they do age.
- **Fix.** The reads' bound stays. A job in stock [waits for the renewal](../speed/fuller-requests.md) that is on its way, which repeats its reads anyway. The jobs of a late reply share one request, a `settle` that has only `rereads`. A node of 0.6 answers that without reads, and each job then reads as before. Python goes by `waited_ms`.
- **Tests.** `TestTheJobsOfALateReplyShareARequestForNewReads`, `TestJobsThatWaitForARenewalGoBackWhenTheyAreWanted` and `test_a_job_that_waited_at_its_node_makes_no_read_of_its_own`.
- **Cost.** The first slot waits 10 ms for the others.
