package leader

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (l *leader) serveOut(c *call, asked *command.Out) {
	if !l.machine.Spans.Accepts(asked) { // The tuples need not be logged for that.
		l.match.ProposeEnding(&c.matching, command.Missed)
		return
	}
	if stalled := l.stalledHomes(asked); len(stalled) > 0 && l.host.stalledOutboxesAreFull() {
		l.standBy(c.Ticket, &command.Standby{Shards: stalled})
		return
	}
	l.propose(c)
	l.match.HandOff(&c.matching, asked, l.now() < l.confirmedUntil || l.raft.ConfirmedBy(c.attestation))
}

func (l *leader) outApplied(c *call, r result) {
	l.delays.AnswerWrite(&c.Call, &command.Answer{Outcome: r.outcome})
}

// inserted sees every tuple that the machine stores.
func (l *leader) inserted(bag store.BagKey, first uint64, count int, batch []byte) {

	l.insertedBytes += len(batch)
	l.host.Stats.Inserts += uint64(count)
	l.noteWritten(bag, count)
	l.walks.TellInserted(bag, first, count)
	if bag.Area() == wire.Delayed {
		l.delays.NoteTimer()
	}
	l.match.NoteStored(bag, first, count, batch)
}

// noteWritten also sees the tuples that a cap keeps out, since they make their bag as busy as any.
func (l *leader) noteWritten(bag store.BagKey, count int) {
	l.inspect.CountWritten(bag, count)
	l.wide.NoteInflow(l.applying, bag, uint64(count))
}

func (l *leader) shareIndex(bag store.BagKey, fields uint64) {
	l.proposeOwn(&command.Index{Space: bag.Space(), Area: bag.Area().At(bag.Priority()), Signature: bag.Signature(), Fields: fields})
}

// serveDrop waits until this node's catalog allows the drop.
func (l *leader) serveDrop(c *call, asked *command.Drop) {
	if l.host.AllowsDrop != nil && !l.host.AllowsDrop(asked.Space) {
		l.serveLater(c)
	} else {
		l.propose(c)
	}
}

func (l *leader) dropApplied(c *call, r result) {
	l.match.RefuseWaiters(c.Space)
	l.walks.WakeFollowings()
	l.wide.ForgetSpans(c.Space)
	l.followPending()
	l.leases.WakeAll() // The timers of its claims are still there.
	c.Answer(r.outcome)
}

func (l *leader) serveUpdate(c *call, asked *command.Update) { l.match.ServeUpdate(&c.matching, asked) }

// resetUpdate drops an update's limit of growth, since its quota may end before it is logged again.
func (l *leader) resetUpdate(c *call) { c.Deferred = 0 }
