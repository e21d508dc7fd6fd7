# 1304. An open `inp` starves behind other nodes' blocked takers

- **Found by.** A trace of the fault check. It is one cause of bug 171.
- **How it showed.** An HTTP `inp` had no answer for 8 to 12 s, also while a hop took only 40 ms. Its probe found a match 20 times a second, and it got no offer.
- **Cause.** Tuples trickled onto 64 shards, and each went to a blocked taker at once. One was always on its way, so there was no instant of "none". The `inp`'s new pool was last in every shard's queue, so it had to wait until one shard had had a tuple for each other gateway. Each try began at the end of the queues again.
- **Fix.** A pool whose prober has seen matches for 200 ms has the shards put it first, once (`Hurry`, from version 5). A directed `inp` had that right already.
- **Test.** `sim.TestAnOpenInpEndsBesideATrickleToBlockedTakers`.
