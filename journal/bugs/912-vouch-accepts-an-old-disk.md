# 912. `node vouch` accepts a disk that is proved old

- **Found by.** The tester of the operator's tools.
- **How it showed.** Half of 60 confirmed tuples were lost after a vouch that `status` had suggested.
- **Cause.** `KnownOlder` ignored the proof that another node's witnessed start gives.
- **Fix.** It counts every replica in doubt while that proof stands.
- **Test.** `consensus.TestADiskThatLacksAWitnessedStartIsKnownToBeOlder`.
