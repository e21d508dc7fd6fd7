package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var abandonsOnly = []string{"--workloads=abandons", "--shards=16"}

var inAbandonedTakes = goTest{"./internal/verify/sim", "TestSimulation", "an abandoned take has lost or doubled a tuple"}

// undoBugs are in the undoing of takes that nobody has received.
var undoBugs = []Bug{
	{
		Name:   "library-forgets-an-undecided-take",
		edits:  []edit{{"internal/client/session/undo.go", "s.startUndo(take, 0)", "s.startUndo(take, 1)"}},
		faults: "delay", flags: abandonsOnly, breaks: []verdict.Promise{verdict.Durable, verdict.Live},
	},
	{
		Name:   "command-keeps-what-it-could-not-print",
		edits:  []edit{{"internal/tools/cli/take.go", "return taken.Undo(ctx, kept)", "return nil"}},
		faults: "delay", flags: abandonsOnly, breaks: []verdict.Promise{verdict.Durable},
	},
	{
		Name:  "undo-returns-what-was-kept",
		edits: []edit{{machineDir + "requests/undo.go", "st.restore(c.Space, &st.inRows(record).Outcome, c.Kept)", "st.restore(c.Space, &st.inRows(record).Outcome, 0)"}},
		test:  inAbandonedTakes,
	},
	{
		Name:  "undo-leaves-no-record",
		edits: []edit{{machineDir + "requests/undo.go", "st.recordSlot(&c.Request, record, &outcome)", ""}},
		test:  inAbandonedTakes,
	},
	{
		Name:  "undo-skips-an-open-take",
		edits: []edit{{"internal/core/gateway/take/undo.go", "return o.Attempt.Shard, true", "return o.Attempt.Shard, false"}},
		test:  inAbandonedTakes,
	},
}
