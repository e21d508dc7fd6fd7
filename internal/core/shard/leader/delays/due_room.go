package delays

import (
	"maps"
	"math"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A tuple that falls due is copied, and its old copy keeps its room for a while. So while a shard has no majority
// outside the last bytes of its disks, a space's tuples fall due only as fast as its tuples are taken there. The
// retry of a failed job is thus paid for by its claim. Beyond that, a node lends kernel.MostLentBytes to all together.

// ownBytes is what each space may copy on a node when others have used up the loan. So its jobs keep coming
// back, also those whose claims were not counted, as before an election. ownBudget moves about that much.
const ownBytes, ownBudget = 64 << 10, 1024

// dueRoom is what a node's leaders may still lend to due tuples in this tick.
type dueRoom struct {
	bytes int
	// owed is what each space has copied beyond its takes. It is nil until it is measured.
	owed map[uint64]int
}

// allowance returns the highest budget that a space's next Promote may have, or 0 if it may move nothing.
func (r *dueRoom) allowance(l *Leader, space uint64) uint32 {
	if copied := l.copiedBytes; copied == nil || copied[space] < 0 {
		return math.MaxUint32
	}
	if r.owed == nil {
		r.measure(l.host)
	}
	hasLoan, hasOwn := r.bytes > 0, r.owed[space] < ownBytes
	switch {
	case hasLoan:
		r.bytes -= limits.BatchBytes
		r.owed[space] += ownBytes
		return math.MaxUint32
	case hasOwn:
		r.owed[space] += ownBytes
		return ownBudget
	default:
		return 0
	}
}

// measure counts a Promote that is under way as a whole batch.
func (r *dueRoom) measure(h *Host) {
	r.bytes, r.owed = kernel.MostLentBytes, map[uint64]int{}
	for _, l := range h.leaders {
		if l.copiedBytes == nil {
			continue
		}
		r.bytes -= l.promoting * limits.BatchBytes
		for _, space := range l.moving {
			r.owed[space] += ownBytes
		}
		for space, copied := range l.copiedBytes {
			r.bytes -= max(copied, 0)
			r.owed[space] += max(copied, 0)
		}
	}
}

// followRoom counts copies and takes for as long as the shard has no room, whether or not anything is due.
func (l *Leader) followRoom() {
	switch {
	case !l.MajorityOutOfRoom(l.Shard):
		l.copiedBytes = nil
	case l.copiedBytes == nil:
		l.copiedBytes = map[uint64]int{}
	}
}

// forgiveCopies is for a shard that has no timers left. What its takes have earned stays.
func (l *Leader) forgiveCopies() {
	maps.DeleteFunc(l.copiedBytes, func(_ uint64, copied int) bool { return copied >= 0 })
}

// CountCopies follows each command that is applied, with the size of the tuples that it has stored.
func (l *Leader) CountCopies(c *kernel.Call, storedBytes int, outcome *command.Outcome, others []command.Outcome) {
	if l.copiedBytes == nil {
		return
	}
	switch c.Kind {
	case command.KindPromote:
		l.copiedBytes[c.Command.(*command.Promote).Space] += storedBytes
	case command.KindTake, command.KindSettle:
		l.copiedBytes[c.Space] -= len(outcome.Tuples)
		for i := range others {
			l.copiedBytes[c.Space] -= len(others[i].Tuples)
		}
	}
}
