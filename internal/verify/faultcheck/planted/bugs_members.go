package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var copySpent = []verdict.Promise{verdict.CopiesKept}

var memberBugs = []Bug{
	{
		Name:   "drain-believes-the-plan",
		edits:  []edit{{"internal/core/cluster/status.go", "range c.state.Groups[i].Holders() {", "range c.state.Groups[i].Voters {"}},
		faults: "hasty-operators", flags: []string{"--workloads=bags,counters,deep"}, breaks: copySpent,
	},
	{
		Name: "half-drained-node-removed",
		edits: []edit{
			{"internal/tools/operator/operator.go", " || member.Replicas > 0):", "):"},
			{"internal/tools/operator/operator.go", "member.State != admin.Active && member.Replicas == 0 {", "command == admin.RemoveNode {"},
		},
		faults: "hasty-operators", flags: []string{"--workloads=bags,counters,deep"}, breaks: copySpent,
	},
	{
		// With a node to spare, the replicas would be rebuilt there.
		Name:   "moved-voter-dropped-before-the-copy",
		edits:  []edit{{"internal/core/cluster/steer.go", "	case abandoned: //", "	case abandoned:\n		return true //"}},
		faults: "usurp", flags: []string{"--workloads=bags,counters,deep", "--nodes=3"}, breaks: copySpent,
	},
}
