# 2810. New backups built on a damaged file, and called themselves whole

- **Found by.** [A try at breaking backups](../checks/breaking-backups-and-rates.md), which flipped one bit of a history's first layer.
- **How it showed.** `--verify` reported the damage. Each later `backup` to the folder still said "is a whole backup", and none could be restored. A shard that only grows never leaves its first layer, so that lasted for ever.
- **Cause.** A new instant checked only the sizes of the layers below it.
- **Fix.** A single backup reads them first, and treats a damaged one as missing. Continuous backups read them beside their work, at their start and then daily, since reading everything each minute would undo their gain.
- **Left.** Under `--every`, damage can go unseen for a day. A single backup now reads as much as `--verify` does.
- **Test.** `backup.TestAnInstantDoesNotBuildOnADamagedLayer`.
