package finish

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/stock"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// settle ends claims of one shard, and may claim the next jobs there. It serves a finish, a
// release, a fail, and a settle of many groups. Its steps are the check (groups.go), a wait for company (linger.go), the precheck of
// its keep-bests (precheck.go), and one command that it may share with others (merge.go).
type settle struct {
	kernel.Request
	room  *Room
	shard uint32
	// groups have passed the check, and refusals are for those that have not.
	groups   []group
	refusals []wire.Refusal
	// saves is nil if it has none.
	saves *checkedSaves
	precheck
	// packed is the command, without any of the precheck's candidates, if it was worth making off the loop.
	packed *command.Settle

	// next is how many jobs it claims, and stock is set if their pattern is open.
	next  uint32
	stock *stock.Table
	// command is the call that it is part of, or nil.
	command *settleCall
	lone    loneGroup
	// backlog is how many of its bytes count in the node's backlog, because there was no room for it to wait.
	backlog int
}

var _ kernel.ClaimEnder = (*settle)(nil)

func (o *settle) Start() {
	if !o.lingers() {
		o.begin()
	}
}

func (o *settle) begin() {
	o.room.prechecks.current += o.candidateClaims()
	switch {
	case len(o.Groups) == 0 && o.Route == nil && o.saves == nil && len(o.Rereads) > 0 && o.Op == wire.OpSettle && !o.Cancel:
		reads, _ := o.room.reads.ReadFor(&o.Request)
		o.HandOver(reads)
	case len(o.groups) == 0 && o.Route == nil && o.saves == nil:
		o.Reply(&wire.Reply{Refusals: o.refusals})
	case o.precheckPays():
		o.startPrecheck()
	default:
		o.commit()
	}
}

func (o *settle) Leave() {
	o.leavePrecheck()
	if o.backlog > 0 {
		o.Gateway.Links.AddBacklog(-o.backlog)
		o.backlog = 0
	}
	if o.command != nil {
		o.command.memberLeft()
	}
}

func (o *settle) Needs(shards func(uint32) bool) bool { return o.command != nil && shards(o.shard) }

func (o *settle) AppendEnding(secrets []uint64, shard uint32) []uint64 {
	for i := 0; o.shard == shard && i < len(o.groups); i++ {
		secrets = append(secrets, o.groups[i].Claims...)
	}
	return secrets
}

// commit sends the groups to their shard, once it is known which keep-bests have lost.
func (o *settle) commit() {
	if o.standByIfNoRoom() {
		return
	}
	o.stock = o.room.tables.TableFor(&o.Request)
	o.next = o.jobsAsked()
	stays := o.stock == nil || o.keepsWorker()
	if !stays {
		o.next = 0
	}
	o.room.submit(o)
}

// KeepsWorker reports whether the next jobs of an open pattern should come from this shard.
func (o *settle) keepsWorker() bool {
	if o.Op == wire.OpSettle {
		return !o.LeaseTerms().Ahead || !o.stock.DivertsLoop(o.shard)
	}
	return o.stock.KeepsWorker(stock.ClaimantOf(&o.Request), o.shard)
}

// jobsAsked is none if the pattern's matches are on another shard.
func (o *settle) jobsAsked() uint32 {
	switch {
	case o.Route == nil || o.Span.Home() != o.shard && o.IsNarrow():
		return 0
	case o.Op == wire.OpSettle && o.Stock != 0:
		return o.Max
	case o.Op == wire.OpSettle:
		return max(o.Max, 1)
	default:
		return 1
	}
}

// pack returns a command for this request alone, less its identity and terms. See addGroups for losers.
func (o *settle) pack(p *command.Packer, losers int) *command.Settle {
	p.Begin(o.shard, len(o.groups))
	p.AddRequest(command.Request{Space: o.Space}, 0, o.Op != wire.OpSettle)
	o.addGroups(p, losers)
	return p.Settle()
}

// addGroups leaves out the keep-bests of the first `losers` candidates.
func (o *settle) addGroups(p *command.Packer, losers int) {
	lost := o.candidates[:losers]
	for i := range o.groups {
		g := &o.groups[i]
		p.AddGroup(g.Ending, g.Claims, g.Error, g.effectsLess(&lost))
		p.DelayGroup(g.DelayMillis)
	}
}

// effectsLess leaves out the group's keep-best if that is the first of lost, which then loses it.
func (g *group) effectsLess(lost *[]candidate) []command.Parcel {
	if len(*lost) == 0 || (*lost)[0].group != g {
		return g.effects
	}
	*lost = (*lost)[1:]
	return g.effects[:len(g.effects)-1]
}

