# 3526. A copy brought a torn state back

- **Found by.** A tester of the fix of [3449](3449-taking-back-ends-a-copy.md), which caused it.
- **How it showed.** The first run took a torn write back and failed. Its copy had begun from that write, and stored it again. All later runs failed, and a good job was parked.
- **Cause.** The copy was left running from a state that had been withdrawn.
- **Fix.** That change is undone, so the first run's save ends the copy again.
- **Test.** The script's rule that a holder's save ends its copy, in `machine/testdata/scripts/copies.txt`. The tester's case failed before, and passes.
