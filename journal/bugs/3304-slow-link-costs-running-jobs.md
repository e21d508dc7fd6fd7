# 3304. A slow link costs workers their running jobs

- **Found by.** The tester of the clients' record, in release 0.7.
- **How it showed.** Packets took 1.4 s for 30 s, and workers of both libraries lost their jobs. They kept them if the link was cut for as long.
- **Cause.** A library closed a connection that seemed silent, and each greeting that got no answer in time. The node saw those closes, and took them for the worker's death. A try to reach a port also ended before such a round trip.
- **Fix.** While it has claims, a library leaves those sockets open until it has another connection, for at most the 220 s that a silent worker is spared. A try at a port lasts 3.25 s.
- **Not chosen.** A farewell frame before the close needs new nodes, and a reset can discard it. It would also hide a later death, which the open socket shows at once.
- **Tests.** `session.TestAClientWithClaimsHangsUpOnNoSilentNodeUntilItHasAnother`, and `test_slow_links.py`.
