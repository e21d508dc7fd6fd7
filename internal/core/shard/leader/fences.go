package leader

import (
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// fences are the calls by which gateways size their windows. See link/flight.go.
type fences struct {
	// arrived have come in this turn, whose takes may have yet to reach the log.
	arrived []link.Ticket
	waiting []fence
	// applied counts the term's entries.
	applied int
}

// fence is answered once that many entries have been applied.
type fence struct {
	ticket  link.Ticket
	entries int
}

func (l *leader) flushFences() {
	f := &l.fences
	for _, ticket := range f.arrived {
		f.waiting = append(f.waiting, fence{ticket, f.applied + len(l.log.inFlight) + len(l.log.unsent)})
	}
	f.arrived = nil
	for len(f.waiting) > 0 && f.waiting[0].entries <= f.applied {
		f.waiting[0].ticket.Answer(l.term.Budget.NodeLoad().Answer())
		f.waiting = kernel.DropFirst(f.waiting)
	}
}
