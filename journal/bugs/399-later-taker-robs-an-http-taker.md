# 399. A later taker got the job of a blocked HTTP taker

- **Found by** the tester of the core.
- **How it showed.** An unnamed HTTP `in` waited for a "gpu" job, and a library then waited for any job. One `out` stored a "gpu" job and a "cpu" job. The library got the first, and the HTTP caller timed out, in 18 of 18 rounds.
- **Cause.** Two fixes met. Since [16](16-dead-node-feeds-http-takes.md), such a take waits for an offer. Since [230](230-offer-hides-urgent-job.md), any take gets an offered match that is ahead of its own, because a pool's offer may be for nobody.
  The leader could not tell a pool's `Reserve` from one that stands for a waiting taker.
- **Fix.** A directed take now sends `Queue`, a `Reserve` that says so. If it has waited, its offer is firm, and no other take is given that match. An offer that is made at once still yields, since its taker has no place in any queue yet.
- **Test.** `leader.TestATakerThatWaitedByOfferKeepsItsMatchFromLaterTakers`.
- **Cost.** One more unlogged call in cluster version 3. During an upgrade, such takers may still lose their turn. If the taker's node has died, the match is set aside for half a second, as the manual says.
