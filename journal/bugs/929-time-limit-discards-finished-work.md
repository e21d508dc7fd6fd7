# 929. Under `--time-limit`, a full disk or a cut link discards finished work

- **Found by.** A reading of the manual's history.
- **How it showed.** A job succeeded five times on a full disk, and was parked. Jobs that ended behind a cut link ran again.
- **Cause.** The maximum age that the time limit implies ran on while the finish was refused, or the claim was spared.
- **Fix.** A finish that finds no room restarts its claims' ages, for every client, and a loop retries each such finish by itself. The implied age is marked as a `backstop`, which does not end a spared claim, and starts again when the worker is back. An age that the user has set still ends it, as promised.
- **Test.** `TestAJobDoesNotAgeWhileItsResultsFindNoRoom` and `TestABackstopDoesNotEndASparedClaim`.
- **Cost.** A key in the lease, from cluster version 5. Both changes only lengthen a leader's timer, so no model has changed.
