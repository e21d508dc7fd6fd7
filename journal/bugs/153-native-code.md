# 153. A Python worker in native code lost its job to a drain or a large reply

- **Found by.** The tester of the Python client.
- **How it showed.** Up to 8 of 15 workers got `ClaimLost` after `node drain`, and so did one that was sent 500 kB.
- **Cause.** A moved client dropped its connection before it made the next, and each step of that waited for a native call. A node closed any connection whose window stayed full for 10 s.
- **Fix.** The client greets the new node with its claims, and leaves the old one only then. If it has gained claims meanwhile, it holds new requests back and greets again. A node keeps a full connection that holds a claim, while its machine answers and memory allows. The limit on retransmission had also never changed once a poller had the socket, which is mended.
- **Test.** Python's `test_the_old_node_is_left_only_once_the_new_one_has_every_claim`, `server.TestAClientThatHoldsAClaimMayLeaveLargeRepliesUnread`.
- **Cost.** One system call every 1.5 s for each client with a claim. Before Linux 6.15, a machine that vanishes while its window is full may be found only after some minutes.
