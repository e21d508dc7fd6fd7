# 452. `status` hid lost redundancy when a node had moved to a dead node's address

- **Found by** the tester of the operator's tools. Release 0.2 has it too.
- **How it showed.** "Do not reboot" was missing, half the time so was "fewer than their 3 replicas", and the dead node was shown leading shards.
- **Cause.** A shard's status names its replicas by address, so both members counted as up or both as down.
- **Fix.** Shards list a silent member that shares an address by its ID. Its row keeps the address, which `node remove` needs to refuse it as ambiguous, and gains `listed_as`. The advice, the table and the dashboard go by that.
- **Test.** `cluster.TestStatusTellsALostNodeFromTheOneThatHasItsAddress`.
