# 3672. The weight of entries never reached consensus

- **Found by** a developer, by reading.
- **How it showed.** It was never seen. A slice of applying went by bytes, although [1007](1007-cheap-looking-requests.md) meant it to count the tuples of column blocks.
- **Cause.** `cluster.replica` wraps each machine, and did not pass `LastWeight` on. The test of 1007 asked the machine directly.
- **Fix.** It passes it on. Loads of columns are so applied in more and shorter turns, until the slice has grown. That was not timed.
- **Test.** `cluster.TestConsensusAsksAShardForTheWeightOfItsEntries`.
