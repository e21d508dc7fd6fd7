# 3601. A large save that waited for a stopped shard parked its healthy job

- **Found by** a tester of the core under long faults.
- **How it showed.** With two of five nodes down and a maximum age, a job that saved 3 MB was parked with "its worker died".
- **Cause.** The run was stopped and excused, but its release first waited for the state, without a bound. So the claim grew too old, and its shard counted a try.
- **Fix.** An ending waits for the state only while the claim has time left. A claim does not age while its shard has no leader, so that time counts from the shard's answer to a renewal. A fixed deadline was tried first, and would have dropped the newest state in every whole outage. The margin past the user's age is 3 s, up from 1 s. The same bound applies to the backstop of a time limit.
- **Test.** The saves in `TestARunThatWaitsForTheClusterAtItsMaximumAgeLosesNoTry` and `TestAScriptThatWaitsForTheClusterAtItsLimitLosesNoTry`. `TestAStateOutlastsAnOutageThatCoversTheMaximumAge` guards the renewal.
- **Cost.** A frozen worker's job comes back 2 s later. The unstored state is lost, as it was before.
