# 1262. A recovery from before a space blocks its loads after the upgrade

- **Found by.** The tester of the operator's tools.
- **How it showed.** Release 0.4 loaded a wide bag in a space that was made after a recovery. After the upgrade, the same file and a longer one were refused.
- **Cause.** Plans of 0.4 name no recovery, so the fix of 1173 took them for older than all.
- **Fix.** The look-up of a space names no recovery if its ID is from the catalog's present generation.
- **Test.** `TestARecoveryConcernsOnlyTheSpacesBeforeIt`.
- **Limit.** In a space that is older than the last rebuild, such a file is still refused, since nothing shows when 0.4 loaded it.
