# A move without a cursor, and the trails of named takes

## The problem

Such a move was late in seven of the 13 [long fault checks](../checks/long-fault-checks-of-0.6.md). It took up to 17 round trips and a look-up of its target, and each retry repeated the look-up and up to five of the trips ([3500](../bugs/3500-short-tries-go-on.md)).

## The design

**The first try is shorter.**

| Change | Trips saved |
|---|--:|
| HTTP uses the target's remembered ID. A leader refuses a dropped one without a record, so the name stays open for the right ID. | The look-up, which is 2 |
| A named take that does not wait asks for a reservation while it reads the name's record. | 2 |
| A move without a match asks about arrivals while its "none" is logged, and confirms a wide bag's span beside that. | 2 to 4 |

The savings are counted from traces of the simulation, whose client makes no look-up. With 64 shards and trips of 0.4 s, a move of one tuple went from 6.0 to 5.2 s, and one of none from 3.6 to 2.8 s. A named `inp` that finds a tuple went from 3.6 to 2.8 s. Seven of a move's trips are its shipment's four commits, which stay.

**A retry needs one read.** A take that has outlived its try tells the other gateways of its attempt, or that its move has ended and all batches have arrived. Both facts stay true, so a memo may be late or lost. The retry asks only the attempt's shard or the name's home, behind a read barrier, which shows that the space has not been emptied since ([3660](../bugs/3660-deposed-leader-repeats-a-named-take.md)). `models/take_named.pml` already lets any past value of the record reach any gateway at any time, so the model is unchanged.

A gateway sends at most one memo to each other in a tick, and none in a cluster with more than 64 gateways. A retry without a trail works as before.

## Options that lost

| Option | Why not |
|---|---|
| Read the name's record without a barrier. This was built. | A retry took three trips, but four on a new stream, as after every change of leader. 16 of the test's 48 cases still failed, some of them by the undone shipments. |
| Tell the other gateways the answer itself | It could outlive an emptying or an acknowledgement, so it needs the read anyway. |
| Keep the answer at the name's home | A take's tuples would have to follow their acknowledgement there. |

**A wrong guess** was that a retry's look-ups were the whole cause. The moves that never ended were those whose tries closed each other's attempts.
