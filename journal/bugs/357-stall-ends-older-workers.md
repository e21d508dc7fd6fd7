# 357. A worker of 0.2 exited while the shard of its results was down

- **Found by.** The tester of the Python client's fixes.
- **How it showed.** It ended with `outcome_unknown` and 17 of 64 results, where on nodes of 0.2 it waited.
- **Cause.** The fix of 67 counts stalled finishes in the gateway's share. Past it, a client that cannot resend was refused, and no loop of 0.2 repeats that refusal.
- **Fix.** Stalled calls no longer get such a library's finish, `out` or update refused. Its finishes past the share count as backlog, which bounds them. See [the design](../requests/waiting-for-a-shard.md).
- **Test.** `sim.TestAnOlderLibraryWaitsForTheShardOfItsResults`.
- **Cost.** While older workers overfill the share, their node slows all large writes, as in 0.2. No format changes.
