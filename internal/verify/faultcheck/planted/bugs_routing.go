package planted

// routingBugs are the broken variants of models/wide_*.pml that a gateway could have.
var routingBugs = []Bug{
	{
		Name:  "any-copy-passes-over-the-home",
		edits: []edit{{gatewayDir + "kernel/wide.go", `r.Name != "" || r.isFirstCopy ||`, "true ||"}},
		test:  goTest{gatewayPackage, "TestOnlyATakeThatCannotHaveRunOnTheNarrowBagPassesOverItsHome", "attempt 0"},
	},
	{
		Name:  "narrow-gateway-ignores-the-attempt",
		edits: []edit{{gatewayDir + "take/offered.go", "waitsByOffer(r) || r.Attempt != nil", "waitsByOffer(r) || false"}},
		test:  goTest{gatewayPackage, "TestAGatewayThatTakesABagForNarrowStillMakesARequestsAttempt", "the attempt was ignored"},
	},
	{
		Name:  "attempts-entered-on-the-names-shard",
		edits: []edit{{gatewayDir + "kernel/operation.go", "if r.Span.IsDirected() {", "if false {"}},
		test:  goTest{gatewayPackage, "TestANamedTakeEntersItsAttemptsOnItsBagsHome", "the record is elsewhere"},
	},
	{
		Name:  "waiters-keep-their-first-span",
		edits: []edit{{gatewayDir + "span/follower.go", "\t\t\t\tf.changed(before)\n", ""}},
		test:  goTest{gatewayPackage, "TestThoseWhoWaitFollowTheSpan", "the new part was not asked"},
	},
	{
		Name:  "cached-span-kept-while-the-home-is-down",
		edits: []edit{{gatewayDir + "span/follower.go", "if f.home(i).isSilent {", "if f.home(i).isSilent && false {"}},
		test:  goTest{gatewayPackage, "TestATakerAsksEveryShardWhileTheHomeIsSilent", "the match was not found"},
	},
	{
		Name:  "round-two-ignores-the-epoch",
		edits: []edit{{"internal/core/probe/probe.go", "\t\tcase p.isStoppedBy(i, a):\n\t\t\treturn\n", ""}},
		test:  goTest{gatewayPackage, "TestAProbeStartsAgainIfTheSpanChangesInEitherRound", "a false none"},
	},
	{
		Name:  "cached-span-believed",
		edits: []edit{{gatewayDir + "span/span.go", "slices.Index(s.Homes(), shard)", "-1"}},
		test:  goTest{gatewayPackage, "TestCountAndTopAskTheSpanAndNoMore", "elements differ"},
	},
	{
		Name:  "walk-never-confirms-the-span",
		edits: []edit{{gatewayDir + "kernel/walk.go", "if w.isConfirmed {", "if true {"}},
		test:  goTest{gatewayPackage, "TestAWalkVisitsEachPartOnceWhileTheSpanChanges", "Not equal"},
	},
	{
		Name:  "arrivals-from-the-cached-span",
		edits: []edit{{gatewayDir + "take/move_ends.go", "check.ask(t.KnownSpan().Without(known))", ""}},
		test:  goTest{gatewayPackage, "TestAMoveAwaitsArrivalsFromTheWholeSpan", "elements differ"},
	},
}
