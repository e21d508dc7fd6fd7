# 3184. The bill blamed an outage that cost nothing

- **Found by** the tester of worker loops, and as 3344 by the tester of the operator's tools.
- **How it showed.** A run kept its claim through a restart, and was later taken back or beaten by its copy. All its time was booked to outages.
- **Cause.** Any lost claim that was older than the connection was taken for an outage's.
- **Fix.** The shard's own word comes first: a take-back, or a copy that finished first. Shards now also name a copy that saved first. A maximum age that was reached on the present connection is no outage's either.
- **Tests.** `TestARunThatOutlastsARestartAndIsTakenBackIsNoOutages` and `TestARunThatOutlastsARestartAndLosesToItsCopyIsNoOutages`.
