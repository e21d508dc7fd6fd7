# 3039. A lone slot took a dead worker's claims for company

- **Found by** the tester of worker loops.
- **How it showed.** After a worker of 80 slots was killed, the jobs of the only remaining slot saw none of their earlier results.
- **Cause.** With over 64 other claims, the slot did not look whose they were.
- **Fix.** It always lists them, beginning with a page of nine, which settles the question in a live fleet.
- **Tests.** `TestOnlyTheClaimsOfConnectedWorkersAreCompany` in `order`.
- **Cost.** Each worker of one slot in a large fleet makes one small listing when it starts, and after each moment without a job.
