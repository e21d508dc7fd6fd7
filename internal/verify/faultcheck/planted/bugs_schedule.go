package planted

// scheduleBugs are in priorities, delays and moves.
var scheduleBugs = []Bug{
	{
		Name:  "probe-confirms-a-wait",
		edits: []edit{{"internal/core/shard/leader/match/reads.go", "c.watch ^= waitTokenBit", ""}},
		test:  goTest{"./internal/core/shard/leader", "TestAWaitHearsOfATupleThatIsDelayedAfterItBegan", "has confirmed a wait"},
	},
	{
		Name:  "lower-priority-is-served-first",
		edits: []edit{{"internal/core/shard/leader/search/search.go", "s.Leads[place-1].Bag.Priority() < bag.Priority()", "false"}},
		test:  goTest{"./internal/core/shard/leader", "TestAShardBehavesLikeTheModel", "Not equal"},
	},
	{
		Name:  "restart-forgets-a-claims-priority",
		edits: []edit{{"internal/core/shard/machine/persist.go", "wire.Waiting.At(record.Priority)", "wire.Waiting"}},
		test:  goTest{"./internal/core/shard/leader", "TestAShardBehavesLikeTheModel", "Not equal"},
	},
	{
		Name:  "promotion-forgets-failures",
		edits: []edit{{"internal/core/shard/machine/removal.go", "m.putNote(bag, seq, note)", "_ = seq"}},
		test:  goTest{"./internal/core/shard/leader", "TestAShardBehavesLikeTheModel", "Not equal"},
	},
	{
		Name:  "hand-off-passes-a-higher-priority",
		edits: []edit{{"internal/core/shard/machine/take.go", "if !isForemost && m.MayBeOutranked(bag, parsed) ||", "if _ = isForemost;"}},
		test:  goTest{"./internal/core/shard/leader", "TestAHandOffDoesNotPassAHigherPriority", "Not equal"},
	},
	{
		Name:  "searching-read-takes-a-lower-priority",
		edits: []edit{{"internal/core/shard/leader/match/waiters.go", "len(g.undecided) == 0 ||", "true ||"}},
		test:  goTest{"./internal/core/shard/leader", "TestAReadThatIsStillSearchingIgnoresALowerPriority", "Not equal"},
	},
	{
		Name:  "copy-ignores-a-higher-priority",
		edits: []edit{{machineDir + "usage.go", "info := m.store.Bag(part)", "info := m.store.Bag(part)\nif part.Priority() > 0 {\ncontinue\n}"}},
		test:  goTest{"./internal/core/shard/leader", "TestABagsVersionCoversAllItsPriorities", "Should not be"},
	},
	{
		Name:  "delay-restarts-with-a-new-leader",
		edits: []edit{{"internal/core/shard/leader/delays/delays.go", "last.Now+passed,", "last.Now+0*passed,"}},
		test:  goTest{"./internal/core/shard/leader", "TestADelayDoesNotRestartWithANewLeader", "did not fall due"},
	},
	{
		Name:  "wait-misses-a-newly-delayed-tuple",
		edits: []edit{{machineDir + "probes/marks.go", " || area == wire.Delayed", ""}},
		test:  goTest{"./internal/core/shard/leader", "TestAWaitHearsOfATupleThatIsDelayedAfterItBegan", "Not equal"},
	},
	{
		Name:  "wait-overlooks-delayed-tuples",
		edits: []edit{{"internal/core/shard/leader/match/waits.go", "if !l.Machine.Delays.HasDelayed(g.Space) ||", "if true ||"}},
		test:  goTest{"./internal/verify/sim", "TestSimulation", "was overlooked"},
	},
	{
		Name:  "tuple-falls-due-early",
		edits: []edit{{machineDir + "delays/delays.go", "(c.At.Now+t.delay)/timerStep", "(c.At.Now+t.delay/2)/timerStep"}},
		test:  goTest{"./internal/verify/sim", "TestSimulation", "fell due early"},
	},
	{
		Name:  "group-ends-before-its-results",
		edits: []edit{{machineDir + "groups/reports.go", "case len(after) == 0:", "case true:"}},
		test:  goTest{"./internal/verify/sim", "TestSimulation", "came before its results"},
	},
	{
		Name:  "requeued-member-leaves-its-group",
		edits: []edit{{machineDir + "take.go", "haul.Notes = base.KeptNotes(haul.Notes,", "haul.Notes = base.KeptNotes(nil,"}},
		test:  goTest{"./internal/verify/sim", "TestSimulation", "last job came early"},
	},
	{
		Name:  "moved-member-leaves-its-group",
		edits: []edit{{machineDir + "moves/move.go", "base.KeptNotes(haul.Notes,", "base.KeptNotes(nil,"}},
		test:  goTest{"./internal/verify/sim", "TestSimulation", "last job came early"},
	},
	{
		Name:  "taken-member-is-reported-before-its-undo",
		edits: []edit{{machineDir + "take.go", "m.Groups.NoteTaker(c)", ""}},
		test:  goTest{"./internal/verify/sim", "TestSimulation", "last job came early"},
	},
	{
		Name:  "members-can-be-taken",
		edits: []edit{{machineDir + "untakable.go", "if !isPlain || ", "if true || !isPlain || "}},
		test:  goTest{"./internal/verify/sim", "TestNoTakeGetsAMember", "a member was taken"},
	},
	{
		Name:  "polling-worker-wants-no-job",
		edits: []edit{{gatewayDir + "kernel/replies.go", "r.noteVainPoll(reply)", ""}},
		test:  goTest{"./internal/verify/sim", "TestAPollingWorkerGetsASilentWorkersJob", "a worker that polls"},
	},
	{
		Name:  "named-claims-are-not-counted",
		edits: []edit{{machineDir + "requests/kept_answers.go", "st.kept[c.Space] += bytes", ""}},
		test:  goTest{"./internal/verify/sim", "TestNamedClaimsAndUpdatesKeepOnlySoMuchUnderAQuota", "nothing bounds"},
	},
	{
		Name:  "groups-are-not-counted-again",
		edits: []edit{{machineDir + "groups/recount.go", "r.isUnderWay() || st.knowsOfGroups()", "false"}},
		test:  goTest{"./internal/verify/sim", "TestLastJobsWaitForJustTheirMembersAfterARecovery", "a group's last job"},
	},
	{
		Name:  "move-loses-priorities",
		edits: []edit{{machineDir + "moves/move.go", "runs[shard][i].Schedule.Priority = priority", "_ = i"}},
		test:  goTest{"./internal/verify/sim", "TestSimulation", "priorities were not kept"},
	},
	{
		Name:  "move-is-answered-before-its-tuples-arrive",
		edits: []edit{{machineDir + "moves/move.go", "return outcome\n}\n\n// place", "outcome.Receipts = nil\nreturn outcome\n}\n\n// place"}},
		test:  goTest{"./internal/core/shard/leader", "TestAMoveIsAnsweredOnlyOnceItsTuplesHaveArrived", "Not equal"},
	},
	{
		Name:  "workers-stay-while-urgent-jobs-wait",
		edits: []edit{{"internal/core/gateway/stock/choice.go", "if !s.AnyAbove(least) {", "if true {"}},
		test:  goTest{"./internal/verify/sim", "TestUrgentJobsReachAWorkerOnAnotherShard", "urgent jobs waited"},
	},
}
