package planted

const (
	simulation     = "./internal/verify/sim"
	oneBadDisk     = "TestOneBadDiskAtTheWorstMomentLosesNothing"
	recoveryByLogs = "TestRecoveryFromTheLogLosesNothing"
)

// recoveryBugs each need several faults in one order, which the simulation lines up.
var recoveryBugs = []Bug{
	{
		Name:  "successor-votes-beside-the-old-voter",
		edits: []edit{{"internal/core/cluster/steer_joint.go", "case m.voters > 1 && m.voters%2 == 1 && len(m.extra) > 0:", "case false:"}},
		test:  goTest{simulation, oneBadDisk, "did not mend"},
	},
	{
		Name:  "damaged-log-forgets-a-move",
		edits: []edit{{"internal/core/consensus/open.go", "r.state.Commit = max(r.state.Commit, changes[len(changes)-2].index)", ""}},
		test:  goTest{simulation, recoveryByLogs, "went back to voters that its group has left"},
	},
	{
		Name:  "older-disk-vouched-for",
		edits: []edit{{"internal/core/cluster/admin.go", "case older > 0:", "case older < 0:"}},
		test:  goTest{simulation, oneBadDisk, "FAIL: " + oneBadDisk + "/older_disk"},
	},
	{
		Name: "bad-bit-blames-every-group",
		edits: []edit{
			{"internal/core/wal/pinpoint.go", "if !byGroup || !headed ||", "if true || !byGroup || !headed ||"},
			// Each of these would save the groups that the gap has not touched.
			{"internal/core/consensus/gaps.go", "		sure = l.commit\n", "		sure = l.base.index\n"},
			{"internal/core/consensus/gaps.go", " && l.commit < l.lastIndex() {", " {"},
			{"internal/core/consensus/gaps.go", "if l.last() == (entryID{s.Term, s.Last}) {", "if false {"},
			{"internal/core/consensus/gaps.go", "if group == seamRecord {", "if false {"},
		},
		test: goTest{simulation, recoveryByLogs, "did not mend"},
	},
	{
		Name:  "recovery-from-any-replica",
		edits: []edit{{"internal/core/consensus/holdings.go", "	if len(sources) == 0 {\n		return nil", "	if len(sources) >= 0 {\n		return sources"}},
		test:  goTest{simulation, "TestARecoveryFromTheBestLogsLosesNothing", "Received unexpected error"},
	},
	{
		Name:  "retained-log-left-unread",
		edits: []edit{{"internal/core/consensus/open.go", "c.Repair && c.StoreIsBehind(stored),", "false && c.StoreIsBehind(stored),"}},
		test:  goTest{simulation, recoveryByLogs, "did not mend"},
	},
}
