# 3300. A power cut emptied the file of a confirmed token

- **Found by** a tester of the core under power cuts.
- **How it showed.** After `token create` and a power cut on the operator's machine, the token was valid and its name taken, but its only copy had no bytes.
- **Cause.** Neither the file nor its folder was synced. `credentials create` and `renew` synced their files, but no folder.
- **Fix.** All three sync both, and a token's before the cluster hears of it.
- **Test.** `server.TestCredentialsAreSyncedWithTheirFolder` traces the commands, and fails without the fix.
