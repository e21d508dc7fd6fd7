package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

func quotaSimulation(says string) goTest { return goTest{"./internal/verify/sim", "TestQuotas", says} }

// sharingBugs are in what lets spaces share a cluster.
var sharingBugs = []Bug{
	{
		Name:   "full-space-takes-more",
		edits:  []edit{{leaderDir + "quotas.go", "size < q.limit && ", ""}},
		faults: "", breaks: []verdict.Promise{verdict.WithinQuota},
	},
	{
		Name:  "outs-are-not-booked",
		edits: []edit{{leaderDir + "quotas.go", "wanted += bytes", "_ = bytes"}},
		test:  quotaSimulation("past its quota"),
	},
	{
		Name:  "ended-claims-keep-their-room",
		edits: []edit{{machineDir + "claimtable.go", "tupleBytes -= len(claim.Tuple)", "tupleBytes -= 0"}},
		test:  quotaSimulation("refused below the quota"),
	},
}
