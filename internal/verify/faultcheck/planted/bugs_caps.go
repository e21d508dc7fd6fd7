package planted

const capsFile = machineDir + "caps/caps.go"

var capDropsOneTooMany = []edit{{capsFile, "for b.ranked.count() > int(b.Keep) {", "for b.ranked.count() > int(b.Keep)-1 {"}}

// capBugs are in bags that keep only their best tuples.
var capBugs = []Bug{
	{Name: "cap-drops-one-too-many-under-load", edits: capDropsOneTooMany, faults: "delay", flags: []string{"--workloads=best"}, breaks: wrongAnswer},
	{
		Name:  "cap-drops-one-too-many",
		edits: capDropsOneTooMany,
		test:  goTest{"./internal/verify/sim", "TestCappedBags", "a capped bag has lost one of its best"},
	},
	{
		Name:  "cap-outlasts-an-empty",
		edits: []edit{{"internal/core/topology/catalog/bags.go", "bag.Cap = Cap{}", ""}},
		test:  goTest{"./internal/verify/sim", "TestACapCountsWhatItDiscardsUntilItsSpaceIsEmptied", "wrong counts"},
	},
	{
		Name:  "orders-carry-no-cap",
		edits: []edit{{machineDir + "spans/spans.go", "Cap: st.caps.Cap(key)}", "Cap: st.caps.Cap(key + \"?\")}"}},
		test:  goTest{leaderTests, "TestPartsGetTheirHomesCap", "Not equal"},
	},
	{
		Name:  "top-misses-dropped-tuples",
		edits: []edit{{machineDir + "removal.go", " || m.Caps.IsDroppingLosers()", ""}},
		test:  goTest{leaderTests, "TestTopIsExactWhileBetterTuplesPushItsMatchesOut", "it has"},
	},
	{
		Name:  "cap-counts-taken-tuples",
		edits: []edit{{capsFile, "b.ranked.remove(at)", ""}},
		test:  goTest{leaderTests, "TestACappedBagBehavesLikeTheModel", "elements differ"},
	},
}
