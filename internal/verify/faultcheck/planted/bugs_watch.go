package planted

const followFile, watchFile = leaderDir + "walks/follow.go", "internal/core/gateway/watch/watch.go"

var (
	watchIgnoresMoves = []edit{{followFile, "f.followMove(&moved)", ""}}
	watchRepeats      = goTest{"./internal/verify/sim", "TestWatches", "a watch has repeated a tuple"}
	watchMisses       = goTest{"./internal/verify/sim", "TestWatches", "a watch has missed a tuple"}
)

var watchBugs = []Bug{
	{Name: "watch-ignores-moves-under-load", edits: watchIgnoresMoves, faults: "delay", flags: []string{"--workloads=watches"}, breaks: wrongAnswer},
	{Name: "watch-ignores-moves", edits: watchIgnoresMoves, test: watchRepeats},
	{Name: "watch-skips-moved-tuples", edits: []edit{{followFile, "range before.Within(old)", "range append(before.Within(old), old)"}}, test: watchMisses},
	{Name: "watch-forgets-unlisted-parts", edits: []edit{{watchFile, "len(position.Bags) > 0 {", "len(position.Bags) < 0 {"}}, test: watchRepeats},
	{
		Name:  "watch-takes-stale-answers",
		edits: []edit{{watchFile, "p.followed.At.Entries < part.At.Entries", "false"}},
		test:  goTest{"./internal/core/gateway", "TestANewWatchSharesNoEarlierAnswer", "the reply came too early"},
	},
	{
		Name:  "watch-goes-on-in-another-history",
		edits: []edit{{machineDir + "tenures/tenures.go", "tenures[n-1].Entries--", ""}},
		test:  goTest{leaderTests, "TestOnlyAPositionThatHasSeenLostEntriesIsRefused", "Not equal"},
	},
}
