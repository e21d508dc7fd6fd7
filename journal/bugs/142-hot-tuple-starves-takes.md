# 142. A take of a hot tuple starved once its space had had a priority

- **Found by** the tester of the core.
- **How it showed.** Beside 48,000 adds a second, 11 of 26 open takes of the counter waited over 5 s.
- **Cause.** An update replaced the picked tuple before the take was applied. Replicas took its successor only if no higher priority could exist, which they cannot tell for an open pattern.
- **Fix.** A leader that names tuples has already searched the higher priorities, and a match that is stored later may be passed over. So from cluster version 3, replicas take the successor of such a pick without that check.
  A pick that is made ahead of its `out` names no tuple, and is still checked.
- **Tests.** `TestATakeOfAHotTupleWinsInASpaceThatHasHadAPriority` in `leader`.
- **Cost.** What a logged take does has changed, so the bug remains until the cluster reaches version 3.
