# 3602. A read that met an outage shortly before the time limit parked its healthy job

- **Found by** a tester of the core under long faults.
- **How it showed.** A job of 4 s under a limit of 5 s ended with an `rd` from a stopped shard, and failed five times. So did `shardline export`, and a Go handler's `Out`, whose wait for its outcome used up the maximum age's margin.
- **Cause.** The only evidence of a waiting call was the node's advice to move, which takes 1.5 s or more.
- **Fix.** Before it stops a run, a worker [asks whether the cluster owes it an answer](../workers/whose-fault.md#a-run-that-is-stopped-while-it-waits).
- **Test.** `TestARunThatWaitsForTheClusterAtItsMaximumAgeLosesNoTry`, `TestAScriptThatWaitsForTheClusterAtItsLimitLosesNoTry` and `test_owed_answers.py`. Their neighbours check that jobs which hang are still parked.
- **Cost.** A stop comes up to 0.75 s later if a call is open or a client is frozen. Each client of a worker's program keeps a socket to the gate.
