# 150. Finishes stall while two leaders are more than one relay apart

**Found by** the tester of the core.

**How it showed.** With four nodes cut into a chain, a tenth of the finishes got no answer, although their node served both of their shards.

**Cause.** An outbox reaches the other leader directly or through one node.

**Fix.** A gateway that is told of a stall carries the messages itself (`gateway/carriers.go`). So a finish or move is answered whenever its own node reaches both shards, whatever lies between them.
Messages are numbered, so it does not matter how many carry them.

**Test.** `sim.TestAFinishIsAnsweredIfItsGatewayReachesBothShards`.

**Cost.** The unlogged call `Carry` of cluster version 3. The first such finish takes a second, and later ones up to 0.2 s. Messages that no request waits for any more go with the next one, or when the links heal.
