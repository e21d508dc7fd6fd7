# 1008. Updates of a wide bag starve or stall

- **Found by.** The tester of wide bags.
- **How it showed.** A blocked add got no turn in 10 s beside four takers. In a chain of four nodes, half of all updates got no answer.
- **Cause.** The update waited as a reader and reserved nothing. A round goes from leader to leader, with at most one relay.
- **Fix.** An update that has lost a match also queues among the takers of each shard, and keeps what it is offered reserved during its round. A leader whose stream stays silent tries relays that it reaches through its neighbour, which also serves orders and reports.
- **Test.** `TestABlockedUpdateOfAWideBagGetsItsTurnAmongTakers` and `TestUpdatesOfWideBagsGetThroughAChainOfNodes`.
- **Cost.** Only 16 updates of a gateway queue in that way at once. Leaders that are four or more links apart still cannot run a round.
