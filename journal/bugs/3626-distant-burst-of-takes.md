# 3626. A distant client's burst of takes timed out on an idle cluster

**Found by** the tester of clients at the limits. No release had it.

**How it showed.** 2,000 goroutines took with a limit of 400 ms, 100 ms from the cluster, and 1,307 timed out. Release 0.6 served all in 170 ms.

**Cause.** The [limit on equal takes](../requests/cost-of-an-overload.md) began at 32 and doubled once in a round trip, however long that was.

**Fix.** The first limit is that many for each millisecond of the connection's quickest round trip, so it allows the same rate at any distance. The quickest counts, since an overload slows replies and greetings too. Python has no such limit.

**Test.** `session.TestTheFirstBurstToADistantNodeLeavesAtOnce`.

**Cost.** More of a distant client's first burst reaches an overloaded node. Each reply costs one more comparison.
