# 144. A Python loop ends on `overloaded`, or on an outage with `idle_timeout`

**Found by** a tester who followed the others' leads, and by the tester of the Python client.

**How it showed.** A `jobs` loop exited when other claims filled their share. During a pause of 6 s, `work` with `idle_timeout` killed its running job and raised `OutcomeUnknown`.

**Cause.** Each request of each loop had its own list of the errors that it survived.

**Fix.** `testdata/vectors/loop_errors.json` sorts every code, and both libraries are tested against it. Claims, reads, renewals, finishes, failures and the checks at a campaign's end go through one helper in each
(`loop_errors.go`, `_patience.py`). That also mended these:

- A `jobs` loop threw its results away and ended when a full disk refused its finish, and ended when a claim had run out during an outage.
- With `keep_going`, it ended when a job's own call met the cluster's trouble.
- Go charged a try for such a call, where Python did not.

Python ends as idle only on the cluster's word, since that end is a success. Go's idle limit is an error, and the `--timeout` of `work`, so it still runs during an outage.

**Tests.** `test_outages.py` and `loop_outages_test.go` refuse each kind of request once.

**Cost.** A Python loop with `idle_timeout` waits for a cluster that is gone, as other calls do.
