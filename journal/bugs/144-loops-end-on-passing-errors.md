# 144. A Python loop ends on `overloaded`, or on an outage with `idle_timeout`

**Found by** a tester who followed the others' leads, and by the tester of the Python client.

**How it showed.** A `jobs` loop exited when other claims filled their share. During a pause of 6 s, `work` with `idle_timeout` killed its running job and raised `OutcomeUnknown`.

**Cause.** Each request of each loop had its own list of the errors that it survived.

**Fix.** `testdata/vectors/loop_errors.json` sorts every code, and both libraries are tested against it. Claims, reads, renewals, finishes, failures and the checks at a campaign's end go through one helper in each
(`loop_errors.go`, `_patience.py`). That also mended these:

- A `jobs` loop threw its results away and ended when a full disk refused its finish, and ended when a claim had run out during an outage.
- With `keep_going`, it ended when a job's own call met the cluster's trouble.
- Go charged a try for such a call, where Python did not.

A loop ends as idle only on the cluster's word. Go's idle limit, which is the `--timeout` of `work`, was at first left to run during an outage. It now leaves out the session's outages,
and asks with an `rdp` before it ends the loop (`loop_idle.go`, `TestTimeInAnOutageIsNotIdle`). The manual of 0.2 said only "without a job".

**Tests.** `test_outages.py` and `loop_outages_test.go` refuse each kind of request once.

**Cost.** A loop with an idle limit waits for a cluster that is gone, as other calls do.
