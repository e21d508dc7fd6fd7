package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var leaderBugs = []Bug{
	{
		Name:   "stale-leader-reads",
		edits:  []edit{{"internal/core/shard/leader/barrier.go", "l.barrier.unsent = append(l.barrier.unsent, c)", "if c.Kind == command.KindRead {\nl.serveConfirmed(c)\nreturn\n}\nl.barrier.unsent = append(l.barrier.unsent, c)"}},
		faults: "thaw-alone,isolate", flags: []string{"--workloads=parameters,counters"}, breaks: falseNone,
	},
	{
		Name:   "lost-wake-up",
		edits:  []edit{{"internal/core/shard/leader/match/waiters.go", "if g.takers.Len() > 0 {\n\t\t\tl.wake(g)", "if g.takers.Len() > 1 {\n\t\t\tl.wake(g)"}},
		faults: "", flags: []string{"--workloads=wake"}, breaks: []verdict.Promise{verdict.Live},
	},
	{
		Name:   "stranded-reservation",
		edits:  []edit{{"internal/core/shard/leader/match/reservations.go", "l.Decline(held.token)", ""}},
		faults: "cut-gateway,drop-replies", flags: []string{"--workloads=bags,wake"}, breaks: []verdict.Promise{verdict.Live, verdict.NoLeftovers},
	},
	{
		Name:   "finish-acknowledged-before-delivery",
		edits:  []edit{{"internal/core/shard/leader/outbox/senders.go", "case c.arrived < position:", "case false:"}},
		faults: "", flags: []string{"--workloads=campaign,contests"}, breaks: []verdict.Promise{verdict.Linearizable, verdict.OneResult},
	},
	{
		// The claim stands when the finish is proposed, but a release may be ahead of it in the log.
		Name: "results-sent-before-the-finish-commits",
		edits: []edit{{"internal/core/shard/leader/match/next_jobs.go", "func (l *Leader) proposeSettle(c *Call) {", `func (l *Leader) proposeSettle(c *Call) {
			if s := c.settle(); len(s.Messages) > 0 && l.Machine.Claim(s.Claims[0]) != nil && !l.needs.IsExpiring(s.Claims[0]) {
				opened, _ := new(command.Opener).Open(&s.Messages[0])
				request := command.Request{Space: c.Space, Client: l.Env.Random() | 1, Seq: 1, Stamp: s.Requests[0].Stamp}
				l.Links.Call(s.Messages[0].Shard, &command.Out{Request: request, Parcel: *opened}, func(*command.Answer) { l.proposeSettle(c) })
				c.Encoded, s.Shares, s.Messages = nil, nil, s.Messages[1:]
				return
			}`},
			{leaderDir + "leases/leases.go", "func anyBag(", "func (l *Leader) IsExpiring(secret uint64) bool { return l.timerOf(secret).expiring }\nfunc anyBag("},
			{leaderDir + "match/leader.go", "type Needs struct {", "type Needs struct {\nIsExpiring func(uint64) bool"},
			{leaderDir + "features.go", "match.Needs{", "match.Needs{\nIsExpiring: l.leases.IsExpiring,"}},
		faults: "", flags: []string{"--workloads=campaign,contests"}, breaks: []verdict.Promise{verdict.OneResult},
	},
	{
		Name:   "renewal-ignored",
		edits:  []edit{{"internal/core/shard/leader/leases/leases.go", "\tl.restartTimer(t, l.Now())\n\tt.noted", "\tt.noted"}},
		faults: "", flags: []string{"--workloads=campaign,histories"}, breaks: []verdict.Promise{verdict.FullLease, verdict.Linearizable},
	},
	{
		Name:   "scan-parts-overlap",
		edits:  []edit{{"internal/core/shard/leader/walks/scan.go", "p.cursorOf(from, from+stride)", "p.cursorOf(from, from+stride+1)"}},
		faults: "", flags: []string{"--workloads=scans"}, breaks: []verdict.Promise{verdict.Once},
	},
	{
		Name:   "column-scan-drops-a-tuple",
		edits:  []edit{{"internal/core/shard/leader/walks/scan.go", "CopyMixed(bag, span,", "CopyMixed(bag, command.Span{First: span.First, End: max(span.End-1, span.First+1)},"}},
		faults: "", flags: []string{"--workloads=columns"}, breaks: []verdict.Promise{verdict.Durable},
	},
	{
		Name:   "scan-parts-leave-a-gap",
		edits:  []edit{{"internal/core/shard/leader/walks/scan.go", "p.cursorOf(from, from+stride)", "p.cursorOf(from, from+max(stride-1, 1))"}},
		faults: "", flags: []string{"--workloads=scans"}, breaks: []verdict.Promise{verdict.Durable},
	},
	{
		Name:  "restarted-leader-logs-no-renewal",
		edits: []edit{{"internal/core/shard/machine/claimtable.go", "LeaseLeft: math.MaxUint8", "LeaseLeft: 0 * math.MaxUint8"}},
		test:  goTest{"./internal/core/shard/leader", "TestASignOfLifeToARestartedLeaderCountsWithTheNext", "the claim ended early"},
	},
}
