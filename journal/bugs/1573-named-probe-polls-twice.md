# 1573. A named probe polls its home twice after an announcement

- **Found by.** A tester's reading of the fix to [1452](1452-strangers-wait-for-results.md).
- **How it showed.** Only in a unit test. With two answers on their way, an open `inp` with a request ID could have had two undecided attempts, and so taken two tuples.
- **Cause.** When the announcement ended, the take began to listen again, and its first poll went on.
- **Fix.** It first stayed in its pool. Since [1690](1690-dead-inp-takes-a-later-result.md), it starts only after the announcement.
- **Test.** `gateway.TestANamedOpenInpPollsItsHomeOnceAfterAnAnnouncement`.
