# 158. The Slurm script hung after a failed first job, or in a restore

**Found by** the tester of the operator's tools.

**How it showed.** Server 0 waited for an address of the earlier job. In a restore, the servers that started first never joined. Three servers refused `--shards`.

**Cause.** The script read the addresses once, stale ones included, and gave all flags to all servers.

**Fix.** An address counts only while its server holds its lock. An empty server starts again whenever the addresses change, until it has joined, which also covers a peer that dies meanwhile. Only the founder gets `--shards` and `--replicas`.

**Tests.** `server.TestSlurmServersFoundOrJoinInAnyOrderAfterAFailedJob`.

**Cost.** In a server's first job the script stays as its parent.
