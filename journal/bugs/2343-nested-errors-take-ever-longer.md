# 2343. Nested calls that raised took ever longer

- **Found by** a tester of release 0.6.
- **How it showed.** Where futures submitted calls that raised, and each worker had one process, every such call took longer than the last.
- **Cause.** A call that had raised was left to workers whose only processes were waiting for it. That wait counted towards the length of calls, which set the next wait.
- **Fix.** A call that another call submits is marked after its header, and its exception stands at once. Its parent is still tried on other workers.
- **Tests.** `test_a_call_that_a_call_awaits_is_left_to_no_other_worker`.
- **Cost.** A parent that catches the exception keeps that of a broken worker. Workers of release 0.6 do not mark their calls.
