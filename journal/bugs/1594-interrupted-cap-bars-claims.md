# 1594. An interrupted `bag set --keep` leaves claims barred

- **Found by.** The fixer of bug 908, as what that fix leaves.
- **How it showed.** The command and its node both died while it waited for a shard. The bag had no cap, but its claims were refused. Their error names the way out, which is `bag set PATTERN --keep all`.
- **Cause.** Only the gateway that has set a bar lifts it.
- **Fix.** The catalog records the intent first, and the leader of the bag's home completes it. See [versions of settings](../requests/versions-of-settings.md).
- **Test.** `sim.TestAnInterruptedCapIsSetWhollyOrNotAtAll`, `sim.TestLeadersCompleteACapOnceItsShardsAreBack`.
