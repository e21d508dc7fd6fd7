# 1185. Adding or draining a node started leases anew

- **Found by.** A tester, from a lead of an earlier one.
- **How it showed.** With no restart, leases of 60 s ended after 106 s once a node had been added and another drained.
- **Cause.** The time that a claim had used was in the log, but in no checkpoint. A new replica starts from one, and could lead before the next `Elapse`.
- **Fix.** At version 5 the ledger has it, in about three bytes for each claim that has used any. That also mends a leader that has just restarted, which the manual excused. The claim's own record was not used, because each change would then write the job again.
- **Test.** `TestALeaderGoesOnFromTheTimeThatItsCheckpointHas`.
