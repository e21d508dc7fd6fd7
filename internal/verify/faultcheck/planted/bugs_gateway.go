package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var gatewayBugs = []Bug{
	{
		Name: "one-pass-probe",
		edits: []edit{
			{"internal/core/probe/probe.go", "case len(p.Shards) == max(1, p.Own):", "case true:"},
			{"internal/core/probe/probe.go", "if a.Outcome.Status != command.Dry {", "if a.Outcome.Status != command.Dry && (p.tokens[i] == 0 || p.UntilMatch || p.Watch(i).InProgress) {"},
			{"internal/core/probe/probe.go", "p.tokens[i] = a.Token", "p.tokens[i] = a.Token | 1"},
		},
		faults: "delay,slow-links", flags: []string{"--workloads=relay"}, breaks: falseNone,
	},
	{
		// The watches stay, so a match is missed only while word of it is on its way.
		Name:   "probe-without-round-two",
		edits:  []edit{{"internal/core/probe/probe.go", "case len(p.Shards) == max(1, p.Own):", "case true:"}},
		faults: "slow-links", flags: []string{"--workloads=relay"}, breaks: falseNone,
	},
	{
		Name: "late-cancel-makes-its-attempt", edits: []edit{{gatewayDir + "kernel/latecancel.go", "r.Seq <= answered[r.Slot]", "false"}},
		test: goTest{simulation, "TestNoCopyOfARefusedClaimRuns", "ran after its refusal"},
	},
	{
		Name: "new-attempt-after-time-out",
		edits: []edit{{"internal/core/gateway/take/opentake.go", "\tt.CallWrite(attempt.Shard, asked, ", `
			t.Later(300*time.Millisecond, func() {
				if t.attempt == attempt.Number && t.state == undecided && t.Name == "" {
					t.WithdrawCalls()
					t.listen()
				}
			})
			t.CallWrite(attempt.Shard, asked, `}},
		faults: "failovers,late-requests,slow-disk", flags: []string{"--workloads=bags,histories"}, breaks: lost,
	},
	{
		Name:   "unlogged-cancel",
		edits:  []edit{{"internal/core/gateway/take/take.go", "o.CallWrite(o.Span.Home(), &command.Close{Request: o.Identity(), Ending: command.Cancelled}, o.answered)", "o.TimeOut()"}},
		faults: "delay,late-requests", flags: []string{"--workloads=bags,histories,wake"}, breaks: lost,
	},
	{
		Name:  "retry-given-up-without-the-log",
		edits: []edit{{"internal/core/gateway/kernel/firstcopy.go", "(r.Fresh || last != 0)", "true"}},
		test:  goTest{"./internal/core/gateway", "TestOnlyTheLogGivesUpATakeThatAnotherGatewayMayHave", "the reply came too early"},
	},
	{
		Name: "read-joins-an-earlier-one",
		edits: []edit{
			{"internal/core/gateway/reads/reads.go", "if f == nil {", "if f == nil || f.waiting == 0 {"},
			{"internal/core/gateway/reads/reads.go", "f.lookup.unsent[f.command.IfNone] = nil", ""},
		},
		faults: "delay,slow-links", flags: []string{"--workloads=parameters,counters"}, breaks: falseNone,
	},
	{
		Name: "gateway-remembers-the-best",
		edits: []edit{
			{"internal/core/gateway/reads/copies.go", "type lookup struct {", "type lookup struct {\nremembered *readOutcome"},
			{"internal/core/gateway/reads/reads.go", "true}\n\t\trs.start(r)", "true}\nif r.lookup.remembered == nil {\nrs.start(r)\n} else {\ndefer r.end(r.lookup.remembered)\n}"},
			{"internal/core/gateway/reads/reads.go", "r.reader.Heard(r)", "if _, isClaims := r.reader.(*claimReads); r.optional && !isClaims && len(r.Match()) > 0 {\nr.lookup.remembered = r.outcome\n}\nr.reader.Heard(r)"},
		},
		faults: "", flags: []string{"--workloads=contests"}, breaks: falseNone,
	},
	{
		Name: "finish-joins-an-earlier-read",
		edits: []edit{
			{"internal/core/gateway/reads/copies.go", "type lookup struct {", "type lookup struct {\nlast *sharedCall"},
			{"internal/core/gateway/reads/reads.go", "true}\n\t\trs.start(r)", `true}
			if last := r.lookup.last; last != nil && last.waiting > 0 {
				r.copy = r.lookup.copy
				rs.join(last, r)
			} else {
				rs.start(r)
				r.lookup.last = r.call
			}`},
		},
		faults: "delay,slow-links", flags: []string{"--workloads=contests,parameters"}, breaks: falseNone,
	},
	{
		Name:   "winning-finish-loses-its-score",
		edits:  []edit{{"internal/core/gateway/finish/precheck.go", "len(holder) == 0 || command.Replaces(c.update(), holder)", "len(holder) == 0"}},
		faults: "", flags: []string{"--workloads=contests"}, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:   "drop-loses-to-an-empty",
		edits:  []edit{{"internal/core/gateway/manage/drops.go", "case emptied && o.Name == admin.DropSpace:", "case emptied && false:"}},
		faults: "delay,slow-links", flags: []string{"--workloads=drops"}, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:   "cached-space-id-believed",
		edits:  []edit{{"internal/core/gateway/manage/space_lookup.go", "	probe := &command", "\to.Reply(&wire.Reply{Space: space.ID})\n\tprobe := &command"}},
		faults: "isolate", flags: []string{"--workloads=drops"}, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:   "abandoned-drop-stays",
		edits:  []edit{{"internal/core/gateway/manage/drops.go", "g.Ticks()%resumeDropsEvery != 0 ||", "true ||"}},
		faults: "delay,slow-links", flags: []string{"--workloads=drops"}, breaks: []verdict.Promise{verdict.NoLeftovers},
	},
}
