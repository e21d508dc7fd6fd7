package planted

const (
	gatewayPackage = "./internal/core/gateway"
	gatewayDir     = "internal/core/gateway/"
)

var staleInTheSimulation = goTest{"./internal/verify/sim", "TestSimulation", "got a stale read"}

// readBugs are in the gateway's shortcuts for a job: copies, reads in a claim, the precheck and merged finishes.
var readBugs = []Bug{
	{
		Name:  "copy-outlives-its-version",
		edits: []edit{{gatewayDir + "reads/reads.go", "case r.copy.version == r.lookup.bag.version:", "case true:"}},
		test:  staleInTheSimulation,
	},
	{
		Name:  "claim-reads-an-unchecked-copy",
		edits: []edit{{gatewayDir + "reads/reads.go", " && l.bag.confirmedAfter >= turn:", ":"}},
		test:  staleInTheSimulation,
	},
	{
		Name:  "read-passes-its-own-finish",
		edits: []edit{{gatewayDir + "reads/notice.go", "return l.Shard == shard", "return false"}},
		test:  goTest{gatewayPackage, "TestAnEarlyCheckDoesNotServeAReadThatItMayPrecede", "the reply came too early"},
	},
	{
		Name:  "former-notice-believed",
		edits: []edit{{gatewayDir + "reads/notice.go", "!a.Noticed || ", ""}},
		test:  goTest{gatewayPackage, "TestAnEarlyCheckDoesNotServeAReadThatItMayPrecede", "the reply came too early"},
	},
	{
		Name:  "read-passes-a-noticed-claim",
		edits: []edit{{"internal/core/shard/leader/match/notices.go", "awaits := c.follows != nil && !c.follows.isApplied", "awaits := false"}},
		test:  goTest{"./internal/verify/sim", "TestAJobSeenUnclaimedReadsWhatWasWrittenBefore", "got a stale read"},
	},
	{
		Name:  "notice-outlives-its-pick",
		edits: []edit{{"internal/core/shard/leader/match/notices.go", "count > 0 && first == picked", "count > 0 || first == picked"}},
		test:  goTest{"./internal/core/shard/leader", "TestANoticeDoesNotHoldForAJobThatIsYoungerThanIt", "older than its job"},
	},
	{
		Name:  "early-notice-covers-its-own-shard",
		edits: []edit{{gatewayDir + "reads/notice.go", "return shard != n.shard", "return true"}},
		test:  goTest{gatewayPackage, "TestANoticeBeforeTheCommitServesNoReadOfItsOwnShard", "the reply came too early"},
	},
	{
		Name:  "attester-asked-too-early",
		edits: []edit{{"internal/core/link/attester.go", " || w.heard < check.question:", ":"}},
		test:  goTest{"./internal/verify/sim", "TestADeposedLeaderConfirmsNoCopyOfAGatewayWithoutAReplica", "got a stale read"},
	},
	{
		Name:  "attester-need-not-agree",
		edits: []edit{{"internal/core/link/attester.go", "case w.last != check.command.Expects:", "case false:"}},
		test:  goTest{"./internal/core/link", "TestACheckIsSentAgainUnlessItsAttesterAgrees", "it ended without a majority"},
	},
	{
		Name:  "superseded-attester-believed",
		edits: []edit{{"internal/core/consensus/attestation.go", "(!a.IsHearsay || a.Start == r.host.StartOf(m.Node))", "true"}},
		test:  goTest{"./internal/core/consensus", "TestHearsayOfASupersededProcessConfirmsNothing", "Should be false"},
	},
	{
		Name:  "slow-read-holds-up-its-claim",
		edits: []edit{{gatewayDir + "reads/claimreads.go", "optional: true", "optional: false"}},
		test:  goTest{gatewayPackage, "TestAClaimIsHeldWhileItsReadIsSlowAndThenComesWithoutIt", "a reply is due"},
	},
	{
		Name:  "precheck-passes-another-update",
		edits: []edit{{gatewayDir + "finish/precheck.go", "!isLoneKeepBest(&g.effects[at]) {\n\t\t\treturn", "!isLoneKeepBest(&g.effects[at]) {\ncontinue"}},
		test:  goTest{gatewayPackage, "TestThePrecheckLeavesOutOnlyLeadingLosers", "the wrong keep-bests were sent"},
	},
	{
		Name:  "refusal-names-another-group",
		edits: []edit{{gatewayDir + "finish/settle.go", "wire.Refusal{Index: o.groups[i].index,", "wire.Refusal{Index: uint32(i),"}},
		test:  goTest{"./internal/verify/sim", "TestSimulation", "of a settle was answered with"},
	},
	{
		Name:  "merged-finishes-share-an-outcome",
		edits: []edit{{gatewayDir + "finish/merge.go", "outcome := a.OutcomeOf(i);", "outcome := a.OutcomeOf(0 * i);"}},
		test:  goTest{gatewayPackage, "TestATurnsFinishesShareACommandIfTheirResultsShareAShard", "claim_lost"},
	},
	{
		Name:  "finish-waits-for-an-unneeded-shard",
		edits: []edit{{gatewayDir + "finish/merge.go", "k.destinations[i] = shard + 1", "_ = i"}},
		test:  goTest{gatewayPackage, "TestATurnsFinishesShareACommandIfTheirResultsShareAShard", "the wrong finishes were merged"},
	},
	{
		Name:  "dead-worker-stays-in-a-merged-command",
		edits: []edit{{gatewayDir + "finish/settle.go", "o.command.memberLeft()", ""}},
		test:  goTest{gatewayPackage, "TestAWorkerThatDiesInAMergedCommandLosesItsNextJob", "no call was made"},
	},
}
