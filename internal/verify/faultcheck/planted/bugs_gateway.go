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
		Name: "late-cancel-makes-its-attempt", edits: []edit{{gatewayDir + "latecancel.go", "r.Seq <= answered[r.Slot]", "false"}},
		test: goTest{simulation, "TestNoCopyOfARefusedClaimRuns", "ran after its refusal"},
	},
	{
		Name: "new-attempt-after-time-out",
		edits: []edit{{"internal/core/gateway/opentake.go", "\tt.callWrite(attempt.Shard, asked, ", `
			t.after(300*time.Millisecond, func() {
				if t.attempt == attempt.Number && t.state == undecided && t.Name == "" {
					t.withdrawCalls()
					t.listen()
				}
			})
			t.callWrite(attempt.Shard, asked, `}},
		faults: "failovers,late-requests,slow-disk", flags: []string{"--workloads=bags,histories"}, breaks: lost,
	},
	{
		Name:   "unlogged-cancel",
		edits:  []edit{{"internal/core/gateway/take.go", "o.callWrite(o.span.Home(), &command.Close{Request: o.identity(), Ending: command.Cancelled}, o.answered)", "o.timeOut()"}},
		faults: "delay,late-requests", flags: []string{"--workloads=bags,histories,wake"}, breaks: lost,
	},
	{
		Name:  "retry-given-up-without-the-log",
		edits: []edit{{"internal/core/gateway/firstcopy.go", "(r.Fresh || last != 0)", "true"}},
		test:  goTest{"./internal/core/gateway", "TestOnlyTheLogGivesUpATakeThatAnotherGatewayMayHave", "the reply came too early"},
	},
	{
		Name: "read-joins-an-earlier-one",
		edits: []edit{
			{"internal/core/gateway/reads.go", "if f == nil {", "if f == nil || f.waiting == 0 {"},
			{"internal/core/gateway/reads.go", "f.lookup.unsent[f.command.IfNone] = nil", ""},
		},
		faults: "delay,slow-links", flags: []string{"--workloads=parameters,counters"}, breaks: falseNone,
	},
	{
		Name: "gateway-remembers-the-best",
		edits: []edit{
			{"internal/core/gateway/copies.go", "type lookup struct {", "type lookup struct {\nremembered *readOutcome"},
			{"internal/core/gateway/reads.go", "true}\n\t\trs.start(r)", "true}\nif r.lookup.remembered == nil {\nrs.start(r)\n} else {\ndefer r.end(r.lookup.remembered)\n}"},
			{"internal/core/gateway/reads.go", "r.reader.heard(r)", "if _, isClaims := r.reader.(*claimReads); r.optional && !isClaims && len(r.match()) > 0 {\nr.lookup.remembered = r.outcome\n}\nr.reader.heard(r)"},
		},
		faults: "", flags: []string{"--workloads=contests"}, breaks: falseNone,
	},
	{
		Name: "finish-joins-an-earlier-read",
		edits: []edit{
			{"internal/core/gateway/copies.go", "type lookup struct {", "type lookup struct {\nlast *sharedCall"},
			{"internal/core/gateway/reads.go", "true}\n\t\trs.start(r)", `true}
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
		edits:  []edit{{"internal/core/gateway/precheck.go", "len(holder) == 0 || command.Replaces(c.update(), holder)", "len(holder) == 0"}},
		faults: "", flags: []string{"--workloads=contests"}, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:   "drop-loses-to-an-empty",
		edits:  []edit{{"internal/core/gateway/drops.go", "case emptied && o.Name == admin.DropSpace:", "case emptied && false:"}},
		faults: "delay,slow-links", flags: []string{"--workloads=drops"}, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:   "cached-space-id-believed",
		edits:  []edit{{"internal/core/gateway/space_lookup.go", "	probe := &command", "	o.reply(&wire.Reply{Space: space.ID})\n	probe := &command"}},
		faults: "isolate", flags: []string{"--workloads=drops"}, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:   "abandoned-drop-stays",
		edits:  []edit{{"internal/core/gateway/drops.go", "g.ticks%resumeDropsEvery != 0 ||", "true ||"}},
		faults: "delay,slow-links", flags: []string{"--workloads=drops"}, breaks: []verdict.Promise{verdict.NoLeftovers},
	},
}
