# 3303. Nodes cannot connect over links of 0.3 s

- **Found by.** The tester of the clients' record, in release 0.7.
- **How it showed.** A cluster with TLS served over links of 0.3 s each way, but restarted nodes never rejoined it.
- **Cause.** All three round trips of a handshake had 1.5 s together, which the manual allows for a single packet.
- **Fix.** Each round trip has time for two such packets. A second TCP try begins halfway through the first, so a healed network is found as soon as before. A wait that grows with failures would have delayed that, and one measured from TCP's round trip would miss the delay behind a proxy.
- **Tests.** `peer.TestAPeerIsReachedOverASlowLinkAndSoonAfterACut` and `peer.TestEachRoundTripOfAGreetingHasItsOwnTime`.
