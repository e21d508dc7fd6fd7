package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var gatewayBugs = []Bug{
	{
		Name: "one-pass-probe",
		edits: []edit{
			{"internal/core/gateway/probe.go", "if len(p.shards) == 1 {", "if true {"},
			{"internal/core/gateway/probe.go", "if a.Outcome.Status != command.Dry {", "if a.Outcome.Status != command.Dry && (p.tokens[i] == 0 || p.key.mode != probeOnce) {"},
			{"internal/core/gateway/probe.go", "p.tokens[i] = a.Token; first", "p.tokens[i] = a.Token | 1; first"},
		},
		faults: "delay,slow-links", breaks: falseNone,
	},
	{
		// The watches stay, so a match is missed only while word of it is on its way.
		Name:   "probe-without-round-two",
		edits:  []edit{{"internal/core/gateway/probe.go", "if len(p.shards) == 1 {", "if true {"}},
		faults: "slow-links", breaks: falseNone,
	},
	{
		Name: "new-attempt-after-time-out",
		edits: []edit{{"internal/core/gateway/opentake.go", "\tt.call(attempt.Shard, take, ", `
			t.after(300*time.Millisecond, func() {
				if t.attempt == attempt.Number && t.hunt == nil && t.offered == nil && t.Name == "" {
					t.withdrawCalls()
					t.awaitOffer()
				}
			})
			t.call(attempt.Shard, take, `}},
		faults: "failovers,late-requests,slow-disk", breaks: lost,
	},
	{
		Name:   "unlogged-cancel",
		edits:  []edit{{"internal/core/gateway/task.go", "t.call(shard, cancel, conclude)", "t.timeOut()"}},
		faults: "delay,late-requests", breaks: lost,
	},
	{
		Name: "read-joins-an-earlier-one",
		edits: []edit{
			{"internal/core/gateway/reads.go", "if r == nil || ", "if r == nil || r.waiting == 0 || "},
			{"internal/core/gateway/reads.go", "clear(g.readsByPattern)", ""},
			{"internal/core/gateway/reads.go", "answered(a *command.Answer) {", "answered(a *command.Answer) {\ndefer func() { r.waiting = 0 }()"},
		},
		faults: "delay,slow-links", breaks: falseNone,
	},
	{
		Name: "gateway-remembers-the-best",
		edits: []edit{
			{"internal/core/gateway/contests.go", "t.leaveContest(a.Outcome.Tuples)", "c.holder = slices.Clone(a.Outcome.Tuples)\nt.leaveContest(c.holder)"},
			{"internal/core/gateway/contests.go", "type contest struct {", "type contest struct {\nholder []byte"},
			{"internal/core/gateway/contests.go", "c.waiting = append(c.waiting, t)", "if c.holder != nil {\nt.leaveContest(c.holder)\nreturn\n}\nc.waiting = append(c.waiting, t)"},
		},
		faults: "", breaks: falseNone,
	},
	{
		Name:   "finish-joins-an-earlier-read",
		edits:  []edit{{"internal/core/gateway/contests.go", "c.waiting = append(c.waiting, t)", "if len(c.heats) > 0 {\nc.heats[0].finishes = append(c.heats[0].finishes, t)\nreturn\n}\nc.waiting = append(c.waiting, t)"}},
		faults: "delay,slow-links", breaks: falseNone,
	},
	{
		Name:   "winning-finish-loses-its-score",
		edits:  []edit{{"internal/core/gateway/contests.go", "holder == nil || command.Replaces(&t.challenge.Updates[0], holder)", "holder == nil"}},
		faults: "", flags: []string{"--workloads=contests"}, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:   "drop-loses-to-an-empty",
		edits:  []edit{{"internal/core/gateway/drops.go", "case emptied && t.Name == admin.DropSpace:", "case emptied && false:"}},
		faults: "delay,slow-links", flags: []string{"--workloads=drops"}, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:   "cached-space-id-believed",
		edits:  []edit{{"internal/core/gateway/spaces.go", "	probe := &command", "	t.reply(&wire.Reply{Space: space.ID})\n	probe := &command"}},
		faults: "isolate", flags: []string{"--workloads=drops"}, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:   "abandoned-drop-stays",
		edits:  []edit{{"internal/core/gateway/drops.go", "g.ticks%resumeDropsEvery != 0 ||", "true ||"}},
		faults: "delay,slow-links", flags: []string{"--workloads=drops"}, breaks: []verdict.Promise{verdict.NoLeftovers},
	},
}
