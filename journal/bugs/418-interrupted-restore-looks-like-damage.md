# 418. Ctrl-C in `restore` could say that the snapshot is incomplete

- **Found by.** The tester of the operator's tools.
- **How it showed.** Three of six interrupted restores ended with "store: the snapshot is incomplete", as if the backup were damaged. An interrupted `backup --verify` could pass over the rest of its last shard and succeed.
- **Cause.** `Backup.chunks` looked at its context twice for each chunk. If that ended between the looks, the chunks ended with no error.
- **Fix.** It looks once, and stops only after it has handed on that error (`backup/format.go`).
- **Test.** `backup.TestAnInterruptionLooksNeitherLikeDamageNorLikeSuccess`.
- **Cost.** None.
