package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

const sparingFile = "internal/core/shard/leader/leases/sparing.go"

// siteBugs are in what serves far sites: claims that survive a cut link, and parameters that machines keep.
var siteBugs = []Bug{
	{
		Name:  "silence-counts-as-a-hang-up",
		edits: []edit{{"internal/server/client.go", "c.gateway.Lose()", "c.gateway.Close()"}},
		test:  goTest{"./internal/verify/faultcheck/scenarios", "TestASitesWorkSurvivesItsCutLinkUnlessItIsWanted", "the site lost its claims"},
	},
	{
		Name:  "new-leader-spares-nobody",
		edits: []edit{{sparingFile, "until == command.NotSpared {", "until >= command.NotSpared {"}},
		test:  goTest{"./internal/core/shard/leader", "TestHowLongASilentWorkersClaimLasts", "the claim ended early"},
	},
	{
		Name:  "each-leader-spares-anew",
		edits: []edit{{sparingFile, "if until == 0 {", "if true {"}},
		test:  goTest{"./internal/core/shard/leader", "TestHowLongASilentWorkersClaimLasts", "the claim ended late"},
	},
	{
		Name:  "waiting-worker-is-ignored",
		edits: []edit{{leaderDir + "match/wanted.go", "case !c.blocked:", "case true:"}},
		test:  goTest{"./internal/verify/sim", "TestSites", "the campaign did not end"},
	},
	{
		Name:  "one-dry-shard-ends-the-sparing",
		edits: []edit{{gatewayDir + "take/pool.go", "return (s == nil || s.parked == 0) &&", "return s == nil &&"}},
		test:  goTest{"./internal/verify/sim", "TestASpreadBagSparesASilentWorkersJobUntilAllItsShardsAreEmpty", "came back while others waited"},
	},
	{
		Name:  "digest-outlives-its-version",
		edits: []edit{{gatewayDir + "reads/reads.go", "case r.copy.version == r.lookup.bag.version:", "case r.copy.version == r.lookup.bag.version || r.copy.outcome.isOnlyDigest():"}},
		test:  goTest{"./internal/verify/sim", "TestSites", "got a stale read"},
	},
	{
		Name:  "earlier-download-answers-a-read",
		edits: []edit{{"internal/client/kept/kept.go", "d.number > earlier &&", "d.number >= earlier &&"}},
		test:  goTest{"./internal/client/kept", "TestAReadNeverGetsWhatAnEarlierDownloadHadFoundBeforeAChange", "Not equal"},
	},
	{
		Name:   "jobs-share-a-kept-tuples-bytes",
		edits:  []edit{{"internal/client/kept/kept.go", "fields[i] = slices.Clone(data)", "fields[i] = data"}},
		faults: "", flags: []string{"--workloads=kept"}, breaks: []verdict.Promise{verdict.Linearizable},
	},
}
