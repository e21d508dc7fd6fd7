# 3345. `recover` from an older program deletes settings

- **Found by.** The tester of the operator's tools, in release 0.7.
- **How it showed.** After a recovery with the program of 0.5, a bag had lost its tag and its rate, and a timed pause never ended.
- **Cause.** The command decodes the catalog and builds the next one, so it drops every field that it does not know. No node asked how old it was.
- **Fix.** Inspections and pauses say which version the program supports, and a node refuses any below its own. Releases before 0.7 name none. Refusing only the pause would not do: during an upgrade, the older nodes would be paused by then. Every run inspects all nodes first, and ends at a member's refusal.
- **Test.** `cluster.TestAnOlderProgramsRecoveryIsRefusedBeforeAnyNodePauses`.
