# 76. A client with many claims, held or handed to a pool, cannot reconnect

**Found by** the reviewer of the clients, and by a tester who followed the others' leads.

**How it showed.** After 600,000 jobs that a pool had finished, or with 700,000 claims in hand, every greeting was refused as over the frame limit.

**Cause.** A Hello listed all of a client's claims, and a client forgot a claim only when it ended that claim itself.

**Fix.** From cluster version 3, a Hello lists 4,096 claims, and pings bring the rest, 16 at a time (`session/lists.go`, `_lists.py`). Each fits a small frame, so a slow link's handshake has time for it too.
Whenever a client's claims have doubled, the same pings ask which have ended. The gateway answers from the claims that it holds, and asks no shard. Having it announce each ending would have added a frame to ordinary finishes.

Below version 3, a Hello lists the 449,000 that are sure to fit, and old nodes let any others run out.

**Tests.** `session/lists_test.go`, `gateway.TestAPingListsFurtherClaimsAndAsksWhichHaveEnded`, `test_many_claims.py` and `test_engine.py`.

**Cost.** Two keys in a ping, and a comparison for each reply with claims. A Python client with over 4,096 claims follows no advice to move, since it moves only to a connection that holds them all.
