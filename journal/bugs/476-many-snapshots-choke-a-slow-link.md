# 476. Sixteen large copies at once choked a slow link with resends

- **Found by** the tester of the change that caused it, which was meant for [171](../checks/five-replicas.md#runs-on-32-idle-cores). No release had it.
- **How it showed.** With 24 bags of 8 MiB among tiny shards at 100 Mbit/s, shards waited 32 to over 60 s for a majority, where they had waited 19 s.
- **Cause.** Small snapshots opened places that large ones filled. Each stream resends a chunk after 0.5 s without progress, so 16 of them offered more than the link could carry. I had bounded their memory, and not thought of their resends.
- **Fix.** The change was undone, since this is worse than the stall that it shortened.
- **Test.** `consensus.TestSmallSnapshotsOpenNoFurtherStreams`.
