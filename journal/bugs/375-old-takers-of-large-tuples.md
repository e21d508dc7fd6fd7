# 375. A library of 0.2 crawls through many takes of large tuples

**Found by** a tester of the fix of 85.

**How it showed.** Of 400 takes of 300 kB from a node of 256 MiB, 155 to 329 were served in 15 s. A node of 0.2 served all within 5 s.

**Cause.** The pacer gave each socket only about 1 MiB. A client that cannot follow `again` is hung up on when the pacer is full, and loses what waits there, so each connection delivered little.

**Fix.** Such a client's socket gets up to half of the share of unread replies, and it is hung up on past that, as in 0.2. The 400 takes need about 3 s.

**Test.** `server.TestAClientThatCannotRepeatRequestsIsSentItsLargeRepliesAhead`.

**Cost.** An old client that reads slowly holds as much of that share as it did in 0.2. No format changes.
