# 193. A restored revocation of 0.1 hid new credentials

**Found by** the tester of the operator's tools.

**How it showed.** A backup of 0.1 with `worker` revoked was restored with new credentials, and their `worker.json` was refused.

**Cause.** Records were amended only at a raise of the version, and a restored cluster starts at the latest.

**Fix.** `restore` dates such records with the time of the backup, as in [192](192-upgrade-brings-back-token.md).

**Tests.** `backup.TestARestoreDatesARevocationByName`.

**Cost.** None.
