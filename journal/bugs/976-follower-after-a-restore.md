# 976. A follower doubles rows after a restore

- **Found by.** The tester of the operator's tools.
- **How it showed.** A folder had 2,000 rows for 1,000 results.
- **Cause.** Between parts, the folder kept nothing to check a cluster against.
- **Fix.** The folder keeps the state of its last part from each space. A cluster of another name must know that part's takes.
- **Test.** `TestAFolderRefusesAClusterThatLacksItsLastTakes`.
- **Cost.** An unrelated cluster is refused too, since nothing tells it from an older backup.
