# 432. After a disk filled during a move, probes, `cancel` and `wait` in the new space hung

- **Found by** the tester of the fixes of moves and files.
- **How it showed.** With all nodes up and every tuple in one space or the other, calls without a match timed out until the disk had room.
- **Cause.** The same as for 435: since the fix of 262 a target learned of a shipment's end only from the source leader's ordered deliveries. A full shard turned all of those away.
- **Fix.** A full shard lets in a delivery that only ends shipments. A withdrawal also counts ahead of its turn, since a finish's parcel or another announcement may stand before it.
  The gateway of a waiting probe fetches such messages from the source. See [the design](../requests/batches-between-spaces.md#a-batch-that-never-comes).
- **Tests.** `leader.TestAFullShardHearsThatAShipmentHasEnded`, `leader.TestASourceHandsOutTheEndsOfItsShipments` and `gateway.TestAProbeThatWaitsForAShipmentHasItsEndCarried`.
- **Cost.** A full shard logs one small entry for each shipment that it had expected. In cluster version 3, `Carry` has a further field, and a `Deliver` may act on a message out of order.
  A batch that has really left still keeps its probes waiting until there is room for it.
