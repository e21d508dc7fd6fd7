# 3134. A late HTTP `cancel` removes the next campaign's jobs

- **Found by.** The tester of steering in release 0.6.
- **How it showed.** A try that had waited at a frozen node removed 1,000 later jobs, although its repeat had been answered.
- **Cause.** An emptying deletes the request IDs, and the path has only the name.
- **Fix.** Every operation takes `space_id`. A cancel needs that or a cursor, whose first request only looks. See [the design](../requests/late-requests.md).
- **Test.** `httpapi.TestNoRequestOutlivesItsSpace`, which `TestEveryRouteThatNamesASpaceIsReplayed` makes every route join.
- **What is left.** A late HTTP take, write or move that has neither `space_id` nor a cursor still reaches the later space.
