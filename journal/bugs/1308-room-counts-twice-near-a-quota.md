# 1308. Writes just under a quota wait for seconds

- **Found by.** Tracing the slow requests of the fault check, for bug 171.
- **How it showed.** Writes that nearly filled a quota took 3 to 6 s. In a test without delays, twenty groups took 5.9 s to fill one. A trickle of groups through a space also kept a large write waiting for as long as it went on.
- **Cause.** The sender of a group or a move booked its room for about 1.5 s after it had arrived, as did the receiver. So each round gave out only half of the room that was left, and began another wait.
- **Fix.** The sender asks the receiver with a `Measure`, whose answer says whether shard 0 has logged all that it holds. It frees the room after its next booking, which is sure to see the receiver's. The old rule stays for a receiver that grows faster than it books. `models/posted_room.pml` checks the handover, and was written after the code.
- **Rejected unbuilt.** A shorter timer only guesses that the receiver has booked. A refusal after a time limit would refuse writes that fit. If undecided writes reserved their room, two of them would wait for each other.
- **Tests.** `TestGroupsThatFillAQuotaAreAllDecidedSoon`, `TestGroupsThatPassThroughASpaceDoNotStarveALargeWrite` and `TestAShardSaysWhetherItHasBookedWhatItHolds` in `leader`.
- **Cost.** While a space has over a tenth of its quota, a shard that has sent it groups or moves makes up to one unlogged call a tick to each receiver, and may book sooner. That was not timed.
- **Limit.** Room still counts twice for a tick and a few round trips, and shards do not take turns. See [171](../open/171-five-replicas-break-the-bound.md).
