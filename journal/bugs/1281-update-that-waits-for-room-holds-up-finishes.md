# 1281. An update that waits for quota room holds up finishes

- **Found by.** A lead of the tester who checks records of requests, reproduced in a test of the leaders.
- **How it showed.** While no room could be booked, one client's growing update of a wide bag stopped the finishes that update that part, or the sum that it would create.
- **Cause.** A home has one `Try` under way to each part and one round for each pattern, and those waited for the room.
- **Fix.** A `Try` or a round waits at most two ticks for room, and not at all while an earlier one's request for it is still open. It is then logged without room, and its clients' growing updates go to the end of the queue, with those clients' later ones. A stand-in goes on asking for each one's room or refusal (`leader/stand_ins.go`). They rest for 100 ms at a time, and one `PutOff` entry lets any newcomers pass them all (`leader/put_off.go`).
- **What failed.** At first a deferred update stayed at the head of the queue, so finishes in later batches waited for the whole outage. Deferring after a second cost a finish that much for each batch ahead of it. Letting a finish's tuple stand for a client's made 1282 worse. The first case passed although the bug was there, since one gateway's HTTP requests count as one client.
- **Tests.** `TestAnUpdateThatWaitsForRoomHoldsUpNoFinish`, `TestAFinishPassesDeferredUpdatesOfAnotherBatchAndThoseKeepTheirOrder` and `TestAFinishPassesManyBatchesOfUpdatesWithoutRoom`.
- **Cost.** While room is lacking, a family logs one batch of waiting updates ten times a second.
