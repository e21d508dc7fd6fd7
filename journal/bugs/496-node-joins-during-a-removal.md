# 496. `node remove ADDR` can succeed although that machine has just joined again

- **Found by** seed 902000 of the simulation, the only failure in the 2,000 from 900001. It was not shown on real processes.
- **How it shows.** A replaced node sets its data aside and joins as a new one, while an operator removes its address. The command succeeds 0.6 s after the join, and the machine is switched off.
  The cluster keeps a dead active member, and `status` says so. Its shard had three other replicas, and nothing was lost.
- **Cause.** By reading: the address is resolved once, to the earlier member. `machineOf` notices a successor only if that member is replaced, and not if it is removed.
- **Fix.** A command that was given an address ends with one more read of the members, and fails if another member at that address holds replicas or may be given some. That also covers a removal that had nothing to wait for, and `node drain`, which had the same gap.
- **Test.** `operator.TestAnAddressIsNotFreedIfItsMachineHasJoinedAgainMeanwhile`. It replaces the replay of the seed, which any change of the core turns into another story.
- **Limit.** A machine that joins after that last read is a new node, as it would be a second after the command's end.
