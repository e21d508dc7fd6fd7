# 901. A last job runs before its members, after a move or an undone take

- **Found by.** A review of the manual's caveats.
- **How it showed.** Moving a campaign released every last job at once. After an `in` that could not print, a last job saw 5 of 20 results.
- **Cause.** A move to another space dropped the members' notes. A take was reported before it could be undone, and the undo left the group out.
- **Fix.** A move's runs carry their group and its space. Members end if their new space is dropped, even on their way there. The report of an unnamed take waits until its slot's record changes, or for 3 s. Reports have a sign, so an undo always rejoins its group.
- **Test.** `TestAMovedMemberStaysInItsGroup`, `TestMembersEndWithTheSpaceThatTheyWereMovedTo`, `TestAMemberWhoseTakeIsUndoneStaysInItsGroup`, and the simulation with two planted bugs.
- **Cost.** After an `in` or `cancel` of a member by a client that then stays idle, the last job and a `wait` come 3 s later.
- **Tried.** A hold of 10 s broke the simulation's bound of 5 s on blocked requests.
- **Left.** An undo after the last job has appeared is [bug 1161](1161-late-undo-of-a-member.md).
