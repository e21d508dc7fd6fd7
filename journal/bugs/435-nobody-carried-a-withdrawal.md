# 435. In a chain partition, probes in the new space hung after a mover was killed

- **Found by** the tester of the fixes of moves and files.
- **How it showed.** Both shards answered through the caller's node and no tuple was on its way, yet `rdp`, `cancel` and `wait` timed out until the links healed.
- **Cause.** The same as for 432. The two leaders were out of each other's reach, and only the mover's gateway had carried messages between them. Nobody carried the shipment's end.
- **Fix.** A probe that waits for an overdue shipment tells its own gateway, which carries that outbox. This also brings a batch that had really left. See [the design](../requests/batches-between-spaces.md#a-batch-that-never-comes).
- **Tests.** `leader.TestAProbeTellsItsGatewayOfAnOverdueShipmentForAsLongAsItWaits` and `gateway.TestAProbeThatWaitsForAShipmentHasItsEndCarried`.
- **Cost.** While probes wait for an overdue shipment, each of their gateways gets two notices a second for its source, and asks both shards up to five times a second. The notice is new in cluster version 3.
