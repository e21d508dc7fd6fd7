// Package policies is the one route by which settings reach a leader. A policy comes from this node's catalog, from the
// gateway that has changed it, or from the shard's log, and the latest of those is in force.
//
// It is in force from the moment that it is proposed, so nothing that it forbids follows it in the log. A gateway
// confirms a setting once every shard has logged it, and leaders complete what a gateway has left. models/pause.pml checks this.
package policies

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/policy"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Leader is the policies in force during a term.
type Leader struct {
	*kernel.Term
	needs Needs

	// view is the catalog that has been followed.
	view    *topology.View
	inForce map[uint64]*policy.Policy
	// unlogged are the spaces whose policy in force says more than the log does, which happens only before version 6.
	unlogged map[uint64]bool
	// partial are those whose policy in force is partial.
	partial map[uint64]bool
	// apart are those whose policy in force is not one of the catalog's. Any other says what the catalog does, but may name an earlier version.
	apart map[uint64]bool
}

// Needs is what this feature asks of the rest of the leader.
type Needs struct {
	// Changed has the gates go by a policy that differs from the last one.
	Changed func(before, now *policy.Policy)
	// Followed comes after each new catalog.
	Followed func(*topology.View)
	// AnswerOnceTrimmed follows a logged policy. It answers the call, once the bag with this signature keeps no more than its cap.
	AnswerOnceTrimmed func(c *kernel.Call, signature string)
}

// New begins a term.
func New(term *kernel.Term, needs Needs) Leader {
	return Leader{
		Term: term, needs: needs, inForce: map[uint64]*policy.Policy{}, unlogged: map[uint64]bool{}, partial: map[uint64]bool{}, apart: map[uint64]bool{},
	}
}

// Handlers serve the commands of this feature.
var Handlers = kernel.Handlers[*Leader]{
	command.KindSetPolicy: {Serve: kernel.Typed((*Leader).serveSetPolicy), Applied: (*Leader).policyApplied},
	command.KindPause:     {Serve: kernel.Typed((*Leader).servePause)},
}

// Start begins with the policies that the shard has logged, since this node's catalog may be older.
func (l *Leader) Start() {
	for _, p := range l.Machine.Policies.All() {
		l.adopt(&p)
	}
	l.Follow()
}

// Follow takes up a new catalog, if there is one.
func (l *Leader) Follow() {
	view := l.Links.View()
	if view == l.view {
		return
	}
	var spaces []uint64
	if earlier := l.view; earlier != nil && view != nil && earlier.ClusterVersion >= wire.Version6 && earlier.ClusterID == view.ClusterID {
		spaces = slices.AppendSeq(slices.Clone(view.PoliciesChangedSince(earlier)), maps.Keys(l.apart))
	} else {
		spaces = slices.AppendSeq(slices.Clone(view.SpacesWithPolicies()), maps.Keys(l.inForce))
	}
	l.view = view
	slices.Sort(spaces)
	for _, space := range slices.Compact(spaces) {
		l.follow(view.Policy(space))
	}
	l.needs.Followed(view)
}

func (l *Leader) follow(p *policy.Policy) {
	switch before := l.of(p.Space); {
	case !p.Replaces(before):
	case l.Machine.Dropped(p.Space):
		l.adopt(&policy.Policy{Space: p.Space})
		delete(l.inForce, p.Space)
	case l.view.ClusterVersion < wire.Version6:
		l.logAsRelease05(before, p)
		l.adopt(p)
		l.unlogged[p.Space] = true
	case l.unlogged[p.Space] || !p.SaysTheSame(before):
		l.ProposeOwn(&command.SetPolicy{Policy: *p})
		fallthrough
	default:
		l.adopt(p)
	}
	if inForce := l.inForce[p.Space]; inForce == nil || inForce == p && !p.IsEmpty() {
		delete(l.apart, p.Space)
	} else {
		l.apart[p.Space] = true
	}
}

// Lacks reports whether a space may have settings that this leader does not know. An emptied space has those from its
// start, under an ID that a caller may learn before this node does.
func (l *Leader) Lacks(space uint64) bool {
	if len(l.partial) > 0 && l.partial[space] {
		return l.view != nil
	}
	return l.view.Precedes(space) && l.inForce[space] == nil
}

func (l *Leader) serveSetPolicy(c *kernel.Call, asked *command.SetPolicy) {
	c.Ticket.Await(c)
	l.bring(c, new(asked.Policy))
}

// bring logs a gateway's copy. That may be late, and this node's catalog may have no setting left for its space.
func (l *Leader) bring(c *kernel.Call, p *policy.Policy) {
	if l.inForce[p.Space] != nil && !l.apart[p.Space] {
		l.inForce[p.Space] = l.view.Policy(p.Space) // It has the version by which to tell a late copy.
	}
	if l.Propose(c); !p.Replaces(l.of(p.Space)) {
		return
	}
	if l.adopt(p); l.view != nil {
		l.follow(l.view.Policy(p.Space))
	}
}

func (l *Leader) policyApplied(c *kernel.Call, _ command.Outcome) {
	l.needs.AnswerOnceTrimmed(c, c.Command.(*command.SetPolicy).Trimmed)
}

// RequiredTag returns the only tag whose claims get a bag's jobs, or "".
func (l *Leader) RequiredTag(space uint64, signature []byte) string {
	if p := l.inForce[space]; p != nil && len(p.Tags) > 0 {
		return p.TagOf(string(signature))
	}
	return ""
}

func (l *Leader) of(space uint64) *policy.Policy {
	if p := l.inForce[space]; p != nil {
		return p
	}
	return &policy.Policy{Space: space}
}

func (l *Leader) adopt(p *policy.Policy) {
	before := l.of(p.Space)
	l.inForce[p.Space], l.apart[p.Space] = p, true
	delete(l.unlogged, p.Space)
	if delete(l.partial, p.Space); p.IsPartial {
		l.partial[p.Space] = true
	}
	if !p.SaysTheSame(before) {
		l.needs.Changed(before, p)
	}
}
