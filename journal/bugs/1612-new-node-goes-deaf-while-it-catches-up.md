# 1612. A small node that has just started goes deaf while it catches up

- **Found by.** A trace of the fault check. It is one cause of bug 171, and what the fix of [1300](1300-copies-wait-for-the-collector-in-vain.md) had left.
- **How it showed.** Soon after a restart, calls to a node with 128 MiB took 0.8 s, although its turns were short. It lost contact with its peers, and gave up its leaderships and clients as slow. An `inp` took 5.1 s.
- **Cause.** The floor of the lasting heap starts at zero, and needs over 20 s to reach such a node's usual 45 MiB. Until then each large message waited its full 400 ms in vain, and other peers' messages waited behind it.
- **Fix.** After one such wait, the floor is the live heap, up to half of the memory. Clients' large writes still freeze it.
- **Measured.** In one run of 70 s each, with the same seed and faults, the full waits fell from 32 to 5, and all waiting from 13.6 s to 2.8 s.
- **Cost.** A follower's floor can reach at once a level that it used to reach after 32 s. With all of the large writes of [1021](1021-small-node-passes-its-memory.md) sent to one node, the other two peaked at 107 to 108 MiB before, and at 107 to 109 after.
- **Tests.** `server.TestOnlyOnePeersMessageWaitsInVainAtANewNode` and `TestAFloorCatchesUpOnlyWithinBounds`.
