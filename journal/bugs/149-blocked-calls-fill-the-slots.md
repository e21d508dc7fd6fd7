# 149. 16,384 blocked takes hold up every other call of their client

**Found by** the tester of the Python client.

**How it showed.** With 17,000 tasks waiting for replies, the `out_many` that would wake them never ended. Go refused that write with `overloaded`.

**Cause.** Blocked calls could fill all of a client's slots.

**Fix.** In both libraries, and so over HTTP, calls that may block leave the last 256 slots to others. Go refuses the next one, and names the limit.

Python queues it, because programs that gather 100,000 takes rely on that. But a queued take could then wait for ever beside its match. So each second, the longest blocked calls are cancelled
to make way, and are queued anew once the cluster has confirmed that they took nothing.

**Tests.** `session.TestBlockedCallsLeaveSlotsForOthers`, `test_many_calls.py` and `test_engine.py`. Two older tests filled every slot with blocked calls, and now fill them with probes.

**Cost.** Go's limit for blocked calls falls from 16,384 to 16,128. A Python client past it sends up to 4,096 cancels a second, and those calls lose their place in line.
