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
	b := &h.budget
	b.longestTurn, b.mostLoad, b.load = max(b.longestTurn, took), max(b.mostLoad, b.load), 0
}

// nodeLoad counts only as much of a turn as the windows' calls can explain. Smaller windows would not help a node that is
// busy with copies, probes or counts, or starved by other programs, and would leave it a few calls for each slow turn.
func (b *budget) nodeLoad() command.NodeLoad {
	const slowestCall = 100 * time.Microsecond
	return command.NodeLoad{LongestTurn: min(b.longestTurn, time.Duration(b.mostLoad)*slowestCall), HasSmallCalls: b.smallCallTicks > 0}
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
		f.waiting[0].ticket.Answer(l.host.budget.nodeLoad().Answer())
		f.waiting = dropFirst(f.waiting)
	}
}
