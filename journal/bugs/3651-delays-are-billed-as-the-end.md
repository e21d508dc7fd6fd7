# 3651. A wait for delayed jobs was billed as the end, with advice to use second copies

- **Found by** a tester of the operator's tools.
- **How it showed.** At 0.5% done, 86% of the bill was "waiting for the last jobs".
- **Cause.** A loop tells the end from a pause or a rate by looking for a match, and a delayed job is none.
- **Fix.** `status` and the dashboard name the delays while they are most of a bag's remaining jobs, and the false advice is gone.
- **Test.** `TestSlotsThatWaitForDelayedJobsAreToldSo` fails without the fix.
- **What is left.** The time is still booked under `end`, as the manual defines that. To book it as idle, every waiting loop would have to count its bag on all shards at each report, and such counts already fill the servers at a large campaign's end. The tester's case asks for that, and still fails.
