# 1540. After a restore, `load` blames a recovery from before its space

- **Found by.** The tester of the operator's tools.
- **How it showed.** A space was made after a recovery, backed up and restored. Loads of its wide bag were then refused.
- **Cause.** The fix of bug 1262 goes by the catalog's generation, which a restore starts anew.
- **Fix.** A backup also passes on the ID from which spaces are younger than its recoveries.
- **Test.** `TestARestoreBlamesNoSpaceOnARecoveryBeforeIt`.
