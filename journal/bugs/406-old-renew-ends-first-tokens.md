# 406. `credentials renew` by 0.1 or 0.2 ended the first tokens of new credentials

- **Found by.** The tester of the operator's tools.
- **How it showed.** `worker` was revoked under 0.1, and the upgraded cluster got new credentials. After a renewal with an older program, their `worker.json` was refused.
- **Cause.** The fix of [192](192-upgrade-brings-back-token.md) kept each first token's time of making in `node.json`, under a key that older programs drop.
- **Fix.** The time is in the subject of the credentials' authority, which every renewal keeps (`auth/certificate.go`). The key `made` is gone.
  The authority's start of validity would not do, since it is set back by a day and has only seconds.
- **Test.** `auth.TestFirstTokensKeepTheirAgeThroughAnOlderProgramsRenewal`.
- **Cost.** None.
