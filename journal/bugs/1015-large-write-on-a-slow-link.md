# 1015. A large write never crossed a slow link

- **Found by.** A tester of members and links.
- **How it showed.** Behind 8 Mbit/s, an entry of 3.9 MB was sent again and again, and the shard stopped when another node died.
- **Cause.** Heartbeats waited behind the entry, so the connection was doubted and replaced every 3 s, with the part that had arrived. Four more rules took a slow link for a dead one:
  a leader resigned though it needed that follower, a snapshot's chunk was repeated twice a second, a snapshot ended with each missed heartbeat, and a gateway moved a large call from route to route.
- **Fix.** A listener reports that a message is still arriving. [slow-links.md](../cluster/slow-links.md) says what follows from that.
- **Test.** `TestBothEndsSeeThatALargeMessageIsStillMoving`, `cluster/congestion_test.go` on a simulated network that now has bandwidth, and `TestALargeCallIsNotChasedFromOneSlowRouteToTheNext`.
