# 820. One client's cancelled takes got other clients refused

- **Found by** the simulation, with seed 7100026. A client with 25 KB of probes got `overloaded`, although it had less than an equal part of its gateway's share.
- **Cause.** A take that is sent again after its time-out cannot be refused, but it was charged. A flood of those took the share past four times its size, where equal parts stop.
- **Fix.** Such a take is not charged. Its `Close` counts in the backlog, which holds up only heavy connections.
- **Test.** `gateway.TestTakesThatAreSentAgainCancelledGetNoOtherClientRefused`
