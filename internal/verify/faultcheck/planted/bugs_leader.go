package planted

import "github.com/shardline/shardline/internal/verify/faultcheck/verdict"

var leaderBugs = []Bug{
	{
		Name:   "stale-leader-reads",
		edits:  []edit{{"internal/core/shard/leader/log.go", "l.barrier.unsent = append(l.barrier.unsent, c)", "if c.Kind == command.Read {\nl.serveConfirmed(c)\nreturn\n}\nl.barrier.unsent = append(l.barrier.unsent, c)"}},
		faults: "thaw-alone,isolate", breaks: falseNone,
	},
	{
		Name:   "lost-wake-up",
		edits:  []edit{{"internal/core/shard/leader/waiters.go", "if g.takers.Len() > 0 {\n\t\t\tl.wake(g)", "if g.takers.Len() > 1 {\n\t\t\tl.wake(g)"}},
		faults: "", breaks: []verdict.Promise{verdict.Live},
	},
	{
		Name:   "stranded-reservation",
		edits:  []edit{{"internal/core/shard/leader/reservations.go", "l.release(r.redeem(r.byAge[0].token))", ""}},
		faults: "cut-gateway,drop-replies", breaks: []verdict.Promise{verdict.Live, verdict.NoLeftovers},
	},
	{
		Name:   "finish-acknowledged-before-delivery",
		edits:  []edit{{"internal/core/shard/leader/couriers.go", "c.arrived < outcome.Receipts[0].Position {", "false {"}},
		faults: "", breaks: []verdict.Promise{verdict.Linearizable, verdict.OneResult},
	},
	{
		// The claim stands when the finish is proposed, but a release may be ahead of it in the log.
		Name: "results-sent-before-the-finish-commits",
		edits: []edit{{"internal/core/shard/leader/takes.go", "func (l *leader) proposeFinish(c *call) {", `func (l *leader) proposeFinish(c *call) {
			for ; len(c.Letters) > 0 && l.machine.Claim(c.Claim) != nil && !l.machine.Claim(c.Claim).Timer.Expiring; c.Letters = c.Letters[1:] {
				out := &command.Command{Kind: command.Out, Space: c.Space, Client: l.host.env.Random() | 1, Seq: 1, Stamp: c.Stamp, Parcels: make([]command.Parcel, 1)}
				opened, _ := new(command.Opener).Open(&c.Letters[0])
				out.Parcels[0] = *opened
				l.host.links.Call(c.Letters[0].Shard, out, func(*command.Answer) {})
			}`}},
		faults: "", breaks: []verdict.Promise{verdict.OneResult},
	},
	{
		Name:   "renewal-ignored",
		edits:  []edit{{"internal/core/shard/leader/leader.go", "l.renew(c.Claim)", ""}},
		faults: "", breaks: []verdict.Promise{verdict.FullLease, verdict.Linearizable},
	},
	{
		Name:   "scan-parts-overlap",
		edits:  []edit{{"internal/core/shard/leader/pages.go", "p.cursorOf(from, from+stride)", "p.cursorOf(from, from+stride+1)"}},
		faults: "", flags: []string{"--workloads=scans"}, breaks: []verdict.Promise{verdict.Once},
	},
	{
		Name:   "scan-parts-leave-a-gap",
		edits:  []edit{{"internal/core/shard/leader/pages.go", "p.cursorOf(from, from+stride)", "p.cursorOf(from, from+max(stride-1, 1))"}},
		faults: "", flags: []string{"--workloads=scans"}, breaks: []verdict.Promise{verdict.Durable},
	},
}
