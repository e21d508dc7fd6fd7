package planted

const (
	leaderTests = "./internal/core/shard/leader"
	storeTests  = "./internal/core/store"
)

// rangeBugs are in ranges, top, and batches over many bags.
var rangeBugs = []Bug{
	{
		Name:  "range-taken-for-a-wildcard",
		edits: []edit{{"internal/protocol/tuple/pattern.go", "return p.Bound|p.Ranged > 1", "return p.Bound > 1"}},
		test:  goTest{"./internal/verify/sim", "TestSimulation", "was answered with"},
	},
	{
		Name:  "range-sleeps-through-its-bound",
		edits: []edit{{"internal/core/shard/leader/match/ranges.go", "v.Low > highest", "v.Low >= highest"}},
		test:  goTest{"./internal/verify/sim", "TestSimulation", "failed"},
	},
	{
		Name:  "top-stops-at-the-first-shard",
		edits: []edit{{"internal/core/gateway/query/top.go", "\to.shards.Advance()\n", "if o.bests[0].Bytes() > 0 {\no.sendBest()\n}\no.shards.Advance()\n"}},
		test:  goTest{"./internal/verify/sim", "TestSimulation", "left out"},
	},
	{
		Name:  "ranges-share-a-queue",
		edits: []edit{{"internal/core/shard/leader/match/waiters.go", "w.key = appendRangeKey(w.key, fields)", ""}},
		test:  goTest{leaderTests, "TestAShardBehavesLikeTheModel", "Not equal"},
	},
	{
		Name:  "rivals-never-wake",
		edits: []edit{{"internal/core/shard/leader/match/waiters.go", "l.wakeRivals(contested)", "_ = contested"}},
		test:  goTest{leaderTests, "TestATupleThatItsOldestTakerLeavesGoesToAnother", "Not equal"},
	},
	{
		Name:  "top-ends-after-one-band",
		edits: []edit{{"internal/core/shard/leader/walks/top.go", "bandGrowth*t.blocks", "bandGrowth*t.blocks\nt.rest = tuple.NoNumber"}},
		test:  goTest{leaderTests, "TestTopAndRangesInADeepBag", "Not equal"},
	},
	{
		Name:  "top-reads-the-bag-for-each-band",
		edits: []edit{{"internal/core/store/extents.go", "bound < rank", "bound <= rank"}},
		test:  goTest{storeTests, "TestABandIsNotCutAmongBlocksThatEveryBandReads", "Should be true"},
	},
	{
		Name:  "replicas-search-for-a-range",
		edits: []edit{{"internal/core/shard/machine/take.go", " || m.isLongSearch(bag, parsed, pick)", ""}},
		test:  goTest{leaderTests, "TestReplicasDoNotSearchADeepBagForARangeWhosePickHasGone", "is not less than"},
	},
	{
		Name:  "sifted-match-outlives-its-take",
		edits: []edit{{"internal/core/store/sift.go", "found.bag == b && found.saves == b.saves", "true"}},
		test:  goTest{storeTests, "TestAMatchThatWasTakenAndSavedAfterSiftingIsNotFound", "Not equal"},
	},
	{
		Name:  "joined-extents-lose-values",
		edits: []edit{{"internal/core/store/extents.go", "joined.values.Including(last.values)", "joined.values"}},
		test:  goTest{storeTests, "TestAgainstModel", "Not equal"},
	},
	{
		Name:  "walk-outlives-a-checkpoint",
		edits: []edit{{"internal/core/store/walk.go", " && w.capture == sp.shard.savedCapture", ""}},
		test:  goTest{storeTests, "TestAgainstModel", "Error"},
	},
	{
		Name:  "transfer-before-the-index",
		edits: []edit{{"internal/core/store/succession.go", "len(c.nextPieces(1)) == 0", "true"}},
		test:  goTest{"./internal/core/cluster", "TestAPlannedTransferWaitsForTheSuccessorsIndexes", "is not less than"},
	},
}
