# 3450. A wrong address in a job was excused for ever

- **Found by** the tester of the fixes to saves and blame, as a lead from the code. The fix of 3030 caused it.
- **How it showed.** A script whose command had a wrong `--addr` was handed back without losing a try.
- **Cause.** Every client in a job told the worker of its outages, wherever it pointed.
- **Fix.** A client that has none of its worker's addresses tells of nothing until a node has answered it. If it only has other names for the same nodes, the worker's own outage still excuses the run.
- **Tests.** `TestAWrongAddressInAJobCostsATry` in `cli`, and `test_an_address_that_never_answers_is_trouble_only_if_the_workers`.
- **Cost.** A job loses a try if it cannot reach a second cluster at all, or one dead node under another name.
- **What remained.** A handler that let such a client's own error escape was [3372](3372-wrong-address-in-a-handler.md), and Python's `work` was [3692](3692-python-child-forgets-its-workers-nodes.md).
