# 3146. Moves pass a quota many times over

- **Found by.** The tester of steering in release 0.6.
- **How it showed.** Eight moves at once left up to 8 times the quota, and one beside a new priority 16 times.
- **Cause.** Each step read the room that was left and reserved none, and a draining step did not even read it.
- **Fix.** A move reserves the bytes of its pick before it is logged, and keeps them until the batch has left (`leader/shipping_room.go`). One that has to ask first frees its tuples, and picks again. The same cases then left 1.03 and 1.0 times the quota.
- **Test.** `sim.TestMovesAtOnceShareTheRoomOfAQuota`, which checks the size after each entry.
- **Rejected.** Reserving a step's whole budget on arrival. A move of three tuples would then get other writes refused in an empty space.
- **Cost.** A batch may need a second booking. A tuple that does not fit is refused, as in an `out`.
- **What is left.** The saves that travel with jobs are not reserved.
