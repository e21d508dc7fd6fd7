# 3135. A worker with the wrong tag gets jobs in a batch

- **Found by.** The tester of steering in release 0.6.
- **How it showed.** A claim of several jobs with an open first field got those of a bag that required another tag.
- **Cause.** The gate looked only at the pick's first bag. So did the gate for the claims' memory.
- **Fix.** Both see the whole pick. The simulation checks every new claim against its bag's tag after each entry (`sim/gates.go`).
- **Test.** `sim.TestABatchHasNoJobOfABagThatRequiresAnotherTag`.