func (o *settle) answered(outcome *command.Outcome, reader kernel.ClaimReader) {
	reply := o.ReplyFor(o.shard, outcome, &wire.Reply{})
	if outcome.Status == command.Done && reply.Code == "" {
		o.dropHolds(outcome.LostGroups)
		o.reportGroups(outcome, reply)
		if o.saves != nil {
			reply.Unsaved, reply.HandOn = o.saves.unsaved(outcome), outcome.HandOn
		}
		if o.stock != nil && o.stock.AnyAbove(0) {
			o.stock.NoteGranted(o.shard, outcome)
		}
		reply.Hint = o.hint(reply.Count)
		// A loop that has been diverted to urgent jobs must not keep others ahead of them.
		reply.Renewed = o.Op == wire.OpSettle && o.next == o.Max && o.room.tables.Renew(&o.Request, outcome)
	}
	o.ReplyAfter(reader, reply)
}

// dropHolds forgets the claims that have ended. Those of a lost group that are still in force stay held.
func (o *settle) dropHolds(lost []uint32) {
	holdings := o.Gateway.Leases.On(o.shard)
	for i := range o.groups {
		if !slices.Contains(lost, uint32(i)) {
			holdings.NoteEnded(o.Client.Holder(), o.groups[i].Claims)
			if o.groups[i].Ending == wire.EndFinish {
				o.Client.NoteFinished(o.Space)
			}
		}
	}
}

// reportGroups turns the shard's indexes, which skip the groups that failed the check, into the client's.
func (o *settle) reportGroups(outcome *command.Outcome, reply *wire.Reply) {
	reply.Refusals = o.refusals
	for i := range o.groups {
		if slices.Contains(outcome.LostGroups, uint32(i)) {
			lost := command.ClaimLost()
			reply.Refusals = append(reply.Refusals, wire.Refusal{Index: o.groups[i].index, Code: lost.Code, Message: lost.Message})
		} else if slices.Contains(outcome.ParkedGroups, uint32(i)) {
			reply.ParkedGroups = append(reply.ParkedGroups, o.groups[i].index)
		}
	}
	slices.SortFunc(reply.Refusals, func(a, b wire.Refusal) int { return cmp.Compare(a.Index, b.Index) })
}

// hint names a better shard for the worker's next claims, or is nil.
func (o *settle) hint(claimed uint64) *wire.Attempt {
	switch {
	case o.stock == nil:
		return nil
	case o.Op == wire.OpSettle:
		return o.stock.HintForLoop(stock.ClaimantOf(&o.Request), o.shard, o.jobsAsked())
	case o.next == 0 && claimed == 0:
		return o.stock.Redirect(stock.ClaimantOf(&o.Request), o.shard)
	default:
		return nil
	}
}

// standByIfNoRoom reports whether the settle's effects would have to wait, here, and cannot.
func (o *settle) standByIfNoRoom() bool {
	g := o.Gateway
	if len(o.Tuples)+len(o.Updates) == 0 || !g.StuckShareIsFull() {
		return false
	}
	await := &command.Standby{Request: o.Identity()}
	for i := range o.groups {
		await.Claims = append(await.Claims, o.groups[i].Claims...)
		for _, effect := range o.groups[i].effects {
			isStalled := g.Links.IsStalled(link.Stall{From: o.shard, To: effect.Shard}) ||
				len(effect.Updates) > 0 && g.Links.IsStalled(link.Stall{From: o.shard, To: effect.Shard, Space: o.Space})
			if isStalled && !slices.Contains(await.Shards, effect.Shard) {
				await.Shards = append(await.Shards, effect.Shard)
			}
		}
	}
	if len(await.Shards) == 0 && !g.Links.IsStuck(o.shard) {
		return false
	}
	if o.Client.IsOlderLibrary() && !o.HasNoRoomFor(o.shard) {
		if len(await.Shards) > 0 {
			o.countAsBacklog()
		}
		return false
	}
	o.StandBy(o.shard, await)
	return true
}

func (o *settle) countAsBacklog() {
	bytes := len(o.Tuples)
	for i := range o.Updates {
		bytes += len(o.Updates[i].Operand) + len(o.Updates[i].Initial)
	}
	o.Gateway.Links.AddBacklog(bytes - o.backlog)
	o.backlog = bytes
}
