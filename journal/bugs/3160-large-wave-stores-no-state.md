# 3160. A wave of saves that was too large for its notice stored almost none

**Found by** the tester of the limits.

**How it showed.** When half of a wave's bytes had been logged, 1 of 600 states was stored. On six servers, a third of 6,000 jobs resumed, and about 3,800 stayed claimed until their leases ran out.

**Cause.** Every connection had states under way, and gateways served their clients in turn, piece by piece. So all states grew together. A worker also kept its jobs for as long as their states moved.

**Fix.** States [take turns](../speed/waves-of-saves.md) at their gateway. A job whose state is still far back at its deadline goes back with its last stored one.

**Tests.** `gateway.TestStatesBeginInOrderAsOthersEnd` and the others in `turns_test.go`, and `progress.TestAStateIsGivenUpOnlyOnceItsDeadlineHasPassed`.

**Cost.** One round trip to the node for each large state. A library of 0.6 sends a first piece twice if that had to wait.
