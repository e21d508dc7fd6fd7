# 3384. A move that is given up may stay joint

- **Found by.** The tester of the fixes to the servers, by reading. It was shown only in a simulation.
- **How it showed.** With two unsound old voters, the leader refused to dismiss a successor that was unsound too. No other change of members can be made meanwhile.
- **Cause.** The rule that a voter leaves only if a sound majority stays also covered the way back to the old voters.
- **Fix.** An unsound successor may always go, if a majority answers (`consensus/membership.go`).
- **Test.** `consensus.TestASuccessorIsKeptForTheSakeOfUnsoundVotersOnlyIfItIsSound`.
- **What is left.** A sound successor stays until a majority of the old voters is sound, since the group may need its copy.
