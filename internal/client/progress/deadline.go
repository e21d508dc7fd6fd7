package progress

import (
	"time"

	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// A wave of saves may be more than the disks can take within its notice. A job that waited for its turn until its machine went
// would lose that state all the same, and stay claimed until its lease ran out. So it goes back with its last stored state
// once its deadline has passed, if it is still far back in the queue. Nothing is given up earlier, in a stall, or once it has begun.

// A connection whose states have at most shortQueue bytes to wait for goes on. Its machine may well last, and if not, only a few jobs wait for their leases.
const shortQueue = 128 << 20

var errTooLate = errcode.New(errcode.Unavailable, "so many states are waiting that this one could not begin before its worker had to leave")

// turnOf says how a large draft waits at its node.
func (r *Run) turnOf(d *draft) values.Turn {
	return values.Turn{
		Size: d.size,
		Wait: func(ahead uint64) error {
			if ahead > 0 {
				r.noteMovement()
			}
			if ahead*r.saver.roundsFor(r.claim.ID.Shard) > shortQueue {
				r.saver.farBackAt.Store(int64(r.saver.age()))
			}
			return r.checkDeadline(d)
		},
		IsInBackground: func() bool {
			r.saver.mu.Lock()
			defer r.saver.mu.Unlock()
			return !r.isHurried()
		},
		HasDeadline: func() bool { return !r.deadlineOf(d).IsZero() },
	}
}

// roundsFor is how often the connection must pass through the queue, since it offers only a few of a shard's states at a time.
func (s *Saver) roundsFor(shard uint32) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	room := s.putRoom[shard]
	return uint64((room.wanted-1)/(mostPutBytes-room.withheld) + 1)
}

// deadlineOf returns the zero time if a draft has none.
func (r *Run) deadlineOf(d *draft) time.Time {
	if r.start.Deadline == nil {
		return time.Time{}
	}
	return r.start.Deadline(r.start.At.Add(d.after))
}

// checkDeadline fails if any state of the connection has been far back since a draft's deadline.
// The others would each take another second to hear the same.
func (r *Run) checkDeadline(d *draft) error {
	farBackAt := r.saver.born.Add(time.Duration(r.saver.farBackAt.Load()))
	if deadline := r.deadlineOf(d); !deadline.IsZero() && farBackAt.After(deadline) {
		return errTooLate
	}
	return nil
}

// noteTooLate stops a run whose save after the notice was given up. Any later one would be too.
func (r *Run) noteTooLate(d *draft) {
	if r.parting > 0 && d.serial >= r.parting && r.start.Part != nil {
		r.start.Part()
	}
}
