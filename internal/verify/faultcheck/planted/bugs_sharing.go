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
		Name:  "tag-gate-sees-only-the-first-bag",
		edits: []edit{{leaderDir + "job_gate.go", "range c.Pick.More {", "range c.Pick.More[:0] {"}},
		test:  goTest{simulation, "TestABatchHasNoJobOfABagThatRequiresAnotherTag", "while its bag required"},
	},
	{
		Name:  "moves-only-read-a-quotas-room",
		edits: []edit{{leaderDir + "shipping_room.go", "if lack <= 0 ||", "if true ||"}},
		test:  goTest{simulation, "TestMovesAtOnceShareTheRoomOfAQuota", "past its quota"},
	},
	{
		Name:   "full-space-takes-more",
		edits:  []edit{{leaderDir + "quota/allowance.go", "size < a.limit && ", ""}},
		faults: "", flags: []string{"--workloads=quotas"}, breaks: []verdict.Promise{verdict.WithinQuota},
	},
	{
		Name:  "outs-are-not-booked",
		edits: []edit{{leaderDir + "quota/booking.go", "Bytes: wanted + ahead, Ahead", "Bytes: own + ahead, Ahead"}},
		test:  quotaSimulation("past its quota"),
	},
	{
		Name:  "refusals-go-by-old-sizes",
		edits: []edit{{leaderDir + "quota/asks.go", "if a.confirmedAt >= k.since {", "if true {"}},
		test:  leaderTest("TestAWriteThatFitsPassesOneThatAwaitsItsRefusal"),
	},
	{
		Name:  "senders-do-not-pay-for-groups",
		edits: []edit{{leaderDir + "quota/handovers.go", "bytes[receipt.Shard]})", "0 * bytes[receipt.Shard]})"}},
		test:  goTest{"./internal/verify/sim", "TestGroupsDoNotPassAQuota", "groups have stored"},
	},
	{
		Name:  "checkpoints-lose-the-policies",
		edits: []edit{{machineDir + "policies/policies.go", "return st.All(), nil", "return nil, nil"}},
		test:  leaderTest("TestANewLeaderWithAnOldCatalogEnforcesTheLoggedPolicy"),
	},
	{
		Name:  "upgrade-leaves-a-quota-unlogged",
		edits: []edit{{leaderDir + "policies/policies.go", "l.unlogged[p.Space] || ", ""}},
		test:  leaderTest("TestAPolicyIsLoggedWholeOnlyFromVersion6"),
	},
	{
		Name:  "second-copy-skips-the-gate",
		edits: []edit{{leaderDir + "second_copies.go", " && l.mayStartJobOf(claim.Bag())", ""}},
		test:  leaderTest("TestEveryCommandMeetsEveryGate"),
	},
	{
		Name:  "piece-declares-no-growth",
		edits: []edit{{"internal/core/shard/command/kinds.go", ", grows: ByPieces, size: sizeOfPiece", ""}},
		test:  leaderTest("TestEveryCommandMeetsEveryGate"),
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
