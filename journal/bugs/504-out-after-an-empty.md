# 504. An `out` that began after its space was emptied could end as unknown

- **Found by** the second checker of the promises. It was the price of [103](103-out-meets-empty.md).
- **How it showed.** A client still had the old space's ID, and a fault made it or its gateway send the `out` twice. It got `outcome_unknown`, although no copy could have run.
- **Cause.** Any resend that met a dropped space was called unknown. Nobody looked.
- **Fix.** A slot's record outlives its space, and a shard that has dropped the space runs nothing more in it. So a missing record, above the floor of forgotten ones, proves that no copy ran there.
  A gateway that has sent its call twice asks that shard (`Inquire`). A client that has used two connections repeats the write with `check`, and its gateway asks all shards, since the space's keys are gone.
  Names go with their space, so a named `out` or `update` now also leaves an empty record in its slot.
- **What failed.** The first version had a test for each layer and none across them. The leader refused every confirmed call in a dropped space, `Inquire` too, so nothing had changed. The second checker showed that, and that named writes were left out.
- **Options not taken.** The reply could say how long the space has been gone, for the client to compare with its first send. A node hears of a drop late, so a write just after it would still be unknown, and an answer would depend on clocks.
  A gateway could ask before every `no_space`, which needs nothing of clients. But then one shard that is down would hold up the first write of every client after an empty.
- **Tests.** `sim.TestAnInquiryTellsWhetherAWriteRanInAnEmptiedSpace`, `machine.TestOnlyARequestWithoutARecordHasMissedItsSpace`, `gateway.TestShardsAreAskedWhetherAnEarlierCopyRanInADroppedSpace`, `session.TestAnOutThatWasSentTwiceAsksWhetherItRanInADroppedSpace` and its twin in `test_engine.py`.
- **Cost.** Such a write waits for every shard, up to its own time limit.
- **What is left.** A named `move` that was sent twice stays unknown, since its attempts have their own use for the slot's record. So does a `move` whose target was dropped, and a write that is cancelled first.
