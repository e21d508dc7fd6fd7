# 19. `in` lost a tuple to a time-out, or waited for unrelated shards

- **Found by** a reading of the journal, the closing notes and the manual's history.
- **How it showed.** The nodes froze just as `in '("job", ?)' --timeout 3s` had won. It exited with no `--id`, and the tuple was gone. In a keyed space with two of five nodes down, 9 and 17 of 30 commands got nothing from the live shards.
- **Cause.** Only a name could recover a take, and a named open take needs its name's home shard. The command gave a name to a pattern that looked directed, which in a keyed space it is not, and none to the others.
- **Fix.** From cluster version 3 the command uses no name. A take with an unknown outcome is [undone](../requests/undoing-takes.md), and the message has an `--id` that stands for the undo. The libraries' and HTTP's errors have it too.
- **Tests.** `TestTheErrorOfATakeThatWasCutOffFetchesItsTuple` for directed, open and keyed patterns, its twin in Python, and `TestATakeNamedAfterAnUndoMakesThatFirst` in `gateway`.
- **Cost.** The ID works for as long as the shard remembers the take, which is at least a day of the cluster's running, where a name lasted for good. The repeat may get another match, while the first is back in the space.
