package planted

var inAbandonedTakes = goTest{"./internal/verify/sim", "TestSimulation", "an abandoned take has lost or doubled a tuple"}

// undoBugs are in the undoing of takes that nobody has received.
var undoBugs = []Bug{
	{
		Name:  "undo-returns-what-was-kept",
		edits: []edit{{"internal/core/shard/machine/undo.go", "m.restore(c.Space, &record.Outcome, c.Kept)", "m.restore(c.Space, &record.Outcome, 0)"}},
		test:  inAbandonedTakes,
	},
	{
		Name:  "undo-leaves-no-record",
		edits: []edit{{"internal/core/shard/machine/undo.go", "m.recordSlot(&c.Request, record, &outcome)", ""}},
		test:  inAbandonedTakes,
	},
	{
		Name:  "undo-skips-an-open-take",
		edits: []edit{{"internal/core/gateway/undo.go", "return o.Attempt.Shard, true", "return o.Attempt.Shard, false"}},
		test:  inAbandonedTakes,
	},
}
