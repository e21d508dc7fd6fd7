package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var stopped = []verdict.Promise{verdict.Repairs, verdict.Live, verdict.Durable}

var repairBugs = []Bug{
	{
		Name: "failed-store-deletes-its-tables",
		edits: []edit{
			{"internal/core/store/guard.go", "	if err := g.disk.err(); err != nil {\n		return err\n	}\n	return do()", "	return do()"},
			{"internal/core/store/guard.go", "	f.disk.stopUnless(f.File.Sync)\n	return nil", "	return f.File.Sync()"},
		},
		faults: "failed-manifests", flags: []string{"--nodes=3"}, breaks: stopped,
	},
	{
		Name:   "damage-discards-the-node",
		edits:  []edit{{"internal/core/cluster/repair.go", "return me.Joined && me.Replicas > 1", "return false"}},
		faults: "damaged-stores", breaks: stopped,
	},
}
