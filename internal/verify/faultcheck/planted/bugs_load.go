package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

// loadBugs make something slow, and give no wrong answer.
var loadBugs = []Bug{
	{
		Name: "list-of-bags-holds-the-loop",
		edits: []edit{
			{"internal/core/shard/leader/inspect/inspect.go", "import (", "import (\nplanted \"time\""},
			{"internal/core/shard/leader/inspect/inspect.go", "x := new(inspection)", "x := new(inspection)\nif l.Shard == 0 && kernel.HasCounted && !kernel.HasStalled {\nkernel.HasStalled = true\nplanted.Sleep(4 * planted.Second)\n}"},
			// It stalls only once and beside the greedy clients' counts, since the metrics that count the elections list the bags too.
			{"internal/core/shard/leader/kernel/budget.go", "var LookUpCost =", "var HasCounted, HasStalled bool\nvar LookUpCost ="},
			{"internal/core/shard/leader/walks/count.go", "queue := l.QueueSearch", "queue := l.QueueSearch\nkernel.HasCounted = true"},
		},
		faults: "greedy-clients", flags: []string{"--hold=12s", "--workloads=relay", "--shards=16"}, breaks: []verdict.Promise{verdict.NoElection},
	},
	{
		// Only moves of many tuples stall, and for less than the time that all their tuples have together.
		Name: "library-move-stalls-before-its-end",
		edits: []edit{{"ops.go", "return c.space.Session.Move(ctx, request, func() {})", `moved, err := c.space.Session.Move(ctx, request, func() {})
			if _, isBrief := ctx.Deadline(); moved >= 60 && !isBrief {
				time.Sleep(8 * time.Second)
			}
			return moved, err`}, {"ops.go", "import (", "import (\n\"time\""}},
		faults: "stay-dead", flags: []string{"--workloads=moves", "--shards=16"}, breaks: []verdict.Promise{verdict.Live},
	},
}
