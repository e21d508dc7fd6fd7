# 1386. A wait never ends after restoring a recovered backup of 0.4

- **Found by.** The tester of the operator's tools. The fix of bug 914 brought it.
- **How it showed.** A recovery by 0.4 had lost a last job and kept its members. After a restore with this release, `wait` went on though all members were finished.
- **Cause.** A member's report runs until its last job arrives. A recount mends that, but only a rebuilt catalog started one, and a restored catalog is new.
- **Fix.** A restore marks the catalog if the backup has version 4, and the shards then count their groups once. Such a backup does not say whether it follows a recovery.
- **Test.** `TestGroupsOfAnOlderBackupAreCountedAgain`.
- **Cost.** A recount at the first start of such a restore.
- **Not chosen.** A recount at every upgrade would also cover a cluster that 0.4 both recovered and restored, and that is upgraded in place with such members left. It would hold back last jobs at every upgrade with open groups. That chain is [bug 1542](1542-wait-hangs-after-an-upgrade-in-place.md).
