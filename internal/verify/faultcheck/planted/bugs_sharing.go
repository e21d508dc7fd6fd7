package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

func quotaSimulation(says string) goTest { return goTest{"./internal/verify/sim", "TestQuotas", says} }

var pauseSimulation = goTest{"./internal/verify/sim", "TestPauses", "while its bag was paused"}

// sharingBugs are in what lets spaces share a cluster.
var sharingBugs = []Bug{
	{
		Name:   "new-job-wakes-a-paused-claim",
		edits:  []edit{{leaderDir + "match/waiters.go", " && !class.paused.Hides(bag)", ""}},
		faults: "", flags: []string{"--workloads=pauses"}, breaks: []verdict.Promise{verdict.StaysPaused},
	},
	{
		Name:  "pause-is-answered-before-the-shards-have-it",
		edits: []edit{{"internal/core/gateway/manage/policies.go", "o.enforce(space.ID, nil, func() { o.ReplyJSON(space) })", "o.ReplyJSON(space)"}},
		test:  pauseSimulation,
	},
	{
		Name:  "claim-swaps-for-a-paused-offer",
		edits: []edit{{leaderDir + "match/reservations.go", "g.Paused.Hides(bag)", "false"}},
		test:  pauseSimulation,
	},
	{
		Name:  "new-leader-forgets-a-pause",
		edits: []edit{{leaderDir + "policies/policies.go", "Policies.All() {\n\t\tl.adopt(&p)", "Policies.All() {\n\t\t_ = p"}},
		test:  leaderTest("TestALeaderWithoutTheCatalogKeepsAPause"),
	},
	{
		Name:   "full-space-takes-more",
		edits:  []edit{{leaderDir + "quotas.go", "size < q.limit && ", ""}},
		faults: "", flags: []string{"--workloads=quotas"}, breaks: []verdict.Promise{verdict.WithinQuota},
	},
	{
		Name:  "outs-are-not-booked",
		edits: []edit{{leaderDir + "booking.go", "Bytes: room, Ahead", "Bytes: room - q.forWrites, Ahead"}},
		test:  quotaSimulation("past its quota"),
	},
	{
		Name:  "claims-leave-no-mark",
		edits: []edit{{machineDir + "claims.go", "m.Caps.NoteClaimed(bag)", ""}},
		test:  goTest{"./internal/verify/sim", "TestCappedBags", "a bag of jobs has got a cap"},
	},
	{
		Name:  "ended-claims-keep-their-room",
		edits: []edit{{machineDir + "claimtable.go", "tupleBytes -= len(claim.Tuple)", "tupleBytes -= 0"}},
		test:  quotaSimulation("refused below the quota"),
	},
}
