# 1196. A recovered copy stops the original cluster

- **Found by.** A tester of the fixes of recovery.
- **How it showed.** After `recover` was rehearsed on a copied folder, the original nodes served nothing. Either the copy ran at an address that was only in their `--join`, or they restarted while the copy's original was down.
- **Cause.** In bug 1171's fix, an address to join counted before the test for a rehearsal, and that test's result was only in memory.
- **Fix.** The test comes first at a removed node's address, and its result is saved in `identity` within about a second. A start with a new address in `--join` forgets it, so an operator who goes on with the copy can still point returning nodes at it. The advice no longer begins with emptying the real nodes' folders.
- **Test.** `TestARehearsalAtAnAddressToJoinDoesNotStopTheOriginals`, `TestARehearsalIsRememberedUntilTheNodeIsToldToJoinIt`.
- **Why 1171 stays fixed.** A branch passes for a rehearsal only if its member was heard in the node's own branch, at another address, within the last second. A survivor falls silent there when the recovery pauses it, so that takes two processes with one identity.
- **Cost.** At first the test came before every address to join, which widened [bug 1310](1310-earnest-recovery-passes-for-a-rehearsal.md). Only the last rehearsal is remembered. The cost that bug 1171 names remains.
