# 998. Updates and groups pass a quota

- **Found by.** The testers of wide bags and of groups, caps and values, and a reading of the journal.
- **How it showed.** Updates took a space to 110 times its quota in a wide bag, and 1.7 times in a narrow one. Groups took it to 1.7 times after elections.
- **Cause.** Updates booked no room, and only the home judged whether they grew. What groups had posted was only in the leader's memory.
- **Fix.** An update that grows books its operand where its match is: as it is logged, in a part's `Try`, or before a round creates its tuple (`leader/update_room.go`). A new leader counts its outboxes (`leader/posted_room.go`). No format changed.
- **Test.** `sim.TestAQuotaRefusesJustTheUpdatesThatGrow`, `sim.TestGroupsOnTheirWayKeepTheirRoom`.
- **Cost.** A finish's update waits if it is queued behind a client's update that waits for room.
