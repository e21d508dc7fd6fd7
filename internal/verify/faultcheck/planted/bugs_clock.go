package planted

const afterAWrongCalendar = "TestATakeOutlivesRestartsAfterOneNodeHasStartedWithAWrongCalendar"

// clockBugs have a restarted node judge stamps by its own calendar.
var clockBugs = []Bug{
	{
		Name:  "stamp-judged-before-a-leader-is-heard",
		edits: []edit{{gatewayDir + "kernel/client.go", "r.checkClock()", "r.Fail(ErrFarStamp)"}},
		test:  goTest{scenarios, afterAWrongCalendar, "one restart has ended a take"},
	},
	{
		Name:  "checkpoint-forgets-the-clock",
		edits: []edit{{"internal/core/shard/machine/persist.go", "record.Clock = m.ledger.clock", ""}},
		test:  goTest{"./internal/core/shard/machine", "TestACheckpointKeepsTheHighestStampFromVersion3On", "Not equal"},
	},
	{
		Name:  "clock-falls-back-at-a-restart",
		edits: []edit{{leaderDir + "leader.go", "max(r.machine.Requests.Floor(), r.machine.Clock())", "r.machine.Requests.Floor()"}},
		test:  goTest{scenarios, afterAWrongCalendar, "stamp is far ahead"},
	},
}
