# 149. 16,384 blocked takes hold up every other call of their client

**Found by** the tester of the Python client.

**How it showed.** With 17,000 tasks waiting for replies, the `out_many` that would wake them never ended. Go refused that write with `overloaded`.

**Cause.** Blocked calls could fill all of a client's slots.

**A first fix** kept the last 256 slots from blocked calls, and had Python cancel its oldest ones in turns. That lowered a documented limit and broke the order of takers, and was undone.

**Fix.** From cluster version 3 a client has 4,096 spare slots beyond its 16,384. Go and HTTP give them only to calls that cannot block.

Python queues further blocked calls, because programs that gather 100,000 takes rely on that. Its oldest 16,384 are never cancelled, and the others follow them in order, as in 0.2.
A queued take could wait for ever beside its match, so queued calls visit the cluster for a second each in spare slots (`_slot_queue.py`). None does so ahead of an earlier take of its pattern.

**Tests.** `session.TestBlockedCallsLeaveSlotsForOthers`, `test_many_calls.py` and five in `test_engine.py`. Both clients are tested at the cap of 20,480.

**Cost.** A Python client past the limit goes through its blocked calls once a second, and sends up to 3,072 cancels. A visit earns no place in line against other clients. Until the cluster has version 3, the libraries act as in 0.2.
