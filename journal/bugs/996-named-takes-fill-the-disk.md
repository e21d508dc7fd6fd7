# 996. Takes with IDs fill the disk from inside a quota

- **Found by.** A reading of the journal.
- **How it showed.** 450 MB passed through a space with a quota of 5 MiB, and another space then got `disk_full`.
- **Cause.** Nothing counted the tuples that named takes keep, and HTTP could not acknowledge them.
- **Fix.** From version 5 each shard adds them up, and books that beside its size. Writes are refused at twice the quota, or 64 MiB. HTTP has `acknowledge`. Counting them in the size would leave a drained space full. Named claims and updates are bug 1110.
- **Test.** `sim.TestNamedTakesKeepOnlySoMuchUnderAQuota`.
- **Cost.** A program that names its takes and never acknowledges them now stops in a space with a quota.
