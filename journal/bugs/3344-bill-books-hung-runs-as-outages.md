# 3344. After a rolling restart, the bill booked hung runs as outages

- **Found by** the tester of the operator's tools.
- **How it showed.** A restart of one second turned 66% of failures into 66% of outages.
- **Cause.** That of [3184](3184-bill-blames-a-harmless-outage.md).
- **Fix.** The same.
- **Tests.** `TestARunThatOutlastsARestartAndIsTakenBackIsNoOutages`.
