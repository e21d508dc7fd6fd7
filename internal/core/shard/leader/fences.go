package leader

import (
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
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

// NoteTurn tells the leaders how long a turn of their node has taken.
func (h *Host) NoteTurn(took time.Duration) {
	h.budget.longestTurn = max(h.budget.longestTurn, took)
}

// noteWork has gateways keep their loads to a trickle while this node has small requests, even as a follower.
// Those would wait behind large entries in its connections and its log.
func (h *Host) noteWork(bytes int) {
	const smallBytes, lastsTicks = 16 << 10, 5
	if bytes < smallBytes {
		h.budget.smallCallTicks = lastsTicks
	}
}

func (l *leader) flushFences() {
	f := &l.fences
	for _, ticket := range f.arrived {
		f.waiting = append(f.waiting, fence{ticket, f.applied + len(l.log.inFlight) + len(l.log.unsent)})
	}
	f.arrived = nil
	for len(f.waiting) > 0 && f.waiting[0].entries <= f.applied {
		f.waiting[0].ticket.Answer(command.NodeLoad{LongestTurn: l.host.budget.longestTurn, HasSmallCalls: l.host.budget.smallCallTicks > 0}.Answer())
		f.waiting = dropFirst(f.waiting)
	}
}
