# 3763. A job's `wait` for a stopped earlier stage cost it tries

- **Found by** the tester of the fix of [3602](../bugs/3602-call-near-the-time-limit.md). Release 0.6 has it too.
- **How it showed.** A job began `wait A --after B` about a second before its time limit, while B's shard had no majority. It was parked.
- **Cause.** The inquiry before a stop tried only the wait's own pattern.
- **Fix.** It tries each pattern that the wait names, in Go and Python.
- **Test.** `TestARunThatWaitsForAnEarlierStagesShardLosesNoTry` and `test_a_run_that_waits_for_an_earlier_stages_shard_loses_no_try`.
- **What is left.** A stage that only workers have named is unknown to the client, and is not tried. The case is `bugs/reported/left/3763_wait_for_a_stopped_linked_stage.py`.
