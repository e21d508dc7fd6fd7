# 1002. `held` stalls a half-upgraded cluster

- **Found by.** The tester of the operator's tools.
- **How it showed.** `held` never ended, workers waited for up to 18 s, and `status` omitted bags.
- **Cause.** `Shown` is an array, and grew from two fields to four in release 0.4.
- **Fix.** It is read in both shapes, and written in that of the shard's version. An answer that cannot be decoded still restarts its stream: later answers may refer to its tuples, and a refusal would wrongly say that nothing happened. A node of 0.4 still cannot read the answers of a cluster at version 3.
- **Test.** `TestARollingUpgrade`, from 0.3 and from 0.4, lists claims through every node.
