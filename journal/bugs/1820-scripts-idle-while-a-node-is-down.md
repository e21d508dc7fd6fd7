# 1820. While a node is down, every script takes a second longer

- **Found by.** A stress test.
- **Cause.** A slot went on only once every node had confirmed [its announcement](../workers/announced-results.md).
- **Fix.** Announcements are gone. Slots that share a bag [go on at once](../workers/order-of-results.md). Thirty slots did 140 jobs a second, and 142 with one of three nodes down.
- **Test.** `cli.TestSlotsThatShareABagDoNotIdle`.
