# 558. A claim outlived its worker's node by one lease, and not six

- **Found by** the simulation, and by a variant of the Spin model.
- **How it showed.** A worker changed nodes, and the new node died. The job ran again and the late finish was refused, so it still counted once.
- **Cause.** A shard took the connection that it had heard of last for the latest. It may first hear of an abandoned one after the real one's gateway has died.
  At cluster version 3 a report names no connection, so a return to a gateway that still saw the old connection went unnoticed too.
- **Fix.** [Clients number their connections](../jobs/leases.md#which-connection-is-the-latest), and without numbers none supersedes another. At version 3, a gateway reports a return as a departure and an arrival.
- **Limit.** Until an upgrade has reached version 4, the shard may be led by release 0.3, and nothing about connections can be logged. The first form remains for that time, like the other faults of 0.3's leases.
- **Tests.** `leader.TestOnlyTheEndOfTheLatestConnectionMeansThatTheWorkerIsGone`, `sim.TestAWorkerThatHasMovedKeepsTheLeasesOfItsNewGateway`, and `LAST_HEARD_WINS` in `models/leases.pml`.
