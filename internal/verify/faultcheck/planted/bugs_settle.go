package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

// settleBugs are in batches of finishes, in the order of returned jobs, and in bags' versions.
var settleBugs = []Bug{
	{
		Name:  "refused-group-stores-its-results",
		edits: []edit{{"internal/core/shard/machine/settle.go", "if s.accepted < len(s.Groups) {", "if false {"}},
		test:  goTest{"./internal/core/shard/leader", "TestARefusalInTheMiddleOfABatchCutsOutOnlyItsOwnEffects", "Not equal"},
	},
	{
		Name:  "refused-group-posts-its-results",
		edits: []edit{{machineDir + "settle.go", "m.cut(&m.Outboxes.Posted(s.receipts[i]).Message, shares, s.leftOut)", "_, _ = i, shares"}},
		test:  goTest{"./internal/core/shard/leader", "TestARefusalInTheMiddleOfABatchCutsOutOnlyItsOwnEffects", "Not equal"},
	},
	{
		Name:  "merged-retry-stores-again",
		edits: []edit{{"internal/core/shard/machine/settle.go", "append(s.leftOut, true)", "append(s.leftOut, false)"}},
		test:  goTest{"./internal/core/shard/leader", "TestMergedFinishesAreEachRunOnceHoweverTheyAreRetried", "Not equal"},
	},
	{
		Name:  "merged-answer-waits-for-the-first-request-only",
		edits: []edit{{"internal/core/shard/leader/outbox/senders.go", "for i := range 1 + len(others) {", "for i := range 1 {"}},
		test:  goTest{"./internal/core/shard/leader", "TestAMergedAnswerWaitsForTheResultsOfEveryRequest", "Not equal"},
	},
	{
		Name:  "merged-finish-misses-a-free-job",
		edits: []edit{{"internal/core/shard/leader/match/takes.go", "c.Deferred = unserved(c.settle(), held)", ""}},
		test:  goTest{"./internal/core/shard/leader", "TestAMergedFinishIsNotToldThatNoJobIsFreeWhileOneIs", "Not equal"},
	},
	{
		Name:  "batch-reorders-updates-and-results",
		edits: []edit{{"internal/core/shard/command/packer.go", "ok && !p.changesAny(&p.parcels[i], own.Runs)", "ok"}},
		test:  goTest{"./internal/core/shard/leader", "TestAGroupsUpdateDoesNotSeeTheTuplesOfLaterGroups", "Not equal"},
	},
	{
		Name:  "joined-keep-best-is-checked-by-its-first-tuple",
		edits: []edit{{"internal/core/shard/command/best.go", "len(rest) > 0; rest", "len(rest) == len(u.Operand); rest"}},
		test:  goTest{"./internal/core/shard/command", "TestAKeepBestOfSeveralTuplesWinsIfAnyDoes", "Should be true"},
	},
	{
		Name:  "joined-finishes-reorder-updates-and-results",
		edits: []edit{{"internal/client/loop/joined.go", "!commute(s.tuples, first)", "false"}},
		test:  goTest{"./internal/client/loop", "TestOnlyFinishesWhoseOrderIsKeptAreJoined", "Should be false"},
	},
	{
		Name:  "returned-job-starves-the-bag",
		edits: []edit{{machineDir + "claims.go", "claim.comebacks < mostComebacks && ", ""}},
		test:  goTest{"./internal/core/shard/leader", "TestAJobThatKeepsComingBackDoesNotStarveTheBag", "is not less than"},
	},
	{
		Name:  "jobs-ahead-are-hoarded",
		edits: []edit{{"internal/core/shard/leader/match/ahead.go", "return min(c.want, max(0, free-claimed+1)/2)", "return c.want"}},
		test:  goTest{"./internal/core/shard/leader", "TestJobsAheadAreGrantedOnlyWhileFreeJobsOutnumberClaimedOnes", "Not equal"},
	},
	{
		Name:  "version-ignores-removals",
		edits: []edit{{machineDir + "usage.go", ", Live: version.Live + info.Live", ""}},
		test:  goTest{"./internal/core/shard/leader", "TestABagsVersionChangesWithItsTuplesAndNeverRepeats", "should not contain"},
	},
}

// batchBugs show that the fault check itself, and not only a script, sees what batches and merged finishes promise.
var batchBugs = []Bug{
	{
		Name:  "refused-group-counts-under-load",
		edits: []edit{{"internal/core/shard/machine/settle.go", "if s.accepted < len(s.Groups) {", "if false {"}},
		flags: aheadOnly, breaks: repeated,
	},
	{
		Name:  "batch-loses-its-best-score",
		edits: []edit{{gatewayDir + "finish/precheck.go", "command.Replaces(c.update(), holder)", "command.Replaces(o.candidates[0].update(), holder)"}},
		flags: append([]string{"--small-thresholds"}, aheadOnly...), breaks: repeated,
	},
	{
		Name:  "next-job-misses-its-own-finish",
		edits: []edit{{gatewayDir + "reads/notice.go", "return l.Shard == shard", "return false"}},
		flags: aheadOnly, breaks: []verdict.Promise{verdict.Linearizable},
	},
}
