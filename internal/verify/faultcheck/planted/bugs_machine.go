package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var machineBugs = []Bug{
	{
		Name:   "library-ids-left-out-of-snapshots",
		edits:  []edit{{"internal/core/shard/machine/packs.go", "w.add(slotEntry, record, record.weight())", "_ = record"}},
		faults: "late-retries", flags: []string{"--workloads=bags,histories,wake"}, breaks: repeated,
	},
	{
		Name: "named-ids-left-out-of-snapshots",
		edits: []edit{
			{"internal/core/shard/machine/machine.go", "type Machine struct {", "type Machine struct {\nnames map[string][]byte"},
			{"internal/core/shard/machine/machine.go", "m.load()", "m.load()\nm.names = map[string][]byte{}"},
			{"internal/core/shard/machine/requests.go", "m.store.Get(c.Space, prefix+c.Name)", "m.names[prefix+c.Name]"},
			{machineDir + "requests.go", "m.store.Put(c.Space, prefix+c.Name, m.Encode(&namedRecord{c.Digest, *outcome}))", "m.names[prefix+c.Name] = m.Encode(&namedRecord{c.Digest, *outcome})"},
		},
		faults: "rolling-restart", flags: []string{"--workloads=bags,histories,wake"}, breaks: repeated,
	},
	{
		Name:   "late-finish-accepted",
		edits:  []edit{{"internal/core/shard/machine/settle.go", "(accepted, parked bool) {\n", "(accepted, parked bool) {\nif group.Ending == wire.EndFinish && m.claims.get(secrets[0]) == nil {\nm.claims.add(secrets[0], claimOrigin{}, store.NewBagKey(s.Space(), 0, tuple.AppendSignature(nil, []tuple.Field{{Kind: tuple.Int}})), &wire.Lease{}, 1, nil)\n}\n"}},
		faults: "", flags: []string{"--workloads=campaign,histories"}, breaks: repeated,
	},
	{
		Name:  "broken-value-outlives-a-recovery",
		edits: []edit{{"internal/core/shard/machine/mending.go", "range c.Broken {", "range c.Broken[:0] {"}},
		test:  goTest{"./internal/verify/sim", "TestARecoveryLeavesOnlyWholeValuesAndTheirPieces", "other pieces than those of the stored values"},
	},
	{
		Name:  "sum-splits-between-int-and-float",
		edits: []edit{{machineDir + "updates/update.go", "case u.Numbers != 0:", "case false:"}},
		test:  goTest{"./internal/verify/sim", "TestSimulation", "tuples of ints and floats should be"},
	},
	{
		Name:   "outbox-delivers-twice",
		edits:  []edit{{machineDir + "delivery.go", "if c.First+uint64(i) != received+1 {", "if received = min(received, c.First+uint64(i)-1); c.First+uint64(i) != received+1 {"}},
		faults: "failovers", flags: []string{"--workloads=campaign,contests"}, breaks: repeated,
	},
	{
		Name:   "wait-ignores-deliveries",
		edits:  []edit{{"internal/core/shard/machine/outbox/search.go", "posted.Message.Space == space && ", "false && "}},
		faults: "delay,slow-links", flags: []string{"--workloads=campaign,contests"}, breaks: []verdict.Promise{verdict.OneResult},
	},
	{
		Name:   "acknowledged-take-runs-again",
		edits:  []edit{{machineDir + "requests.go", "m.store.Shrink(c.Space, namePrefix+c.Name, m.Encode(&refusal))", "_ = refusal\nm.store.Delete(c.Space, namePrefix+c.Name)"}},
		faults: "", flags: []string{"--workloads=drains"}, breaks: []verdict.Promise{verdict.OneAnswer},
	},
}
