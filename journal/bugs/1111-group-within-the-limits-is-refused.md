# 1111. A group within the limits is refused

- **Found by.** The work on quotas.
- **How it showed.** A group of 262,000 small members that alternated between two bags was refused as too large.
- **Cause.** A gateway never joined the runs of a group. Each member then carried the group's fields, and the command outgrew a log entry. In a keyed space, each also got a note of its own, as in bug 1006.
- **Fix.** Members join their bag's latest run on their shard. Order within a bag stays as it was.
- **Test.** `TestTheLargestGroupMayAlternateBetweenBags`.
