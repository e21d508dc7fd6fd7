package planted

import "github.com/shardline/shardline/internal/faultcheck/verdict"

var (
	lost      = []verdict.Promise{verdict.Durable, verdict.TrueNone, verdict.Linearizable}
	repeated  = []verdict.Promise{verdict.Once, verdict.OneAnswer, verdict.OneResult, verdict.Linearizable}
	falseNone = []verdict.Promise{verdict.TrueNone, verdict.Linearizable}
)

// Bugs are all the planted bugs.
var Bugs = []Bug{
	{
		Name:   "acknowledge-before-sync",
		edits:  []edit{{"internal/wal/log.go", "l.writing, l.pending = b, nil", "l.writing, l.pending, l.durable = b, nil, b.sequence"}},
		faults: "power-all", breaks: append([]verdict.Promise{verdict.Once}, lost...), // a lost take brings its tuple back
	},
	{
		Name:   "library-ids-left-out-of-snapshots",
		edits:  []edit{{"internal/machine/persist.go", "m.store.Put(noSpace, record.key(), m.encode(record))", ""}},
		faults: "late-retries", breaks: repeated,
	},
	{
		Name: "named-ids-left-out-of-snapshots",
		edits: []edit{
			{"internal/machine/machine.go", "type Machine struct {", "type Machine struct {\nnames map[string][]byte"},
			{"internal/machine/machine.go", "m.load()", "m.load()\nm.names = map[string][]byte{}"},
			{"internal/machine/requests.go", "m.store.Get(c.Space, prefix+c.Name)", "m.names[prefix+c.Name]"},
			{"internal/machine/requests.go", "m.store.Put(c.Space, prefix+c.Name, m.encode(&namedRecord{c.Digest, *outcome}))", "m.names[prefix+c.Name] = m.encode(&namedRecord{c.Digest, *outcome})"},
		},
		faults: "rolling-restart", breaks: repeated,
	},
	{
		Name: "one-pass-probe",
		edits: []edit{
			{"internal/gateway/probe.go", "if len(p.shards) == 1 {", "if true {"},
			{"internal/gateway/probe.go", "if a.Outcome.Status != command.Dry {", "if a.Outcome.Status != command.Dry && (p.tokens[i] == 0 || p.key.mode != probeOnce) {"},
			{"internal/gateway/probe.go", "p.tokens[i] = a.Token; first", "p.tokens[i] = a.Token | 1; first"},
		},
		faults: "delay,slow-links", breaks: falseNone,
	},
	{
		// The watches stay, so a match is missed only while word of it is on its way.
		Name:   "probe-without-round-two",
		edits:  []edit{{"internal/gateway/probe.go", "if len(p.shards) == 1 {", "if true {"}},
		faults: "slow-links", breaks: falseNone,
	},
	{
		Name: "new-attempt-after-time-out",
		edits: []edit{{"internal/gateway/opentake.go", "\tt.call(attempt.Shard, take, ", `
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
		edits:  []edit{{"internal/gateway/task.go", "t.call(shard, cancel, conclude)", "t.timeOut()"}},
		faults: "delay,late-requests", breaks: lost,
	},
	{
		Name:   "stale-leader-reads",
		edits:  []edit{{"internal/leader/log.go", "l.barrier.unsent = append(l.barrier.unsent, c)", "if c.Kind == command.Read {\nl.serveConfirmed(c)\nreturn\n}\nl.barrier.unsent = append(l.barrier.unsent, c)"}},
		faults: "thaw-alone,isolate", breaks: falseNone,
	},
	{
		Name:   "lost-wake-up",
		edits:  []edit{{"internal/leader/waiters.go", "if g.takers.Len() > 0 {\n\t\t\tl.wake(g)", "if g.takers.Len() > 1 {\n\t\t\tl.wake(g)"}},
		faults: "", breaks: []verdict.Promise{verdict.Live},
	},
	{
		Name:   "stranded-reservation",
		edits:  []edit{{"internal/leader/reservations.go", "l.release(r.redeem(r.byAge[0].token))", ""}},
		faults: "cut-gateway,drop-replies", breaks: []verdict.Promise{verdict.Live, verdict.NoLeftovers},
	},
	{
		Name:   "late-finish-accepted",
		edits:  []edit{{"internal/machine/claims.go", "claim := m.claims.get(c.Claim)\n", "claim := m.claims.get(c.Claim)\nif claim == nil && c.Kind == command.Finish {\nclaim = &Claim{Bag: store.NewBagKey(c.Space, 0, nil), tally: new(uint64)}\n}\n"}},
		faults: "", breaks: repeated,
	},
	{
		Name:   "outbox-delivers-twice",
		edits:  []edit{{"internal/machine/outbox.go", "if c.Position+uint64(i) != received+1 {", "if received = min(received, c.Position+uint64(i)-1); c.Position+uint64(i) != received+1 {"}},
		faults: "failovers", breaks: repeated,
	},
	{
		Name: "read-joins-an-earlier-one",
		edits: []edit{
			{"internal/gateway/reads.go", "if r == nil || ", "if r == nil || r.waiting == 0 || "},
			{"internal/gateway/reads.go", "clear(g.readsByPattern)", ""},
			{"internal/gateway/reads.go", "answered(a *command.Answer) {", "answered(a *command.Answer) {\ndefer func() { r.waiting = 0 }()"},
		},
		faults: "delay,slow-links", breaks: falseNone,
	},
	{
		Name: "gateway-remembers-the-best",
		edits: []edit{
			{"internal/gateway/contests.go", "t.leaveContest(a.Outcome.Tuples)", "c.holder = slices.Clone(a.Outcome.Tuples)\nt.leaveContest(c.holder)"},
			{"internal/gateway/contests.go", "type contest struct {", "type contest struct {\nholder []byte"},
			{"internal/gateway/contests.go", "c.waiting = append(c.waiting, t)", "if c.holder != nil {\nt.leaveContest(c.holder)\nreturn\n}\nc.waiting = append(c.waiting, t)"},
		},
		faults: "", breaks: falseNone,
	},
	{
		Name:   "finish-joins-an-earlier-read",
		edits:  []edit{{"internal/gateway/contests.go", "c.waiting = append(c.waiting, t)", "if len(c.heats) > 0 {\nc.heats[0].finishes = append(c.heats[0].finishes, t)\nreturn\n}\nc.waiting = append(c.waiting, t)"}},
		faults: "delay,slow-links", breaks: falseNone,
	},
	{
		Name:   "winning-finish-loses-its-score",
		edits:  []edit{{"internal/gateway/contests.go", "holder == nil || command.Replaces(&t.challenge.Updates[0], holder)", "holder == nil"}},
		faults: "", flags: []string{"--workloads=contests"}, breaks: []verdict.Promise{verdict.Linearizable},
	},
	{
		Name:   "finish-acknowledged-before-delivery",
		edits:  []edit{{"internal/leader/couriers.go", "c.arrived < outcome.Receipts[0].Position {", "false {"}},
		faults: "", breaks: []verdict.Promise{verdict.Linearizable, verdict.OneResult},
	},
	{
		// The claim stands when the finish is proposed, but a release may be ahead of it in the log.
		Name: "results-sent-before-the-finish-commits",
		edits: []edit{{"internal/leader/takes.go", "func (l *leader) proposeFinish(c *call) {", `func (l *leader) proposeFinish(c *call) {
			for ; len(c.Letters) > 0 && l.machine.Claim(c.Claim) != nil && !l.machine.Claim(c.Claim).Timer.Expiring; c.Letters = c.Letters[1:] {
				out := &command.Command{Kind: command.Out, Space: c.Space, Client: l.host.env.Random() | 1, Seq: 1, Stamp: c.Stamp, Parcels: make([]command.Parcel, 1)}
				opened, _ := new(command.Opener).Open(&c.Letters[0])
				out.Parcels[0] = *opened
				l.host.links.Call(c.Letters[0].Shard, out, func(*command.Answer) {})
			}`}},
		faults: "", breaks: []verdict.Promise{verdict.OneResult},
	},
	{
		Name:   "wait-ignores-deliveries",
		edits:  []edit{{"internal/machine/claims.go", "posted.Letter.Space == space && ", "false && "}},
		faults: "delay,slow-links", breaks: []verdict.Promise{verdict.OneResult},
	},
	{
		Name:   "renewal-ignored",
		edits:  []edit{{"internal/leader/leader.go", "l.renew(c.Claim)", ""}},
		faults: "", breaks: []verdict.Promise{verdict.FullLease, verdict.Linearizable},
	},
	{
		Name:   "http-ignores-ids",
		edits:  []edit{{"internal/httpapi/requests.go", `if r.Name == "" {`, `if r.Name = ""; false {`}},
		faults: "drop-replies", breaks: repeated,
	},
	{
		Name:   "acknowledged-take-runs-again",
		edits:  []edit{{"internal/machine/requests.go", "m.store.Shrink(c.Space, namePrefix+c.Name, m.encode(&namedRecord{c.Digest, refusal}))", "_ = refusal\nm.store.Delete(c.Space, namePrefix+c.Name)"}},
		faults: "", breaks: []verdict.Promise{verdict.OneAnswer},
	},
	{
		Name:   "drain-ends-at-its-first-none",
		edits:  []edit{{"internal/exporter/drain.go", "reply.Count == 0 {\n\t\t\tnones++", "reply.Count == 0 {\n\t\t\tnones, takes = 2, nil"}},
		faults: "delay,failovers", flags: []string{"--workloads=exports", "--duration=20s"}, breaks: lost,
	},
	{
		Name:   "scan-parts-overlap",
		edits:  []edit{{"internal/leader/pages.go", "p.cursorOf(from, from+stride)", "p.cursorOf(from, from+stride+1)"}},
		faults: "", flags: []string{"--workloads=scans"}, breaks: []verdict.Promise{verdict.Once},
	},
	{
		Name:   "scan-parts-leave-a-gap",
		edits:  []edit{{"internal/leader/pages.go", "p.cursorOf(from, from+stride)", "p.cursorOf(from, from+max(stride-1, 1))"}},
		faults: "", flags: []string{"--workloads=scans"}, breaks: []verdict.Promise{verdict.Durable},
	},
	{
		Name:   "digest-omits-a-tuple",
		edits:  []edit{{"internal/store/digest.go", "for i := range p.slots() {", "for i := range max(p.slots()-1, 1) {"}},
		faults: "rolling-restart", flags: []string{"--workloads=deep", "--deep=100000"}, breaks: []verdict.Promise{verdict.TrueNone},
	},
	{
		Name:   "abandoned-drop-stays",
		edits:  []edit{{"internal/gateway/drops.go", "g.ticks%resumeDropsEvery != 0 ||", "true ||"}},
		faults: "delay,slow-links", flags: []string{"--workloads=drops"}, breaks: []verdict.Promise{verdict.NoLeftovers},
	},
	{
		// With a node to spare, the replicas would be rebuilt there.
		Name:   "returned-folder-stays-replaced",
		edits:  []edit{{"internal/cluster/catalog/apply.go", "s.reinstate(s.Member(c.Member.ID))", ""}},
		faults: "folder-returns", flags: []string{"--nodes=3"}, breaks: []verdict.Promise{verdict.Repairs},
	},
	{
		Name:   "older-disk-trusted",
		edits:  []edit{{"internal/consensus/open.go", "r.state.Doubt = max(r.state.Doubt, uint8(h.log.Trust()))", ""}},
		faults: "older-folder", breaks: append([]verdict.Promise{verdict.NoCrash}, lost...),
	},
	{
		Name:   "second-older-disk-vouches",
		edits:  []edit{{"internal/consensus/vouch.go", "return v.answers[m.ID].sound })", "return v.answers[m.ID].term > 0 })"}},
		faults: "two-disks", flags: []string{"--replicas=5", "--shards=16"}, breaks: append([]verdict.Promise{verdict.NoCrash}, lost...),
	},
}
