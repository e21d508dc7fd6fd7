# 96. A shard whose ledger passes 8 MiB can never be copied, and its backup cannot be restored

**Found by** the tester of the shards' state.

**How it showed.** With 920 busy spaces, a node that had lost its disk never got its replica. A backup was called whole, and the cluster restored from it never served.

**Cause.** A snapshot never split a record, and a message carries at most 8 MiB. The receiver dropped the packet in silence. Packs with long lists of bags or of ended claims could do the same.

**Fix.** The exporter sends any value that would take its chunk past 8 MiB in pieces of 1 MiB, whatever kind of record it is, and the importer joins them. Backups use the same chunks,
so they no longer meet their own limit of 64 MiB either. A packet that cannot be decoded is now logged.

**Tests.** `store.TestRecordsOfAnySizeTravelInBoundedChunks` and `consensus.TestARecordThatIsLargerThanAMessageIsCopied`.

**Cost.** Snapshots gain a kind of key, which earlier releases refuse. It appears only where they could not receive the record at all. Backups have it only from cluster version 3 on.
