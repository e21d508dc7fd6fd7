# 2280. A worker panics if it is stopped just before a program's start

- **Found by.** `upgrade.TestLoneSlotsOfBothReleasesFindTheirResultsDuringAnUpgrade`, once, in its worker of 0.5. The worker's output was lost, but the cluster had kept the panic as the job's error, and the test had saved `status`.
- **How it showed.** SIGTERM came after a claim and before its program's start. The start failed without a process, and the worker then ended that process's session through a nil pointer. It exited with 2, and the job lost a try.
- **Fix.** The worker ends a session only if its process exists. That came with [sound processes](../workers/sound-processes.md), so only 0.5 has the bug. The upgrade test stops that release's worker with SIGUSR1.
- **Test.** `worker.TestAStopJustBeforeAProgramsStartIsAnOrdinaryError`, which panics with the old condition.
