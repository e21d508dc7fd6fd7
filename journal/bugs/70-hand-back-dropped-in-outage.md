# 70. A job that is handed back during an outage stays claimed

**Found by** the reviewer of the clients.

**How it showed.** `with job:` ended with `Unavailable`, and the program went on. The job stayed claimed for good, or was later failed as dropped.

**Cause.** The release had a time-out of 2 s, and the engine drops a request that it has not sent by its time-out. Each new connection then kept the claim alive.

**Fix.** For the ending of a claim that its caller has let go of, the time-out ends only the caller's wait (`Call.must_be_sent`). Go did this already.

**Test.** `test_a_job_that_is_handed_back_during_an_outage_goes_back_after_it`.

**Cost.** None.
