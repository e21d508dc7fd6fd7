# 700. A drain of a wide bag could run for ever without taking anything

- **Found by** `TestAKilledFollowerLosesAndRepeatsNothing`, in about one run of four.
- **Cause.** The check for priorities stepped from a shard to the next number. A wide bag's scan visits the home first and then the parts from the lowest, so stepping onto an empty home led back to a shard that had been checked.
  The check also missed some parts, so it took tuples before it refused.
- **Fix.** It asks the home apart, and its steps only ever go up.
- **Test.** `cli.TestDrainsToAFolder/wide_bags`.
