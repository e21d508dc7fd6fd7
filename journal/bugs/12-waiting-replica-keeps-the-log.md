# 12. A replica that waits to be vouched for keeps the node's whole log

**Found by** the reviewer of replication, who wrote none of it.

**How it showed.** With one node dead and another rebooted, the rebooted node's log grew to 720 MiB under `--log-size 8MiB`, against 48 on the others.

**Cause.** Old entries after a checkpoint are copied forward so that their segments can go, but only once the replica had applied all that was committed. One that awaits vouching never does.

**Fix.** They are also copied for a replica that cannot apply: one that awaits vouching, is stateless or is leaving. Such tails can be large, so about 32 MiB are started at a time,
and the log must grow by twice their size before they are copied again. Otherwise each copy would make the others old, for ever.

**Test.** `consensus.TestAReplicaThatCannotApplyDoesNotKeepTheLog`.

**Cost.** While such a replica waits, the node writes up to half as much log again. One replica's tail of over 1 GiB, which needs a `--log-size` above that, is not copied and still keeps the log.
