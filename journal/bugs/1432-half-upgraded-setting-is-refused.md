# 1432. In a half-upgraded cluster, concurrent settings of a bag get `outcome_unknown`

- **Found by.** The tester of the fixes to quotas and settings.
- **How it showed.** 13 to 37 of 180 concurrent calls of `set_bag` failed in a healthy cluster with one node of release 0.4.
- **Cause.** Since the fix to bug 1290, the catalog refuses a choice that another has overtaken, and expects the gateway to ask anew. That of 0.4 does so for pauses and quotas, but not for bags.
- **Fix.** The catalog accepts a bag's setting from such a node as long as it gets that node's reports.
- **Test.** `cluster.TestBagSettingsOfEarlierReleasesMayRace`.
- **Cost.** A late setting of a bag from a node of 0.4 can undo a newer one, as in that release, if the node still or again counts as up.
- **Rejected.** Skipping the check below cluster version 5, which would also take it from the upgraded nodes.
