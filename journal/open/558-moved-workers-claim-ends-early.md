# 558. A claim may outlive its worker's node by one lease, and not six

- **How it shows.** `go test ./internal/verify/sim -run KeepsMoving -leases 23` fails at cluster version 3. The job runs again and the late finish is refused, so it still counts once.
- **Cause.** The worker goes from one gateway to another and back, while the first still sees its old connection as open. A report of version 3 names no connection, so the second is never told of the return.
  Then the first dies, the leader changes, and the second calls the worker dead.
- **Version 4** has a narrower form, if a shard first hears of an abandoned connection after the real gateway has died. That is `STALE_HELLO` in [Leases](../leases.md).
- **Release 0.3** has the same logic by reading. Its own tree passes 150 seeds, with other timings.
