# 1832. Concurrent moves never end on slow links

- **Found by.** A review, in the simulation. Of eight equal moves of five tuples at 400 ms a round trip, six or seven were unanswered after two minutes.
- **Cause.** A shipment kept its tuples for 500 ms, and was abandoned after 1 s. Another move then took the tuples, and announced them in its turn.
- **Fix.** A shipment keeps its tuples and its announcements until its call ends or a target counts as down. That takes a second in which the target is silent, or stores nothing that it is sent. See [the steps of moves](../requests/steps-of-moves.md).
- **Test.** `sim.TestEqualMovesOnSlowLinksAllEnd`.
