# 3162. Removing jobs with large states freezes the cluster

- **Found by.** The tester of release 0.6 at its limits.
- **How it showed.** A `cancel` or `space empty` of 20,000 jobs with states of 17 KB stopped all nodes for about 20 s.
- **Cause.** One command deleted all the states, and each deletion walked all of its space's unsaved records, and added to them.
- **Fix.** The store sorts the unsaved keys of each family that is walked (`store/record_order.go`). From version 7 on, a command that deletes over 256 values posts them to its own outbox, whose deliveries carry one such message at a time. Idle puts end 256 to a tick, and an expiry is charged for its claim's values. The cancel then took 0.5 s and the emptying 0.1 s, with no election.
- **Test.** `store.TestAWalkMeetsOnlyTheUnsavedRecordsOfItsPrefix`, `machine.TestNoEntryDeletesAllTheStatesOfADroppedSpace`, `leader.TestIdlePutsEndAFewHundredAtATime`.
- **What is left.** A drop still lists its space's large states in one entry, and removes all its claims. Both are linear and were not measured at a million. One `Settle` deletes up to 256 values for each of its saves.
