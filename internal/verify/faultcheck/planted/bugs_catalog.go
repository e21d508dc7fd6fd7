package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var catalogBugs = []Bug{
	{
		Name:  "setting-goes-by-its-nodes-version",
		edits: []edit{{"internal/core/cluster/admin.go", "change.Seen = uint64(fields.Version)", ""}},
		test:  goTest{"./internal/verify/sim", "TestADelayedSettingUndoesNoLaterOne", "undid a later one"},
	},
	{
		// With a node to spare, the replicas would be rebuilt there. More load could end the run with a stall before the repair is overdue.
		Name:   "returned-folder-stays-replaced",
		edits:  []edit{{"internal/core/topology/catalog/apply.go", "s.reinstate(s.Member(c.Member.ID))", ""}},
		faults: "folder-returns", flags: []string{"--nodes=3", "--workloads=bags"}, breaks: []verdict.Promise{verdict.Repairs},
	},
}
