# 414. On upgraded nodes, a worker of 0.2 failed if its jobs had all been moved to another space

- **Found by.** The tester of clients and connectors.
- **How it showed.** `work --until-done` of 0.2 waited 30 s and exited with "never had a job". On nodes of 0.2 it succeeded at once.
- **Cause.** The fix of 160 tallied moved jobs apart from cancelled ones, and left them out of the list of bags. Clients of 0.2 judge a bag's past by that list.
- **Fix.** The list's `removed` includes them again, and `moved` says how many of those they are, as `delayed` does for `claimed`. HTTP, which feeds the dashboard, gives the difference.
- **Test.** `TestMovedJobsCountAmongTheRemovedOfTheirBag`. `dashboard.TestCancelledMovedAndDelayedJobsAreToldApart` still holds.
- **Cost.** One more key in the list of bags.
