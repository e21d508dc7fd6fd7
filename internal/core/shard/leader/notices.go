package leader

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/store"
)

// The reads that a claim brings must take effect after the claim. A Settle with no effects on other
// shards is answered as soon as it commits, so those reads would add a round trip to it. The leader
// therefore sends its notice when it proposes the claim, and the gateway reads during the commit.
//
// That is safe if the claim can count as having taken effect at the notice. So from then on nobody
// may see its jobs unclaimed. Logged calls follow it in the log, and a read that could tell waits until
// it has been applied. If it never commits, the leader falls, and neither is answered.
// models/early_notice.pml checks this.

// earlyNotice is a Settle that has had its notice, and has yet to be applied.
type earlyNotice struct {
	settle *call
	// reads have passed the barrier, and wait for the Settle.
	reads     []*call
	isApplied bool
}

// noticeEarly is for a call that has just been given its place in the log.
func (l *leader) noticeEarly(c *call) {
	if c.Kind != command.KindSettle || c.held == nil || c.group.Bag == "" || !c.settle().WantNotice || len(c.settle().Messages) > 0 {
		return
	}
	l.earlyNotices = append(l.earlyNotices, &earlyNotice{settle: c})
	c.Ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Dry}})
}

// lastNoticeFor returns the last early notice whose claims a read could see, or nil.
func (l *leader) lastNoticeFor(read *call) *earlyNotice {
	for _, n := range slices.Backward(l.earlyNotices) {
		if l.maySee(read, n.settle.group.Bag) {
			return n
		}
	}
	return nil
}

// maySee spares the reads of parameters and best scores, which share their shards with a keyed bag.
func (l *leader) maySee(read *call, bag store.BagKey) bool {
	mayMatch := func(pattern []byte) bool {
		only := l.machine.OnlyBag(read.Space, pattern)
		return only == "" || only == bag
	}
	switch asked := read.Command.(type) {
	case *command.BagVersions:
		return slices.ContainsFunc(asked.Patterns, mayMatch)
	case *command.Read:
		return mayMatch(asked.Pattern)
	default:
		return true
	}
}

// takeNotice returns the early notice of the call that is about to be applied, or nil.
func (l *leader) takeNotice(c *call) *earlyNotice {
	if len(l.earlyNotices) == 0 || l.earlyNotices[0].settle != c {
		return nil
	}
	n := l.earlyNotices[0]
	l.earlyNotices = kernel.DropFirst(l.earlyNotices)
	// If an update has replaced the picked jobs, the call may get one that is younger than its notice.
	picked := c.Pick.Spans[0].First
	first, _, count, _ := l.store.Span(c.held.bag, picked, 1, math.MaxInt32)
	c.isNoticed = count > 0 && first == picked
	return n
}

// releaseReads is for when the Settle of a notice, which may be nil, has been applied.
func (l *leader) releaseReads(n *earlyNotice) {
	if n == nil {
		return
	}
	n.isApplied = true
	for _, read := range n.reads {
		l.serveConfirmed(read)
	}
}
