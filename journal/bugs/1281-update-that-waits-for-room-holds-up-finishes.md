# 1281. An update that waits for quota room holds up finishes

- **Found by.** A lead of the tester who checks records of requests, reproduced in a test of the leaders.
- **How it showed.** While no room could be booked, one client's growing update of a wide bag stopped the finishes that update that part, or the sum that it would create.
- **Cause.** A home has one `Try` under way to each part and one round for each pattern, and those waited for the room.
- **Fix.** After a second, the part logs the `Try` without the clients' growing updates, which the home sends again. A client needs no room to create a tuple if a waiting finish would create one as large.
- **Test.** `TestAnUpdateThatWaitsForRoomHoldsUpNoFinish`.
- **Cost.** Such finishes can take a second longer. One still waits behind a client's update of the very same pattern that would create a larger tuple than its own, until that gets room or times out.
