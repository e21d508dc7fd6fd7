package match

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
	settle *Call
	// reads have passed the barrier, and wait for the Settle.
	reads     []*Call
	isApplied bool
}

// NoticeEarly is for a call that has just been given its place in the log.
func (l *Leader) NoticeEarly(c *Call) {
	if c.Kind != command.KindSettle || c.held == nil || c.group.Bag == "" || !c.settle().WantNotice || len(c.settle().Messages) > 0 {
		return
	}
	l.earlyNotices = append(l.earlyNotices, &earlyNotice{settle: c})
	c.Ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Dry}})
}

// lastNoticeFor returns the last early notice whose claims a read could see, or nil.
func (l *Leader) lastNoticeFor(read *Call) *earlyNotice {
	for _, n := range slices.Backward(l.earlyNotices) {
		if l.maySee(read, n.settle.group.Bag) {
			return n
		}
	}
	return nil
}

// maySee spares the reads of parameters and best scores, which share their shards with a keyed bag.
func (l *Leader) maySee(read *Call, bag store.BagKey) bool {
	mayMatch := func(pattern []byte) bool {
		only := l.Machine.OnlyBag(read.Space, pattern)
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

// TakeNotice returns the early notice of the call that is about to be applied, or nil.
func (l *Leader) TakeNotice(c *Call) *earlyNotice {
	if len(l.earlyNotices) == 0 || l.earlyNotices[0].settle != c {
		return nil
	}
	n := l.earlyNotices[0]
	l.earlyNotices = kernel.DropFirst(l.earlyNotices)
	// If an update has replaced the picked jobs, the call may get one that is younger than its notice.
	picked := c.Pick.Spans[0].First
	first, _, count, _ := l.Store.Span(c.held.bag, picked, 1, math.MaxInt32)
	c.isNoticed = count > 0 && first == picked
	return n
}

// ReleaseReads is for when the Settle of a notice, which may be nil, has been applied.
func (l *Leader) ReleaseReads(n *earlyNotice) {
	if n == nil {
		return
	}
	n.isApplied = true
	for _, read := range n.reads {
		l.ServeConfirmed(&read.Call)
	}
}

// IsNoticed reports whether a Settle that has been applied kept to its early notice.
func (c *Call) IsNoticed() bool { return c.isNoticed }

// FollowNotices notes the last early notice that a read which has just arrived must wait for.
func (l *Leader) FollowNotices(read *Call) { read.follows = l.lastNoticeFor(read) }

// AwaitsNotice keeps a confirmed read until its notice's Settle has been applied, and reports whether it had to.
func (c *Call) AwaitsNotice() bool {
	awaits := c.follows != nil && !c.follows.isApplied
	if awaits {
		c.follows.reads = append(c.follows.reads, c)
	}
	return awaits
}
