# 3001. Preemptions without notice delete a job's save

- **Found by.** A tester who followed up suspects in the code.
- **How it showed.** After four kills of its worker between two saves, a job started from the beginning.
- **Cause.** Deaths counted as tries, and the shard dropped the state before the last one, as in [3000](3000-broken-machine-deletes-saves.md).
- **Fix.** The same: no failure deletes a state.
- **Test.** The machine's script "deaths park a job with its state".
