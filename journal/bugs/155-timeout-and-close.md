# 155. `timeout` killed a worker, and Go's `Close` left claims behind

**Found by** the tester of the connectors.

**How it showed.** On one core, 14 of 40 workers under `timeout` died of its signal. `Close` released 16,384 of 20,000 claims, and returned nil. Those jobs lost a try.

**Cause.** `timeout` signals its command and then its group, and the second signal ended the process. A release was dropped if no slot was free.

**Fix.** Every command ignores further signals for 5 s, as takes did. Releases wait in a queue for a slot, also those of abandoned claims. `Close` waits while answers keep coming, and returns an error if some release was never sent.

**Tests.** `cli.TestWorkStops`, `session.TestMoreClaimsThanSlotsAreAllReleased` and `TestCloseReportsReleasesThatItCouldNotSend`.

**Cost.** A second Ctrl-C works only after 5 s. With unsent releases, `Close` waits 10 s for a silent cluster.
