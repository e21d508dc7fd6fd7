# 1176. `recover --accept-loss` gives up more than its dry run showed

- **Found by.** A tester of the operator's tools.
- **How it showed.** A healthy node restarted between the two commands. It was shut out, and 236 of 1,000 tuples were lost.
- **Cause.** Consent was tied to no list.
- **Fix.** The dry run leaves its list in each node's identity. A run with `--accept-loss` refuses, before it pauses anything and again after, if it would give up more. Entering the branch clears the list. A flag that names the list would have guarded only those who used it, or broken every runbook.
- **Test.** `TestARecoveryGivesUpNoMoreThanWasListed`.
- **Cost.** A list from an earlier outage that ended without a recovery still counts, so the operator must list again. A run with no list before it accepts what it finds, as before.
