package planted

// waitBugs let a silent party hold up a live one, or save memory at the cost of a promise.
var waitBugs = []Bug{
	{
		Name:  "offer-goes-to-one-taker-at-a-time",
		edits: []edit{{"internal/core/gateway/take/offers.go", "offerWidening*count", "count"}},
		test:  goTest{"./internal/verify/sim", "TestSuspendedTakersDoNotHoldUpALiveOne", "the live taker got"},
	},
	{
		Name:  "silent-node-keeps-winning-offers",
		edits: []edit{{"internal/core/shard/leader/match/reservations.go", "r.ignoredAt[held.offeredTo] = held.offeredAt", ""}},
		test:  goTest{"./internal/verify/sim", "TestASilentNodesTakersHoldUpAMatchOnlyOnce", "the live taker got"},
	},
	{
		Name:  "gateway-has-no-neighbour",
		edits: []edit{{"internal/core/node/front.go", "f.neighbour.Store(uint64(f.cluster.Neighbour()))", ""}},
		test:  goTest{"./internal/verify/sim", "TestANodeOfALargeClusterReachesAShardThroughItsNeighbour", "a request is stuck"},
	},
	{
		Name:  "next-leader-misses-a-renewal",
		edits: []edit{{"internal/core/shard/leader/leases/leases.go", "t.everNoted || ", ""}},
		test:  goTest{"./internal/verify/sim", "TestASignOfLifeJustBeforeAnElectionCountsInFull", "the claim lasted"},
	},
	{
		Name:  "spilled-request-runs-again",
		edits: []edit{{machineDir + "requests/spill.go", "c.Stamp > g.Stamp", "c.Stamp >= g.Stamp"}},
		test:  goTest{"./internal/core/shard/machine", "TestSpilledRecordsAnswerRetriesUntilTheyAreForgotten", "Not equal"},
	},
}
