# 1281. An update that waits for quota room holds up finishes

- **Found by.** A lead of the tester who checks records of requests, reproduced in a test of the leaders.
- **How it showed.** While no room could be booked, one client's growing update of a wide bag stopped the finishes that update that part, or the sum that it would create.
- **Cause.** A home has one `Try` under way to each part and one round for each pattern, and those waited for the room.
- **Fixed so far.** After a second, the part logs the `Try` without the clients' growing updates. The home moves those, with their clients' later ones, to the end of its queue. A client needs no room to create a tuple if a waiting finish would create one as large as any client's.
- **What failed.** At first a deferred update stayed at the head of the queue, so finishes in later batches still waited for the whole outage. The first rule for creating also made 1282 worse.
- **Tests.** `TestAnUpdateThatWaitsForRoomHoldsUpNoFinish`, `TestAFinishPassesDeferredUpdatesOfAnotherBatchAndThoseKeepTheirOrder`.
- **What is left.** A finish waits about a second for each batch of waiting updates ahead of it. Up to 4.2 s was seen. By reading, it also waits behind a client's update of the same pattern that would create a larger tuple than its own, until that gets room or times out.
- **To try.** Have a part defer at once while its last booking has stalled, and have the home send deferred updates only once a tick.
- **The case does not show it yet.** It passes, perhaps because one gateway's HTTP requests count as one client and so move together. Try it with a connection for each update.
