package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var stopped = []verdict.Promise{verdict.Repairs, verdict.Live, verdict.Durable}

var (
	unguardedStore = []edit{
		{"internal/core/store/guard.go", "	if err := g.disk.err(); err != nil {\n		return err\n	}\n	return do()", "	return do()"},
		// Pebble hears of the failed syncs once it has opened the store.
		{"internal/core/store/guard.go", "	f.disk.stopUnless(f.File.Sync)\n	return nil", "	if f.disk.tables.Load() == 0 {\n		return nil\n	}\n	return f.File.Sync()"},
	}
	// A cluster repairs two lost stores, so all three must write their manifests within one fault. This edit is harmless by itself.
	frequentCheckpoints = edit{"internal/core/consensus/checkpoint.go", "checkpointTicks, mostCheckpointTicks = 750, 3000", "checkpointTicks, mostCheckpointTicks = 25, 25"}
	noRepair            = []edit{{"internal/core/cluster/folder/identity.go", "return me.Joined && me.Replicas > 1", "return false"}}
)

const diskSimulation = "TestFailingAndDamagedDisksLoseNothing"

var repairBugs = []Bug{
	{Name: "failed-store-deletes-its-tables", edits: append([]edit{frequentCheckpoints}, unguardedStore...), faults: "failed-manifests", flags: []string{"--workloads=bags,counters,deep", "--nodes=3"}, breaks: stopped},
	{Name: "failed-store-deletes-its-tables-simulated", edits: unguardedStore, test: goTest{"./internal/verify/sim", diskSimulation, "did not mend"}},
	{Name: "damage-discards-the-node", edits: noRepair, faults: "damaged-stores", flags: []string{"--workloads=bags,counters,deep"}, breaks: stopped},
	{Name: "damage-discards-the-node-simulated", edits: noRepair, test: goTest{"./internal/verify/sim", diskSimulation, "gave up its data"}},
	{
		Name:  "repair-drops-the-log",
		edits: []edit{{"internal/core/consensus/open.go", "h.recoverStateless(group, copies[group], found[group])", "h.recoverStateless(group, copies[group+1<<20], found[group])"}},
		test:  goTest{"./internal/verify/sim", diskSimulation, "did not mend"},
	},
}
