package leader

import (
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// barrier holds reads until a majority has confirmed this leader since they came.
// The applied state is then at least as new as anything acknowledged before them.
type barrier struct {
	unsent   []*call
	inFlight [][]*call
}

// barriersInFlight makes batches of reads grow with the load.
const barriersInFlight = 4

// confirm serves a read that has just arrived, as soon as that is safe.
func (l *leader) confirm(c *call) {
	l.match.FollowNotices(&c.matching)
	isConfirmed := l.raft.ConfirmedBy(c.attestation)
	if check, ok := c.Command.(*command.BagVersions); ok && !isConfirmed {
		word := check.Expects
		c.needsAttester = l.raft.ConfirmedBy(consensus.TermAttestation{Replica: word.Replica, Term: word.Term, IsHearsay: true, Start: consensus.Start(word.Start)})
	}
	if isConfirmed || c.needsAttester {
		l.host.Stats.Reads++
		l.serveConfirmed(c)
	} else {
		l.afterBarrier(c)
	}
}

func (l *leader) afterBarrier(c *call) {
	l.barrier.unsent = append(l.barrier.unsent, c)
	l.markDirty()
}

func (l *leader) flushBarrier() bool {
	b := &l.barrier
	if len(b.unsent) == 0 || len(b.inFlight) >= barriersInFlight {
		return false
	}
	b.inFlight, b.unsent = append(b.inFlight, b.unsent), nil
	l.lastTicket++
	l.raft.Confirm(l.lastTicket)
	return true
}

func (l *leader) confirmed(ticket uint64) {
	b := &l.barrier
	for len(b.inFlight) > 0 && l.lastTicket-uint64(len(b.inFlight)) < ticket {
		calls := b.inFlight[0]
		b.inFlight = kernel.DropFirst(b.inFlight)
		l.host.Stats.Reads += uint64(len(calls))
		for _, c := range calls {
			l.serveConfirmed(c)
		}
	}
	l.markDirty()
}

// serveConfirmed answers a call that has passed the read barrier.
func (l *leader) serveConfirmed(c *call) {
	switch h := &handlers[c.Kind]; {
	case l.wide.HoldsRead(&c.Call), c.AwaitsNotice():
	case h.retried != nil:
		h.retried(l, c)
	case c.Withdrawn:
		l.run(h.withdrawn, c)
		c.Answer(command.Outcome{Status: command.Cancelled})
	case l.machine.Dropped(c.Space) && !h.traits.Has(kernel.OutlivesSpace):
		c.Answer(command.SpaceDropped())
	default:
		l.run(h.confirmed, c)
	}
}

func (l *leader) answerVersions(c *call, asked *command.BagVersions) {
	versions, status := l.match.BagVersions(c.Space, asked.Patterns), command.Done
	if c.needsAttester {
		status = command.Dry
	}
	c.Ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: status}, Versions: versions})
}
