# 1452. A stranger's command waits a second beside a worker of scripts

- **Found by.** A tester of announced results.
- **How it showed.** With 1,000 matches waiting, `inp --timeout 500ms` timed out.
- **Cause.** A node cannot tell a stranger's new connection from that of a job in a container, so both wait for [announced results](../workers/announced-results.md).
- **Fixed.** An `rdp` of one tuple no longer waits if it has a match. `TestAReadProbeHoldsBackOnlyItsNone` shows that.
- **Undone.** An `inp` ran as an `in` meanwhile, which [lost tuples](../bugs/1690-dead-inp-takes-a-later-result.md). It cannot simply try first, since a shard records a take's "none".
- **Left open in 0.5.** Counts, listings, `inp`, takes of several tuples, and reads of what a result changes still wait, and fail with a shorter time-out.
- **Rejected.** Answering at the time-out would give a container's job a wrong answer. Telling jobs by their address fails behind a proxy.
- **Fix.** [Announcements are gone](../workers/order-of-results.md), so no node holds up a request for a result.
- **Test.** `gateway.TestAnAnnouncementIsDeclined`.
