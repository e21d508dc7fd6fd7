package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

// shortcutBugs sit where a shortcut for large bags or for speed meets a promise.
var shortcutBugs = []Bug{
	{
		Name:   "second-update-changes-the-newest",
		edits:  []edit{{"internal/core/shard/leader/match/oldest.go", "From: s.next,", "From: l.Store.Bag(bag).Tail,"}},
		faults: "", flags: []string{"--workloads=oldest", "--small-thresholds"}, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:  "keep-best-checked-against-the-newest",
		edits: []edit{{"internal/core/shard/leader/match/queues.go", "return &c.group.peekers", "return &c.group.readers"}},
		test:  goTest{"./internal/core/shard/leader", "TestAReadThatDoesNotBlockGetsTheOldestMatchWhileNewerOnesArrive", "Not equal"},
	},
	{
		Name:  "finish-skips-the-search-for-its-next-job",
		edits: []edit{{"internal/core/shard/leader/match/next_jobs.go", "\tif want == 0 || g.free.Exhausted() {\n\t\tl.Propose(&c.Call)", "\tif true {\n\t\tl.Propose(&c.Call)"}},
		test:  goTest{"./internal/core/shard/leader", "TestAFinishWaitsForTheSearchForItsNextJob", "Not equal"},
	},
	{
		Name:  "unseen-job-runs-out",
		edits: []edit{{"internal/core/shard/leader/leases/pauses.go", "l.holdNextJobs(finish)", "_ = finish"}},
		test:  goTest{"./internal/verify/sim", "TestAJobClaimedByAFinishLastsUntilItsWorkerHasSeenIt", "the claim has run out"},
	},
	{
		Name:  "any-connections-end-counts",
		edits: []edit{{"internal/core/shard/leader/leases/connections.go", "if latest.Follows(key) {", "if latest = key; false {"}},
		test:  goTest{"./internal/core/shard/leader", "TestOnlyTheEndOfTheLatestConnectionMeansThatTheWorkerIsGone", "the claim ended early"},
	},
	{
		Name:  "new-leader-is-not-told-the-claims",
		edits: []edit{{"internal/core/gateway/leases/reports.go", "\t\ts.retellAll()\n", ""}},
		test:  goTest{"./internal/core/gateway", "TestAClaimIsReportedOnceToEachLeaderAndOnceAtItsConnectionsEnd", "were not reported"},
	},
	{
		Name:  "command-outgrows-its-entry",
		edits: []edit{{"internal/core/shard/leader/log.go", "const commandBytes = ", "const commandBytes = 1<<30 + "}},
		test:  goTest{"./internal/verify/sim", "TestTheLargestFinishFitsTheLog", "larger than MaxEntryBytes"},
	},
}
