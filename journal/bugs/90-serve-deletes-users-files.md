# 90. `serve` deleted a user's own files

**Found by** the tester of the operator's tools, and a tester who followed the servers' leads.

**How it showed.** With `--data .`, a new node deleted the subfolder `data`, also when that held a stopped cluster. It deleted anything called `set-aside-…`, and replaced `identity` and `flags.json`.

**Cause.** The node went by names. "No identity, and something called `data`" passed for a node that had lost its identity.

**Fix.** A folder is a node's only if `identity`, `data/catalog`, a copy of either, or `restoring` passes its checksum. In any other folder, one of the node's names makes `serve` and `restore` refuse before
they write anything. That also covers `LOCK`, which locking truncates, and a user's `restoring`, which made `restore` delete `data`. Only names with the prefix and 16 hex digits are deleted as set aside,
and `data` is neither set aside nor deleted while it holds a name that no node makes. `dev` no longer replaces a foreign `addrs`.
Refusing every folder that is not empty would have been simpler, but a folder that also holds `node.json` or a log is ordinary use.

**Tests.** `cluster.TestANewNodeRefusesAFolderWithAUsersFileOfItsNames`, `TestANodeLeavesAUsersOtherFilesAlone`, `TestAUsersFileIsNotSetAsideWithDamagedData` and `cli.TestDataFolders`.

**Cost.** A node that has lost both identities and both catalogs waits for its operator, since it cannot know whether its data is the only copy. A new file in `data` must be listed in `cluster/ownership.go`.
