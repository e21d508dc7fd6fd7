package planted

// wideSimulation catches a bug if one of its usual seeds fails with these words.
func wideSimulation(says string) goTest { return goTest{"./internal/verify/sim", "TestWideBags", says} }

// leaderTest is for a bug that needs one exact order of events.
func leaderTest(name string) goTest { return goTest{"./" + leaderDir, name, "--- FAIL: " + name} }

// Neither of these doubles an out by itself, because a Redirect has guards of its own.
var (
	noFirstOutcome  = edit{machineDir + "requests/first_attempts.go", "\tif st.spans.Epoch(r.Space) == 0 {\n\t\treturn command.Outcome{}", "\tif true {\n\t\treturn command.Outcome{}"}
	noLaterAttempts = edit{machineDir + "requests/first_attempts.go", `if r.Name == "" || r.Attempt > 0 || st.spans.Epoch(r.Space) == 0 {`, "if true {"}
)

// spanBugs are the broken variants of models/wide_*.pml that a shard could have.
var spanBugs = []Bug{
	{
		Name: "part-obeys-a-stale-order",
		edits: []edit{
			{machineDir + "spans/parts.go", " && c.Epoch > st.Part(c.Space, c.Signature).Epoch", ""},
			{leaderDir + "wide/parts.go", "if asked.Epoch > l.Machine.Spans.Part", "if asked.Epoch != l.Machine.Spans.Part"},
		},
		test: leaderTest("TestOnlyAnOpenPartWithRoomStoresAnOut"),
	},
	{
		Name:  "stale-closing-unlists-a-part",
		edits: []edit{{machineDir + "spans/spans.go", "found && span.Parts[i].Epoch == c.Epoch", "found"}},
		test:  wideSimulation("which its span lacks"),
	},
	{
		Name:  "part-closes-beside-claims",
		edits: []edit{{machineDir + "usage.go", "count += uint64(claimed.count)", "_ = claimed"}},
		test:  wideSimulation("outside its span"),
	},
	{
		Name:  "part-closes-beside-delayed-tuples",
		edits: []edit{{machineDir + "usage.go", "if m.Delays.HasDelayed(bag.Space()) {", "if false {"}},
		test:  wideSimulation("outside its span"),
	},
	{
		Name:  "part-closes-beside-parked-jobs",
		edits: []edit{{machineDir + "usage.go", " && m.Live(bag.In(wire.Parked)) == 0", ""}},
		test:  wideSimulation("outside its span"),
	},
	{
		Name:  "part-closes-while-it-owes",
		edits: []edit{{machineDir + "outbox/outbox.go", "for i := range box.messages {", "for i := range box.messages[:0] {"}},
		test:  leaderTest("TestAPartClosesOnlyWhenItsJobsAndTheirResultsHaveGone"),
	},
	{
		Name:  "closed-part-stores-an-out",
		edits: []edit{{machineDir + "spans/parts.go", "c.Parcel.SpreadRun().Tuples)].Order == command.Open", "c.Parcel.Runs[0].Tuples)].Epoch != 0"}},
		test:  wideSimulation("outside its span"),
	},
	{
		Name:  "closed-part-stores-results",
		edits: []edit{{machineDir + "settle.go", "!m.Spans.IsOpen(local.Space, signature)", "m.Spans.Part(local.Space, signature).Epoch == 0"}},
		test:  wideSimulation("outside its span"),
	},
	{
		Name:  "closed-part-stores-a-move",
		edits: []edit{{machineDir + "moves/move.go", "if st.spans.IsOpen(to.Space, signature) {", "if st.spans.(interface{ HasHadPart(store.BagKey) bool }).HasHadPart(st.Bag(to.Space, wire.Waiting, signature)) {"}},
		test:  wideSimulation("outside its span"),
	},
	{
		Name:  "undo-fills-a-closed-part",
		edits: []edit{{machineDir + "requests/undo.go", "index >= c.Kept && st.spans.IsClosed(bag)", "false"}},
		test:  wideSimulation("outside its span"),
	},
	{
		Name:  "wide-comes-before-the-record",
		edits: []edit{{machineDir + "requests/first_attempts.go", "outcome.Status == command.Undecided && st.spans.IsWide(", "st.spans.IsWide("}},
		test:  wideSimulation("requests are stuck"),
	},
	{
		Name:  "advance-overlooks-attempt-0",
		edits: []edit{noFirstOutcome},
		test:  leaderTest("TestANameRunsEitherItsFirstAttemptOrLaterOnes"),
	},
	{
		Name:  "attempt-0-overlooks-later-attempts",
		edits: []edit{noLaterAttempts},
		test:  leaderTest("TestANameRunsEitherItsFirstAttemptOrLaterOnes"),
	},
	{
		Name:  "redirect-overlooks-attempt-0",
		edits: []edit{noFirstOutcome, {machineDir + "requests/first_attempts.go", "status != command.Undecided && status != command.Wide", "false && status != command.Wide"}},
		test:  wideSimulation("a widening has lost or doubled"),
	},
	{
		Name:  "attempt-0-overlooks-a-redirect",
		edits: []edit{noLaterAttempts, {machineDir + "requests/first_attempts.go", "home.Status == command.Done && home.Attempt == c.Attempt+1", "false"}},
		test:  wideSimulation("a widening has lost or doubled"),
	},
	{
		Name:  "narrow-takers-stay-parked",
		edits: []edit{{leaderDir + "wide/spans.go", "\tl.needs.TurnAwayDirected(c.Space)\n\t", ""}},
		test:  leaderTest("TestWideningEndsTheWaitsThatTakeTheHomeForTheWholeBag"),
	},
	{
		Name:  "copies-of-a-wide-bag-are-confirmed",
		edits: []edit{{leaderDir + "match/directed.go", `if bag != "" && l.Machine.Spans.Epoch`, "if false && l.Machine.Spans.Epoch"}},
		test:  leaderTest("TestAWideHomeRunsNoFirstAttemptButKeepsThoseThatRan"),
	},
	{
		Name:  "update-asks-the-home-alone",
		edits: []edit{{leaderDir + "rounds/rounds.go", "range span.Parts {", "range span.Parts[:0] {"}},
		test:  wideSimulation("an add to the hop"),
	},
	{
		Name:  "update-trusts-a-stale-span",
		edits: []edit{{machineDir + "updates/resolve.go", "return span.GrewAt > finding.Epoch", "return false"}},
		test:  leaderTest("TestNothingIsCreatedWhileAMatchMovesAbout"),
	},
	{
		Name:  "sum-is-sought-in-one-bag",
		edits: []edit{{machineDir + "updates/wide_numbers.go", "if s.Numbers == 0 {", "if true {"}},
		test:  goTest{"./internal/verify/sim", "TestSumsInWideBags", "tuples of ints and floats should be"},
	},
	{
		Name:  "sum-becomes-a-float-outside-the-span",
		edits: []edit{{machineDir + "updates/wide_numbers.go", "case to != from &&", "case false &&"}},
		test:  goTest{"./internal/verify/sim", "TestSumsInWideBags", "outside its span"},
	},
	{
		Name:  "first-float-skips-the-parts",
		edits: []edit{{machineDir + "updates/conversions.go", "range span.Parts {", "range span.Parts[:0] {"}},
		test:  goTest{"./internal/verify/sim", "TestSumsInWideBags", "a first float has left an int"},
	},
	{
		Name:  "none-passes-a-creation",
		edits: []edit{{leaderDir + "rounds/creations.go", "if bag.Space() == space &&", "if false && bag.Space() == space &&"}},
		test:  leaderTest("TestNoProbeSaysNoneBetweenACreationsInstantAndItsEntry"),
	},
	{
		Name: "cancel-ends-a-sent-update",
		edits: []edit{
			{machineDir + "updates/pending.go", "case p.IsSent() || logged", "case logged"},
			{leaderDir + "pending.go", "(isUpdate || l.machine.Updates.IsSent(c.Request()))", "isUpdate"},
		},
		test: wideSimulation("the books do not balance"),
	},
	{
		Name:  "part-repeats-a-try",
		edits: []edit{{machineDir + "updates/resolve.go", "case c.Number > last:", "default:"}},
		test:  wideSimulation("the books do not balance"),
	},
	{
		Name:  "delivery-ignores-pending-updates",
		edits: []edit{{machineDir + "outbox/running.go", "if count.updates > 0 {", "if count.updates < 0 {"}},
		test:  wideSimulation("a read of the turns"),
	},
	{
		Name:  "update-passes-an-earlier-one-of-its-finish",
		edits: []edit{{"internal/core/shard/command/packer.go", "Follows = u > 0", "Follows = false"}},
		test:  goTest{"./internal/verify/sim", "TestPendingUpdates", "ran out of order"},
	},
	{
		Name:  "pending-update-holds-up-later-messages",
		edits: []edit{{leaderDir + "pending.go", "\tl.delays.AnswerWrite(&c.Call, &command.Answer{Outcome: outcome, Claims:", "\tif stored > 0 {\nreturn\n}\nl.delays.AnswerWrite(&c.Call, &command.Answer{Outcome: outcome, Claims:"}},
		test:  leaderTest("TestAPendingUpdateHoldsUpOnlyItsOwnFinish"),
	},
}
