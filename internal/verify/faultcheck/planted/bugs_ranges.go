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
		edits: []edit{{"internal/core/shard/leader/walks/top.go", "= band, rest, bandGrowth", "= band, rest.Intersect(tuple.NoNumber), bandGrowth"}},
		test:  goTest{leaderTests, "TestTopAndRangesInADeepBag", "Not equal"},
	},
	{
		Name:  "top-looks-again-at-what-was-taken",
		edits: []edit{{"internal/core/store/candidates.go", "r.dead.set(one.place, one.place+1)", ""}},
		test:  goTest{storeTests, "TestTheBestThatHaveBeenTakenAreLookedAtOnce", "does not contain"},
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
		Name:  "fence-loses-values",
		edits: fenceLosesValues,
		test:  goTest{storeTests, "TestAgainstModel", "Not equal"},
	},
	{
		Name:  "fence-loses-values-in-the-simulation",
		edits: fenceLosesValues,
		test:  goTest{"./internal/verify/sim", "TestIndexesAgreeWithAScan", "an index"},
	},
	{
		Name:  "look-up-asks-every-part",
		edits: []edit{{"internal/core/store/locate.go", "return !hasNone", "return true || hasNone"}},
		test:  goTest{"./internal/verify/sim", "TestALookUpInAWideBagAsksFewShards", "is not less than"},
	},
	{
		Name:  "entry-dies-with-a-mismatch",
		edits: []edit{{"internal/core/store/candidates.go", " && f.missed == missed && ", " && "}},
		test:  goTest{storeTests, "TestAgainstModel", "Not equal"},
	},
	{
		Name:  "run-is-stored-before-its-removals",
		edits: []edit{{"internal/core/store/stored_runs.go", "r.capture > b.shard().savedCapture", "false"}},
		test:  goTest{storeTests, "TestAStoredRunHasTheTuplesThatACrashBringsBack", "Not equal"},
	},
	{
		Name:  "walk-outlives-a-checkpoint",
		edits: []edit{{"internal/core/store/walk.go", " && w.capture == sp.shard.savedCapture", ""}},
		test:  goTest{storeTests, "TestAgainstModel", "Error"},
	},
	{
		Name:  "transfer-before-the-index",
		edits: []edit{{"internal/core/store/succession.go", "b.index(indexed(name.Fields)).hasCaughtUp()", "true"}},
		test:  goTest{"./internal/core/cluster", "TestAPlannedTransferWaitsForTheSuccessorsIndexes", "is not less than"},
	},
}

// fenceLosesValues hides the last key of each page of an index.
var fenceLosesValues = []edit{
	{"internal/core/store/run.go", "High: page[len(page)-1].key}", "High: page[max(len(page)-2, 0)].key}"},
	{"internal/core/store/stored_runs.go", " || last.key != r.fences[p].keys.High", ""},
}
