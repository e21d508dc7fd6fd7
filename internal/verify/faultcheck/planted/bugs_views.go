package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

// Small thresholds make a count or top take many steps.
var steadyOnly = []string{"--workloads=steady", "--ops=8000", "--shards=16", "--small-thresholds"}

var (
	scanMissesReplaced = []edit{{machineDir + "removal.go", "m.Views.Replacing(bag, span)", ""}}
	countKeepsWhatLeft = []edit{{"internal/core/shard/leader/walks/count.go", "if passed := n.passedIn(bag, span); passed > 0 {", "if passed := n.passedIn(bag, span); false {"}}
	topMissesReplaced  = []edit{{"internal/core/shard/leader/walks/top.go", "if !areReplaced ||", "if true ||"}}
	wrongAnswer        = []verdict.Promise{verdict.Linearizable}
)

var besideSteering = goTest{"./internal/verify/sim", "TestSimulation", "a read beside steering has missed or repeated a tuple"}

// viewBugs are in reads beside steering, and in the steps around a move or a requeue.
var viewBugs = []Bug{
	{Name: "scan-misses-replaced-tuples-under-load", edits: scanMissesReplaced, faults: "delay", flags: steadyOnly, breaks: wrongAnswer},
	{Name: "count-keeps-what-has-left-under-load", edits: countKeepsWhatLeft, faults: "delay", flags: steadyOnly, breaks: wrongAnswer},
	{Name: "top-misses-replaced-tuples-under-load", edits: topMissesReplaced, faults: "delay", flags: steadyOnly, breaks: wrongAnswer},
	{
		Name:  "scan-misses-replaced-tuples",
		edits: scanMissesReplaced,
		test:  besideSteering,
	},
	{
		Name:  "scan-shows-later-tuples",
		edits: []edit{{"internal/core/shard/leader/walks/scan.go", "return min(until, p.view.Tails.Of(p.at.Bag))", "return until"}},
		test:  besideSteering,
	},
	{
		Name:  "scan-goes-on-without-its-view",
		edits: []edit{{leaderDir + "walks/scan.go", "v.Replacements == at.Replacements", "true"}, {leaderDir + "walks/scan.go", "case at.Replacements != 0 &&", "case true ||"}},
		test:  goTest{leaderTests, "TestAMoveWaitsWhileAScansCopiesFillTheirMemory", "Not equal"},
	},
	{
		Name:  "checkpoint-forgets-views",
		edits: []edit{{"internal/core/shard/machine/persist.go", "m.Views.Save()", ""}},
		test:  goTest{leaderTests, "TestAScanBesideSteeringOutlivesRestarts", "has lost its place"},
	},
	{
		Name:  "count-keeps-what-has-left",
		edits: countKeepsWhatLeft,
		test:  goTest{leaderTests, "TestCountAndTopBesideSteeringSeeEachTupleOnce", "Not equal"},
	},
	{
		Name:  "top-misses-replaced-tuples",
		edits: topMissesReplaced,
		test:  goTest{leaderTests, "TestCountAndTopBesideSteeringSeeEachTupleOnce", "a top has missed"},
	},
	{
		Name:  "move-finds-none-before-its-tuples-arrive",
		edits: []edit{{leaderDir + "moves.go", ", Receipts: l.machine.Moves.MovedTo(c.Space)", ""}},
		test:  goTest{leaderTests, "TestArrivalsWaitsForTheBatchesOfEarlierMoves", "Not equal"},
	},
	{
		Name:  "replaced-match-escapes-the-steps",
		edits: []edit{{leaderDir + "walks/steps.go", "return next.Replacements != s.Place.Replacements", "return false"}},
		test:  goTest{"./internal/verify/sim", "TestNoMatchEscapesTheStepsByAnUpdateOrANewPriority", "Not equal"},
	},
	{
		Name:  "named-step-stays-open",
		edits: []edit{{gatewayDir + "bulk/steps.go", `case o.Name != "" && failure.LeavesNameOpen(o.Gateway.ClusterVersion()):`, "case false:"}},
		test:  goTest{"./internal/verify/sim", "TestARepeatOfANamedStepGetsTheSameCountAtAnyNode", "Not equal"},
	},
	{
		Name:  "cancel-starts-a-last-job",
		edits: []edit{{machineDir + "groups/cancels.go", "st.departures.cancelled = pattern", "_ = pattern"}},
		test:  goTest{"./internal/verify/sim", "TestACancelStartsNoLastJobThatItMatchesWhileThatShardIsDown", "last jobs have started"},
	},
	{
		Name:  "requeue-chases-jobs-that-are-parked-again",
		edits: []edit{{leaderDir + "walks/steps.go", "s.tail = s.shard.Bag(s.at.Bag).Tail", "s.tail = math.MaxUint64"}},
		test:  goTest{leaderTests, "TestARequeuePutsBackEachParkedJobOnceWhileOthersAreParkedAgain", "is not less than"},
	},
}
