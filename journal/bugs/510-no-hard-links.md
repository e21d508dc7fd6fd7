# 510. Without hard links, no leader was ever elected

- **Found by** trying other systems' public bug reports here.
- **Cause.** Checkpoints are linked into the store. Pebble's `vfs.LinkOrCopy` copies after most errors, but not after EPERM, which is what link(2) gives on a file system without hard links.
- **Fix.** `guardedFS.Link` reports that as unsupported, so Pebble copies. The repair of a damaged folder had the same call, and now copies too.
- **Test.** `store.TestCheckpointsNeedNoHardLinks`.
- **Cost.** On such a file system each checkpoint is written twice. That was not measured.
