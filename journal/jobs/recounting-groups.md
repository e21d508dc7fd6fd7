# Counting groups again after a recovery

A group's counter is on one shard and its members are on others. A recovery may take either side back, which released last jobs early or never (bug 911).

| Option | Verdict |
|---|---|
| Reports name their members | That stops double counts, but a lost report stays lost. Each group would also need a set in place of a counter. |
| Each shard keeps a count for each group | It costs a write at every finish, and the counts of release 0.4's members would still have to be found from their notes. |
| Ask all shards for their members | Members in an outbox are missed or counted twice, since a sender does not know what has arrived. |
| A snapshot through the outboxes | Chosen. It costs nothing until a recovery, and stops no work. |

Only the last was built. Outboxes deliver once and in order, so a marker divides what each shard sent before its count from what it sent afterwards. A second round says that the members which were on their way have been reported too, and `models/recount.pml` fails without it. A third lets waits end only once last jobs have appeared.

It takes three messages for each pair of shards, and none if no shard has a group. Each shard reads all its notes and groups in one log entry. That takes about two seconds for 250,000 groups of two (bug 1263).
