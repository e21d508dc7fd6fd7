# 1591. Removals in other bags make a shard deny a past

- **Found by.** The tester of a fix to bug 1192.
- **How it showed.** `wait` succeeded after a cancel. After takes from 3,200 bags of another space, it said that the pattern had never had a job.
- **Cause.** A full table of removals forgot every bag without a finished job, and kept no sign of that. Bags with keys of over 512 bytes have no tally at all.
- **Fix.** From version 5, the most crowded families make room, as they do among finished jobs. A pattern of types alone also goes by the lasting marks of claimed bags.
- **Test.** `TestCrowdedRemovalsLeaveOtherPastsAlone`.
- **Left.** A bag of the crowded family itself is [bug 1595](1595-crowded-removals-deny-a-past.md).
- **Limit.** A pattern whose first field is a wildcard still overlooks a bag with such a long key, if it has later values or that bag was never claimed from.
