# 1420. A cancel starts the last jobs that it should remove

- **Found by.** The tester of the fixes to wide bags.
- **How it showed.** One pattern matched members and last jobs, whose shard was down. Workers then got those.
- **Cause.** The fix of 1232 removed the members first.
- **Fix.** A cancel takes waiting matches early only from a shard on which no job of its space has a note. Otherwise it waits for the silent shard, as in 0.4, which is bug [1424](../bugs/1424-cancel-stops-at-groups-beside-a-dead-shard.md).
- **Test.** `TestACancelLeavesMembersWhileItCannotRemoveTheirLastJob`.
