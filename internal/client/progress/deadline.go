package progress

import (
	"time"

	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// A wave of saves may be more than the disks can take within its notice. A job that waited for its turn until its machine went
// would lose that state all the same, and stay claimed until its lease ran out. So it goes back with its last stored state
// as soon as its node says that this one cannot make it. A state that has begun is never given up.

// The node's estimate counts only once 1/observedShare of the state's time has passed, so that an election or a stalled disk
// costs no state. It must then pass the time that is left by 1/estimateMargin, so that the disks never run out of states.
const observedShare, estimateMargin = 4, 4

var errTooLate = errcode.New(errcode.Unavailable, "so many states are waiting that this one cannot be stored before the worker leaves")

// turnOf says how a large draft waits at its node.
func (r *Run) turnOf(d *draft) values.Turn {
	return values.Turn{
		Size:        d.size,
		Wait:        func(expected time.Duration) error { return r.waitInQueue(d, expected) },
		HasDeadline: func() bool { return r.start.Deadline != nil && !r.start.Deadline(r.start.At.Add(d.after)).IsZero() },
	}
}

// waitInQueue hears how long a draft will take to be stored, and says whether it should go on waiting.
func (r *Run) waitInQueue(d *draft, expected time.Duration) error {
	if expected > 0 {
		r.noteMovement()
	}
	if r.start.Deadline == nil {
		return nil
	}
	made := r.start.At.Add(d.after)
	deadline := r.start.Deadline(made)
	if deadline.IsZero() || time.Since(made) < deadline.Sub(made)/observedShare {
		return nil
	}
	if left := time.Until(deadline); expected > left+left/estimateMargin {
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
