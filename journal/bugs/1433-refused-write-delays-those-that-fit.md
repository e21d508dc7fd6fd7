# 1433. A write that is too large for a quota delays those that fit

- **Found by.** The tester of the fixes to quotas and settings.
- **How it showed.** While one client kept offering such a write, small outs of that space and shard took 235 ms instead of 5 ms.
- **Cause.** A refusal waits for every shard's next booking, and waiting writes were decided strictly in order.
- **Fix.** Writes that fit pass those that can be neither admitted nor refused. Pieces of values, moves and the updates of wide bags keep their order among themselves. The small outs now take 3 ms.
- **Test.** `leader.TestAWriteThatFitsPassesOneThatAwaitsItsRefusal`.
- **Cost.** A write of over a tenth of the quota may be stored after a smaller one that was sent while it waited, even by the same client.
