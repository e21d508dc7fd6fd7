package finish

import (
	"slices"
	"time"
	"unique"

	"github.com/shardline/shardline/internal/core/gateway/reads"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The finishes and small settles of one turn travel to their shard as one command, whose results are compressed,
// logged, delivered and stored together. Each request keeps its own record and outcome there, so a
// retry may come in any other company.
//
// A command is answered when all its effects are stored. So only requests whose effects go to the
// same shards are merged, and a shard that is down delays nobody who does not need it.
//
// The next claims of one command have consecutive secrets, so each shows its neighbours. Only
// requests with the same token share one, and none whose next claim is detached, since people handle those IDs.

// A request with more bytes of effects, or more groups, is packed off the loop and travels alone.
const mergedRequestBytes, mergedRequestGroups = 16 << 10, 64

// A merged command is full with this many groups, or bytes of effects. It also claims no more jobs than one request may.
var (
	mergedGroups = threshold.Of(256, 3)
	mergedBytes  = threshold.Of(256<<10, 1<<10)
)

// mergeKey is what the requests of one command have in common.
type mergeKey struct {
	space uint64
	shard uint32
	// destinations are the other shards that the effects go to, each plus one.
	destinations [3]uint32
	// pattern, lease and wantsStock are the terms of the next claims, if there are any.
	pattern    string
	lease      wire.Lease
	wantsStock bool
	token      unique.Handle[string]
}

// merger gathers a turn's commands.
type merger struct {
	// open are the commands that may still be joined, and unsent all of them in order.
	open   map[mergeKey]*settleCall
	unsent []*settleCall
	packer command.Packer
}

// settleCall is one Settle command, and the requests that it is for.
type settleCall struct {
	room    *Room
	members []*settle
	// These are the members' totals.
	groups, bytes int
	next          uint32
	sent          *link.Call
	// notice is the last word that the command has committed.
	notice reads.Notice
	// hasLeavers is set once it has kept its place in the queue although a member has ended.
	hasLeavers bool
}

// mergeKey reports false if the request must travel alone.
func (o *settle) mergeKey() (key mergeKey, ok bool) {
	if o.packed != nil {
		return key, false
	}
	key = mergeKey{space: o.Space, shard: o.shard}
	if o.next > 0 {
		key.pattern, key.lease, key.wantsStock, key.token = o.Text, o.LeaseTerms(), o.stock != nil, o.Client.Token()
	}
	if key.lease.Detached {
		return key, false
	}
	lost := o.candidates[:o.losers]
	for i := range o.groups {
		effects := o.groups[i].effectsLess(&lost)
		for j := range effects {
			if shard := effects[j].Shard; shard != o.shard && !key.addDestination(shard) {
				return key, false
			}
		}
	}
	return key, true
}

// addDestination reports false if there is no room for another.
func (k *mergeKey) addDestination(shard uint32) bool {
	for i, known := range k.destinations {
		if known == 0 || known == shard+1 {
			k.destinations[i] = shard + 1
			return true
		}
	}
	return false
}

// submit adds a request to one of this turn's commands.
func (g *Room) submit(o *settle) {
	key, mergeable := o.mergeKey()
	if !mergeable {
		g.newSettleCall().add(o)
		return
	}
	c := g.merger.open[key]
	if c == nil || c.groups >= mergedGroups || c.next+o.next > limits.BatchClaims || c.bytes >= mergedBytes {
		c = g.newSettleCall()
		g.merger.open[key] = c
	}
	c.add(o)
}

func (g *Room) newSettleCall() *settleCall {
	c := &settleCall{room: g}
	g.merger.unsent = append(g.merger.unsent, c)
	return c
}

func (c *settleCall) add(o *settle) {
	o.command, c.members, c.bytes = c, append(c.members, o), c.bytes+o.EffectBytes()+len(o.Error)+o.SaveBytes()
	c.groups, c.next = c.groups+len(o.groups)+len(o.Saves), c.next+o.next
	for i := range o.Groups {
		c.bytes += len(o.Groups[i].Error)
	}
}

// Flush sends the commands that this turn's requests have joined.
func (g *Room) Flush() {
	m := &g.merger
	if len(m.unsent) == 0 {
		return
	}
	for _, c := range m.unsent {
		c.members = slices.DeleteFunc(c.members, func(o *settle) bool { return o.Ended() })
		if len(c.members) > 0 {
			c.sent = g.Links.CallFor(c.members[0].Origin(), c.members[0].shard, c.pack(&m.packer), c.answered)
		}
	}
	clear(m.open)
	clear(m.unsent)
	m.unsent = m.unsent[:0]
}

func (c *settleCall) pack(p *command.Packer) *command.Settle {
	first := c.members[0]
	packed := first.packed
	if packed != nil && first.losers == len(first.candidates) {
		packed.Requests[0].Request, packed.Requests[0].Max = first.Identity(), first.next
	} else {
		p.Begin(first.shard, c.groups)
		for _, o := range c.members {
			p.AddRequest(o.Identity(), o.next, o.Op != wire.OpSettle)
			o.addGroups(p, o.losers)
		}
		packed = p.Settle()
	}
	packed.Saves = nil
	for i, o := range c.members {
		if o.saves != nil {
			packed.Saves = o.saves.appendTo(packed.Saves, i)
		}
	}
	if first.next > 0 {
		packed.Pattern, packed.Lease, packed.WantStock = first.Pattern, first.LeaseTerms(), first.stock != nil
		packed.WantNotice = len(first.Reads) > 0
	}
	c.notice = c.room.reads.NoticeFor(first.shard, packed.Messages)
	return packed
}

func (c *settleCall) answered(a *command.Answer) {
	first := c.members[0]
	if a.Outcome.Status == command.Dry {
		c.notice.Hear(&first.Request)
		return
	}
	reader := c.notice.ReaderAfter(a)
	if first.next > 0 && first.stock != nil {
		first.stock.Hear(first.shard, a.Stock)
	}
	for i, o := range c.members {
		o.command = nil
		if outcome := a.OutcomeOf(i); o.Ended() {
			o.HoldIfAbandoned(o.shard, outcome)
		} else if outcome.Status == command.Undecided {
			c.room.newSettleCall().add(o)
		} else {
			o.answered(outcome, reader)
		}
	}
}

// memberLeft is for when a member has ended unanswered.
//
// A command that is held back keeps its place while it has other members. Packing those again would queue one more copy of
// them for each client that leaves, just when clients leave because the node is behind. Once all have left it still runs, but
// only if the backlog has room for it, since a client that lives on sends its request again elsewhere.
func (c *settleCall) memberLeft() {
	switch g := c.room; {
	case c.sent == nil || !c.sent.Waiting():
	case !c.sent.HeldBack():
		c.breakUp()
	case slices.ContainsFunc(c.members, func(o *settle) bool { return !o.Ended() }):
		if !c.hasLeavers {
			c.hasLeavers = true
			c.breakUpIfStalled()
		}
	case g.Backlog() > g.BacklogLimit()/leaversShare:
		g.Links.DropHeld(c.sent)
	default:
		c.breakUp()
	}
}

// The commands of clients that have gone are kept while the backlog is within 1/leaversShare of its limit.
const leaversShare = 8

// breakUpIfStalled watches a command with leavers for as long as a member waits for it.
func (c *settleCall) breakUpIfStalled() {
	const lookEvery = 250 * time.Millisecond
	switch {
	case !c.sent.Waiting() || c.members[0].command != c:
	case c.sent.Stalled():
		c.breakUp()
	default:
		c.room.Later(lookEvery, c.breakUpIfStalled)
	}
}

// breakUp withdraws the command, and sends the members that remain again. A leader keeps the jobs that
// a command has claimed, also those of members that have left, for as long as the command waits.
func (c *settleCall) breakUp() {
	c.room.Links.Withdraw(c.sent, func(a *command.Answer) {
		for i, o := range c.members {
			o.HoldIfAbandoned(o.shard, a.OutcomeOf(i))
		}
	})
	for _, o := range c.members {
		o.command = nil
		if !o.Ended() {
			c.room.submit(o)
		}
	}
}
