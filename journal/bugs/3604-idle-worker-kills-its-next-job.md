# 3604. After a restart, an idle worker with a maximum age killed its next job at once

- **Found by** a tester of the core under long faults. Release 0.6 did not have it.
- **How it showed.** A job of 1 s under `--max-age 10s` was stopped "at its maximum age" as it started.
- **Cause.** A loop dates a claim from its request if that has outlived a connection, since the lease may have run out. A blocked request may be hours old, and the timer for the maximum age started from that date.
- **Fix.** That timer starts when the job is received.
- **Test.** `TestAJobThatComesOnANewConnectionHasItsWholeMaximumAge` fails without the fix.
- **What remains.** If the claim's first answer was really lost, the claim is older than the loop thinks, and its shard may end it first, as in 0.6.
