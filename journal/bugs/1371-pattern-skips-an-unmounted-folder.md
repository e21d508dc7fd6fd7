# 1371. A pattern passes over a folder that is not mounted

- **Found by.** The tester of the operator's tools.
- **How it showed.** `load 'lib/*/*.smi'` loaded half a library, and exited with 0.
- **Cause.** The search takes a broken link for a missing file.
- **Fix.** It fails at a broken link that it would have to follow, unless its name has an extension, as a stale log's has.
- **Test.** `TestAPatternDoesNotPassOverABrokenLinkToAFolder`.
