package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var aheadOnly = []string{"--workloads=ahead", "--jobs=2000"}

// aheadBriefly is for a bug that only the final audit reports.
var aheadBriefly = append([]string{"--duration=20s"}, aheadOnly...)

// libraryBugs are in the Go library's loop, its reads and FinishMany.
var libraryBugs = []Bug{
	{
		Name:  "batch-gives-a-job-its-neighbours-results",
		edits: []edit{{"loop_settle.go", "s.secrets[len(s.secrets)-1:]))", "s.secrets[len(s.secrets)-1:]))\nslices.Reverse(s.secrets)"}},
		flags: aheadOnly, breaks: []verdict.Promise{verdict.OneResult},
	},
	{
		Name:  "loop-ignores-a-refusal",
		edits: []edit{{"loop_settle.go", "errs[refusal.Index] = refusalError(refusal)", ""}},
		flags: aheadOnly, breaks: []verdict.Promise{verdict.OneResult, verdict.Linearizable},
	},
	{
		Name:  "handler-misses-its-pending-updates",
		edits: []edit{{"loop_visibility.go", "summary.note(u.Pattern)", "_ = u"}},
		flags: aheadOnly, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:  "finish-many-ignores-a-lost-claim",
		edits: []edit{{"finish_many.go", "if len(reply.Refusals) > 0 {", "if len(reply.Refusals) > 1 {"}},
		flags: aheadOnly, breaks: []verdict.Promise{verdict.OneResult},
	},
	{
		Name:  "claim-gets-its-neighbours-read",
		edits: []edit{{"reads.go", "slices.Clone(reads[earlier])", "slices.Clone(reads[i-1])"}},
		flags: aheadOnly, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:  "loop-trusts-a-replayed-claim",
		edits: []edit{{"loop.go", "ConnectionAge() < now-sentAt", "ConnectionAge() < 0"}},
		test:  goTest{".", "TestAClaimWhoseReplyCameTooLateNeverStarts", "started after another worker had done it"},
	},
	{
		Name:  "unstarted-job-costs-a-try",
		edits: []edit{{"loop_ahead.go", "kind: wire.EndReturn}", "kind: wire.EndFail}"}, {"loop_settle.go", "if e.kind == wire.EndReturn {", "if e.kind != wire.EndFinish {"}},
		flags: aheadBriefly, breaks: []verdict.Promise{verdict.FairTries},
	},
	{
		Name:  "loop-starts-a-lost-job",
		edits: []edit{{"loop_ahead.go", " || now-p.stock[0].arrived >= p.loop.startLimit", ""}, {"loop_suspects.go", " || clock()-claim.arrived > l.startLimit", ""}},
		test:  goTest{".", "TestAWorkerThatIsCutOffStartsNoLostJob", "started after another worker had done it"},
	},
}
