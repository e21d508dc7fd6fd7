package progress

import (
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/sys/pace"
)

// A scheduler may signal a job's program before the worker, and the program may then exit with 0 and half its output. The job
// can save that before the worker hears anything. So such a job's state is held for the signal grace, as its ending is, and
// is dropped if the worker is stopped meanwhile. What a job saves after that stop is not held, since it has been told.

var errStoppedInGrace = errcode.New(errcode.OutcomeUnknown, "the worker was stopped just after this save, so the state may be of a step that was cut short")

// Held returns the same state, marked as one that must outlast the signal grace.
func (s State) Held() State {
	s.isHeld = true
	return s
}

// offer takes a new draft. Only the oldest and the newest are held, so a job that saves all the time still gets some through.
func (r *Run) offer(d *draft) {
	if !d.isHeld || r.start.SignalGrace == 0 || r.start.Unstopped.Err() != nil {
		r.discardHeld()
		r.admit(d)
		return
	}
	if len(r.held) == 2 {
		r.held[1].discard()
		r.held = r.held[:1]
	}
	d.heldUntil = time.Now().Add(r.start.SignalGrace)
	if r.held = append(r.held, d); !r.isHolding {
		r.isHolding = true
		go r.outlastGrace()
	}
}

// admit makes a draft the one that waits to be sent.
func (r *Run) admit(d *draft) {
	r.waiting.discard()
	r.waiting, r.admitted = d, d.serial
	r.saver.schedule(r)
}

func (r *Run) discardHeld() {
	for _, d := range r.held {
		d.discard()
	}
	r.held = nil
}

// outlastGrace runs for as long as drafts are held.
func (r *Run) outlastGrace() {
	r.saver.mu.Lock()
	defer r.saver.mu.Unlock()
	for len(r.held) > 0 {
		switch d := r.held[0]; {
		case r.start.Unstopped.Err() != nil:
			r.dropped = r.made
			r.discardHeld()
			r.wake()
		case time.Now().Before(d.heldUntil):
			r.saver.mu.Unlock()
			pace.Sleep(r.start.Unstopped, time.Until(d.heldUntil))
			r.saver.mu.Lock()
		default:
			r.held = r.held[1:]
			r.admit(d)
		}
	}
	r.isHolding = false
}
