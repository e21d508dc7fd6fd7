package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

const (
	machineDir = "internal/core/shard/machine/"
	leaderDir  = "internal/core/shard/leader/"
)

var (
	outOfOrder      = []verdict.Promise{verdict.InOrder}
	early           = []verdict.Promise{verdict.NotEarly}
	notLinearizable = []verdict.Promise{verdict.Linearizable}
	waitEndsEarly   = []verdict.Promise{verdict.OneResult}
)

// steeringBugs show that the fault check itself sees what priorities, delays, ranges, moves, stages, sets and `held` promise.
var steeringBugs = []Bug{
	{
		Name:  "lower-priority-is-served-first-under-load",
		edits: []edit{{leaderDir + "search/search.go", "s.Leads[place-1].Bag.Priority() < bag.Priority()", "false"}},
		flags: []string{"--workloads=ladders"}, breaks: outOfOrder,
	},
	{
		Name:  "unpacked-results-lose-their-priority",
		edits: []edit{{machineDir + "previews/preview.go", "precutRun{run.Schedule.Priority,", "precutRun{runs[0].Schedule.Priority,"}},
		flags: []string{"--workloads=ladders", "--small-thresholds"}, breaks: []verdict.Promise{verdict.InOrder, verdict.Linearizable},
	},
	{
		Name:  "unpacked-results-skip-their-delay",
		edits: []edit{{machineDir + "previews/preview.go", "slices.ContainsFunc(runs, needsRecords)", "false"}},
		flags: []string{"--workloads=delays"}, breaks: early,
	},
	{
		Name:  "tuple-falls-due-a-step-early",
		edits: []edit{{machineDir + "delays/delays.go", "/timerStep + 1) * timerStep", "/timerStep - 1) * timerStep"}},
		flags: []string{"--workloads=delays"}, breaks: early,
	},
	{
		Name:  "wait-overlooks-delayed-tuples-under-load",
		edits: []edit{{leaderDir + "match/waits.go", "if !l.Machine.Delays.HasDelayed(g.Space) ||", "if true ||"}, {"internal/core/gateway/campaign/verdict.go", "o.hasNews || a.Outcome.Count+a.Claimed+a.Delayed > 0", "o.hasNews || a.Outcome.Count+a.Claimed > 0"}},
		flags: []string{"--workloads=delays"}, breaks: waitEndsEarly,
	},
	{
		Name:  "group-ends-one-member-early",
		edits: []edit{{machineDir + "groups/fanin.go", "group.Left > 0", "group.Left > 1"}},
		flags: []string{"--workloads=groups"}, breaks: early,
	},
	{
		Name:  "tuple-escapes-a-cancel-by-falling-due",
		edits: []edit{{gatewayDir + "bulk/steps.go", "IsDelayed: r.Op == wire.OpInp}", "IsDelayed: false}"}},
		flags: []string{"--workloads=delays"}, breaks: notLinearizable,
	},
	{
		Name:  "move-loses-priorities-under-load",
		edits: []edit{{machineDir + "moves/move.go", "runs[shard][i].Schedule.Priority = priority", "_ = i"}},
		flags: []string{"--workloads=moves"}, breaks: outOfOrder,
	},
	{
		Name: "move-ends-before-its-tuples-arrive-under-load",
		edits: []edit{
			{machineDir + "moves/move.go", "return outcome\n}\n\n// place", "outcome.Receipts = nil\nreturn outcome\n}\n\n// place"},
			{leaderDir + "moves.go", ", Receipts: l.machine.Moves.MovedTo(c.Space)", ""},
			{leaderDir + "moves.go", "if next.IsDone && s.Take.Ships() {", "if false {"},
		},
		// The announcement waits out a slow or failed target. Only a slow link between two leaders delays the tuples more than a count.
		faults: "slow-links", flags: []string{"--workloads=moves", "--ops=20000"}, breaks: lost,
	},
	{
		Name:  "probe-ignores-an-announced-batch",
		edits: []edit{{leaderDir + "match/expected.go", "if len(expected) == 0 ||", "if true ||"}},
		test:  goTest{"./internal/core/shard/leader", "TestProbesWaitForTheShipmentsThatWereAnnounced", "Not equal"},
	},
	{
		Name:  "move-ends-after-one-batch",
		edits: []edit{{"internal/client/session/move.go", "reply.EndsWalk() {\n\t\t\tbreak", "reply.EndsWalk() || moved > 0 {\nbreak"}},
		flags: []string{"--workloads=moves"}, breaks: notLinearizable,
	},
	{
		Name:  "range-sleeps-through-its-bound-under-load",
		edits: []edit{{leaderDir + "match/ranges.go", "v.Low > highest", "v.Low >= highest"}},
		flags: []string{"--workloads=bounds"}, breaks: []verdict.Promise{verdict.Live},
	},
	{
		Name:  "top-stops-at-the-first-shard-under-load",
		edits: []edit{{gatewayDir + "query/top.go", "\to.shards.Advance()\n", "if o.bests[0].Bytes() > 0 {\no.sendBest()\n}\no.shards.Advance()\n"}},
		flags: []string{"--workloads=ladders"}, breaks: notLinearizable,
	},
	{
		Name:  "fence-loses-values-under-load",
		edits: fenceLosesValues,
		flags: []string{"--workloads=deep", "--ops=20000", "--small-thresholds", "--deep=2000"}, breaks: []verdict.Promise{verdict.TrueNone, verdict.Intact},
	},
	{
		Name: "wait-looks-at-one-stage-after-another",
		edits: []edit{
			{gatewayDir + "campaign/wait.go", "\tscope probes.Scope\n", "\tscope, last probes.Scope\nisLast bool\n"},
			{gatewayDir + "campaign/wait.go", "o.scope.Include(o.Area, ", "o.last, o.scope = o.scope, probes.EmptyScope(o.Space, o.Area)\no.scope.Include(o.Area, "},
			{gatewayDir + "campaign/wait.go", "o.Reply(&wire.Reply{Lacks: o.lack()})", "o.scope, o.last, o.isLast = o.last, o.scope, !o.isLast\nif o.isLast {\no.Start()\n} else {\no.Reply(&wire.Reply{})\n}"},
		},
		flags: []string{"--workloads=stages"}, breaks: waitEndsEarly,
	},
	{
		Name:  "set-keeps-the-old-value",
		edits: []edit{{machineDir + "updates/update.go", "case wire.Set:\n\t\tchanged = true", "case wire.Set:"}},
		flags: []string{"--workloads=settings"}, breaks: notLinearizable,
	},
	{
		Name:  "page-of-claims-repeats-the-last",
		edits: []edit{{leaderDir + "inspect/held.go", "\t\t\trest = rest[1:]\n", ""}},
		flags: []string{"--workloads=holdings"}, breaks: notLinearizable,
	},
	{
		Name:  "page-of-claims-walks-every-shard",
		edits: []edit{{gatewayDir + "inspect/held.go", "case o.Gateway.Env.Now() >= o.endBy:", "case false:"}},
		test:  goTest{gatewayPackage, "TestASlowListingOfClaimsEndsItsPageWithACursor", "a reply is due"},
	},
	{
		Name:  "take-back-costs-a-try",
		edits: []edit{{machineDir + "settle.go", "m.takeBackOtherClaim(claim)\n\t\t\tfallthrough", "m.fail(claim, group.Error, 0)"}},
		flags: []string{"--workloads=holdings"}, breaks: []verdict.Promise{verdict.FairTries},
	},
	{
		Name:  "inp-waits-behind-blocked-takers",
		edits: []edit{{leaderDir + "match/reads.go", "g.takers.MoveToFront(c.place)", ""}},
		test:  goTest{leaderTests, "TestAnInpWhoseOnlyMatchIsGoingToABlockedTakerGetsTheNext", "waited behind a blocked taker"},
	},
	{
		Name:  "token-change-runs-again",
		edits: []edit{{"internal/core/topology/catalog/requests.go", " || c.Kind == PutSetting", ""}},
		test:  goTest{"./internal/verify/sim", "TestATokenChangeThatWasSentToTwoNodesRunsOnce", "came back"},
	},
}
