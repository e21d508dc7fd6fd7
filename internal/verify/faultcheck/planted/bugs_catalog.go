package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var catalogBugs = []Bug{
	{
		// With a node to spare, the replicas would be rebuilt there.
		Name:   "returned-folder-stays-replaced",
		edits:  []edit{{"internal/core/topology/catalog/apply.go", "s.reinstate(s.Member(c.Member.ID))", ""}},
		faults: "folder-returns", flags: []string{"--nodes=3"}, breaks: []verdict.Promise{verdict.Repairs},
	},
}
