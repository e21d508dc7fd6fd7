# 412. Through a node of 0.1, `status` showed no node as upgraded

- **Found by.** The tester of the operator's tools.
- **How it showed.** One node had been forgotten, and `status` asked that one. The manual's search for a node that is not `upgraded` then named all of them.
- **Cause.** A node of 0.1 reports no member's version, and that was printed as if each ran 0.1.
- **Fix.** `status` says that the node which answered runs 0.1 and cannot tell, and to ask another (`cli/statustext.go`).
- **Test.** `upgrade.TestARollingUpgradeFromEachRelease`.
- **Cost.** None.
