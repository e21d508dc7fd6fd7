# 1009. Named takes of a wide bag wait for its home

- **Found by.** The tester of wide bags, and a reading of the manual's history.
- **Fixed.** An `rdp` waited for a dead home although parts had matches. While a home is silent, a probe now also watches every shard. `TestAProbeOfAWideBagFindsAMatchWhileItsHomeIsDown` shows it.
- **Open.** A take with a request ID enters each attempt at the bag's home, and so waits while that is down. This is bug 89 on a wide bag, and needs its fix: a record of attempts that outlives one shard. The home also has the record of attempt 0, so a name that may have been used while the bag was narrow would still need it.

## A design with witnesses, modelled and not built

All that a named take needs of its home is agreement on each attempt: which shard it goes to, or that the name is closed. A majority of five witness nodes could give that by one round of Paxos for each attempt. That outlasts any two dead nodes, and so would pass the case of 89. It cannot serve both sides of a partition, and nothing can, since each side might take a tuple for one name.

`models/take_witnessed.pml` holds with three witnesses and three ballots, in 1,056,560 states. Its broken variants show what makes the work large:

| Variant that fails | What follows |
|---|---|
| `OLD_DISK` | One witness that forgets lets a name take twice. So witnesses need the vouching, replacement, backup and recovery that only consensus groups have. They should therefore be a few groups with five replicas, and not a new kind of store. |
| `OLD_RECORD` | A name that may have a record at its home must ask that home. So the design serves only spaces that are made or emptied after the upgrade, or whose homes have handed all their records over. |

The second also limits 1009. Attempt 0 runs at the home without being entered anywhere, so a bag that widens must first hand over the names that its home knows. Entering attempt 0 with the witnesses instead would add a commit to every named take, and make a narrow bag's takes depend on other nodes.

The steps would be to let placement give some shards five replicas, to have `homeShard` choose among those in new spaces, and then to build the hand-over.

## An election among the shards, built and not kept

[89](89-named-open-takes-wait.md) has the design, its patch and the limits of any design. All 12 claims of this bug's case got a job. But a name that had taken `("member", -1)` while its bag was narrow took `("member", 0)` too, when it was retried beside the dead home. A wait is better than that.

The case's IDs are new, but only the home knows that. The least hand-over would be one bit, which a bag's parts get when it widens, and which says that no named take ever ran in it. That could pass the case. It would leave the bug in every bag whose workers began before it widened, and would put an election into each named claim of a wide bag.
