package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var aheadOnly = []string{"--workloads=ahead", "--jobs=2000"}

// aheadBriefly is for a bug that only the final audit reports.
var aheadBriefly = append([]string{"--duration=20s"}, aheadOnly...)

const loopDir = "internal/client/loop/"

const claimsFile = "internal/core/shard/machine/claims.go"

func inSimulatedLoops(says string) goTest {
	return goTest{"./internal/verify/sim", "TestLoopsThatWorkAhead", says}
}

// libraryBugs are in the Go library's loop, its reads and FinishMany, and in the rules that the cluster keeps for loops.
var libraryBugs = []Bug{
	{
		Name:  "batch-gives-a-job-its-neighbours-results",
		edits: []edit{{loopDir + "settle.go", "s.secrets[len(s.secrets)-1:]))", "s.secrets[len(s.secrets)-1:]))\nslices.Reverse(s.secrets)"}},
		flags: aheadOnly, breaks: []verdict.Promise{verdict.OneResult},
	},
	{
		Name:  "loop-ignores-a-refusal",
		edits: []edit{{loopDir + "settle.go", "errs[refusal.Index] = claimed.RefusalError(refusal)", ""}},
		flags: aheadOnly, breaks: []verdict.Promise{verdict.OneResult, verdict.Linearizable},
	},
	{
		Name:  "handler-misses-its-pending-updates",
		edits: []edit{{loopDir + "visibility.go", "summary.note(u.Pattern)", "_ = u"}},
		flags: aheadOnly, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:  "finish-many-ignores-a-lost-claim",
		edits: []edit{{"claim.go", "if len(reply.Refusals) > 0 {", "if len(reply.Refusals) > 1 {"}},
		flags: aheadOnly, breaks: []verdict.Promise{verdict.OneResult},
	},
	{
		Name:  "claim-gets-its-neighbours-read",
		edits: []edit{{"internal/client/claimed/reads.go", "slices.Clone(reads[earlier])", "slices.Clone(reads[i-1])"}},
		flags: aheadOnly, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:  "loop-trusts-a-replayed-claim",
		edits: []edit{{loopDir + "loop.go", "ConnectionAge() < age", "ConnectionAge() < 0"}},
		test:  goTest{"./test", "TestAClaimWhoseReplyCameTooLateNeverStarts", "started after another worker had done it"},
	},
	{
		Name:  "unstarted-job-costs-a-try",
		edits: []edit{{loopDir + "settle.go", "job, kind: wire.EndReturn}", "job, kind: wire.EndFail}"}, {loopDir + "settle.go", "if e.kind == wire.EndReturn {", "if e.kind != wire.EndFinish {"}},
		flags: aheadBriefly, breaks: []verdict.Promise{verdict.FairTries},
	},
	{
		Name:  "loop-starts-a-lost-job",
		edits: []edit{{"internal/client/supply/supply.go", " || now-p.stock[0].arrived >= p.StartLimit", ""}, {loopDir + "suspects.go", " || clock()-claim.Arrived > l.startLimit", ""}},
		test:  goTest{"./test", "TestAWorkerThatIsCutOffStartsNoLostJob", "started after another worker had done it"},
	},
	{
		Name:  "finish-waits-behind-a-long-job",
		edits: []edit{{"internal/client/supply/requests.go", "return p.sendTime(c, amounts)", "return Never"}},
		test:  inSimulatedLoops("a loop kept a finish for"),
	},
	{
		Name:  "killer-charges-its-neighbours",
		edits: []edit{{claimsFile, "case claim.Lease().Shared,", "case false,"}},
		test:  inSimulatedLoops("was charged for the company that it kept"),
	},
	{
		Name:  "suspect-stays-shared",
		edits: []edit{{claimsFile, "if c.Alone {", "if false {"}},
		test:  inSimulatedLoops("the loops did not end their campaign"),
	},
	{
		Name:  "claim-ahead-empties-the-bag",
		edits: []edit{{"internal/core/shard/leader/match/ahead.go", "return min(c.want, max(0, free-claimed+1)/2)", "return c.want"}},
		test:  inSimulatedLoops("jobs ahead, of at most"),
	},
	{
		Name:  "loss-before-a-report-is-not-told",
		edits: []edit{{"internal/core/gateway/leases/reports.go", "s.noteAnswered(report)\n\t\t\ts.dropEnded(a)", "s.noteAnswered(report)"}},
		test:  goTest{"./internal/verify/sim", "TestLostRunsAreStopped", "runs were not told of their losses"},
	},
	{
		Name:  "dead-worker-is-company",
		edits: []edit{{"internal/client/order/order.go", "Check: true}", "Check: false}"}},
		test:  goTest{"./internal/verify/sim", "TestALoneSlotFindsNoCompany", "only slot has found company"},
	},
}
