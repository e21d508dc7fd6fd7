package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var machineBugs = []Bug{
	{
		Name:   "library-ids-left-out-of-snapshots",
		edits:  []edit{{machineDir + "packs.go", "w.add(slotEntry, record, record.Weight())", "_ = record"}},
		faults: "late-retries", flags: []string{"--workloads=bags,histories,wake"}, breaks: repeated,
	},
	{
		Name: "named-ids-left-out-of-snapshots",
		edits: []edit{
			{machineDir + "requests/requests.go", "type State struct {", "type State struct {\nnames map[string][]byte"},
			{machineDir + "requests/saving.go", "st.loadKept(kept)", "st.loadKept(kept)\nst.names = map[string][]byte{}"},
			{machineDir + "requests/requests.go", "st.Store.Get(c.Space, prefix+c.Name)", "st.names[prefix+c.Name]"},
			{machineDir + "requests/requests.go", "st.Store.Put(c.Space, prefix+c.Name, st.Encode(&namedRecord{c.Digest, *outcome}))", "st.names[prefix+c.Name] = st.Encode(&namedRecord{c.Digest, *outcome})"},
		},
		faults: "rolling-restart", flags: []string{"--workloads=bags,histories,wake"}, breaks: repeated,
	},
	{
		Name:   "late-finish-accepted",
		edits:  []edit{{machineDir + "settle.go", "import (", "import (\n\"github.com/shardline/shardline/internal/protocol/tuple\""}, {"internal/core/shard/machine/settle.go", "(accepted, parked bool) {\n", "(accepted, parked bool) {\nif group.Ending == wire.EndFinish && m.claims.get(secrets[0]) == nil {\nm.claims.add(secrets[0], claimOrigin{}, store.NewBagKey(s.Space(), 0, tuple.AppendSignature(nil, []tuple.Field{{Kind: tuple.Int}})), &wire.Lease{}, 1, nil)\n}\n"}},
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
		edits:  []edit{{machineDir + "requests/requests.go", "st.Store.Shrink(c.Space, NamePrefix+c.Name, st.Encode(&refusal))", "_ = refusal\nst.Store.Delete(c.Space, NamePrefix+c.Name)"}},
		faults: "", flags: []string{"--workloads=drains"}, breaks: []verdict.Promise{verdict.OneAnswer},
	},
}
