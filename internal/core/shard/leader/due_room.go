package leader

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A tuple that falls due is copied, and its old copy keeps its room for a while. So while a shard has no majority
// outside the last bytes of its disks, a space's tuples fall due only as fast as its tuples are taken there. The
// retry of a failed job is thus paid for by its claim. Beyond that, a node lends mostLentBytes to all together.

// dueRoom is what a node's leaders may still lend to due tuples in this tick.
type dueRoom struct {
	bytes      int
	isMeasured bool
}

// admits reports whether a space's next Promote may move tuples.
func (r *dueRoom) admits(l *leader, space uint64) bool {
	d := &l.delays
	if !l.host.majorityOutOfRoom(l.shard) {
		d.copiedBytes = nil
		return true
	}
	if d.copiedBytes == nil {
		d.copiedBytes = map[uint64]int{}
	}
	if d.copiedBytes[space] < 0 {
		return true
	}
	if !r.isMeasured {
		r.measure(l.host)
	}
	hasRoom := r.bytes > 0
	r.bytes -= limits.BatchBytes
	return hasRoom
}

// measure counts a Promote that is under way as a whole batch.
func (r *dueRoom) measure(h *Host) {
	r.bytes, r.isMeasured = mostLentBytes, true
	for _, l := range h.leaders {
		if !h.majorityOutOfRoom(l.shard) {
			l.delays.copiedBytes = nil
			continue
		}
		r.bytes -= l.delays.promoting * limits.BatchBytes
		for _, copied := range l.delays.copiedBytes {
			r.bytes -= max(copied, 0)
		}
	}
}

// countCopies follows each command that is applied, with the size of the tuples that it has stored.
func (d *delays) countCopies(c *call, storedBytes int, outcome *command.Outcome, others []command.Outcome) {
	if d.copiedBytes == nil {
		return
	}
	switch c.Kind {
	case command.KindPromote:
		d.copiedBytes[c.Command.(*command.Promote).Space] += storedBytes
	case command.KindTake, command.KindSettle:
		d.copiedBytes[c.Space] -= len(outcome.Tuples)
		for i := range others {
			d.copiedBytes[c.Space] -= len(others[i].Tuples)
		}
	}
}
