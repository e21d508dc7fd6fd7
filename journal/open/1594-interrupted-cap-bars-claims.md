# 1594. An interrupted `bag set --keep` leaves claims barred

- **Found by.** The fixer of bug 908, as what that fix leaves.
- **How it showed.** The command and its node both died while it waited for a shard. The bag had no cap, but its claims were refused. Their error names the way out, which is `bag set PATTERN --keep all`.
- **Cause.** Only the gateway that has set a bar lifts it.
- **What is left.** No fix was built. A bar that lapses would bring back the loss of bug 908, since a paused gateway may have the cap recorded at any later time. The catalog would first have to log that it refuses that attempt, or else log the intent, so that a leader can complete it.
- **Case.** `bugs/reported/found/1594_interrupted_cap_bars_claims.py`.
