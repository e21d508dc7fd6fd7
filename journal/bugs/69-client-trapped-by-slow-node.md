# 69. A Go client stays on the minority side while a node there counts as slow

**Found by** a record of requests under faults.

**How it showed.** Two nodes were cut off together, one of them slow. A third of the takes waited over 20 s for a tuple on the majority's side.

**Cause.** The slow node sent its clients to the only node that it heard. A session that followed such advice put the node that it left next in line, so it went to and fro between the two.

**Fix.** That node stays last in line. Python already tried it last.

**Test.** `session.TestASessionDoesNotGoBackToTheNodeThatSentItToAnotherCutOffOne`.

**Cost.** If the advised node fails between its trial and the move, the session tries the others before its old one.
