# 403. In a ring partition with a gateway, some nodes served no open request

- **Found by.** The tester of the core. Release 0.2 has it too.
- **How it showed.** Five nodes, one of them `--gateway-only`, each reached two others. Two or three answered no open request, and clients waited up to 9 s.
- **Cause.** Relays were drawn only from a shard's replicas and a node's Raft peers, so a gateway had none of the latter and was nobody's. Clients then spent 1.5 s on each such node, as in [417](417-clients-linger-on-the-wrong-side.md).
- **Fix.** Each try also goes through four members of any kind (`topology/detours.go`): for calls, for questions about leaders, and for requests to the catalog.
  A node that is asked about a shard that it does not hold asks the replicas in turn, since the only node that can relay to a leader need not have heard of it.
- **Test.** `sim.TestEveryNodeOfARingWithAGatewayServes`, which also passed on 300 seeds.
- **Cost.** Four more echoes per 300 ms for a silent stream, and more questions during an election. Clusters of over 32 nodes ask about leaders as before, and those of over 128 also relay as before.
