package meter

import (
	"time"

	"github.com/shardline/shardline/internal/protocol/bill"
)

// Run is the open time of a job whose handler has returned. It belongs to whoever ends the job's claim.
type Run struct {
	took micros
	// Saves is nil unless the handler has used saved progress.
	Saves *Saves
}

// Begin says that a slot is busy. A second copy is no sign that the bag still has jobs.
func (m *Meter) Begin(at time.Duration, isSecondCopy bool) {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	m.running, m.starts = m.running+1, m.starts+at.Microseconds()
	m.hasStarted, m.hasWorked = m.hasStarted || !isSecondCopy, true
}

// End says that a slot which began a run is free again. The run's time stays open until it is booked.
func (m *Meter) End(began, now time.Duration) Run {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	took := now.Microseconds() - began.Microseconds()
	m.running, m.starts, m.ended = m.running-1, m.starts-began.Microseconds(), m.ended+took
	return Run{took: took}
}

// Split takes one of this many equal shares out of a batch's run.
func (r *Run) Split(shares int) Run {
	share := r.took / int64(shares)
	r.took -= share
	return Run{took: share}
}

// IsEmpty reports whether there is nothing to book.
func (r *Run) IsEmpty() bool { return *r == Run{} }

// Book gives a part what a run has not saved, and empties the run.
func (m *Meter) Book(r *Run, part bill.Part) {
	if r.IsEmpty() {
		return
	}
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	if part == bill.Finished && (r.Saves == nil || !r.Saves.isResumed) {
		m.speed.add(r.took)
	}
	m.booked[part] += m.decide(r)
}

// BookBeaten is Book for a second copy that has lost to the job's first run, which owes nothing to the copy's saves.
func (m *Meter) BookBeaten(r *Run) {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	if r.Saves != nil {
		m.move(r.Saves.kept, bill.Saved, bill.Copies)
	}
	m.booked[bill.Copies] += m.decide(r)
}

// Forget is Book for a job that has gone with its space, and so with its bill.
func (m *Meter) Forget(r *Run) {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	m.decide(r)
}

// decide empties a run, and returns its open time.
func (m *Meter) decide(r *Run) micros {
	open := r.took
	if s := r.Saves; s != nil && !s.isDecided {
		open, s.isDecided = open-s.kept-s.paused, true
	}
	m.decided += open
	*r = Run{}
	if open < 0 { // It has waited for several saves at once.
		m.booked[bill.Saving] += open
	}
	return max(open, 0)
}

// Saves follows the saved progress of one run.
type Saves struct {
	meter     *Meter
	isResumed bool
	// The pool's lock guards the rest. kept is the run's own work in its last save, and paused its time for saving and restoring.
	// unconfirmed is the part of kept that the save on its way has added.
	kept, paused, unconfirmed micros
	isDecided                 bool
}

// NewSaves is for a run that is under way. It is resumed if it began from a save.
func (m *Meter) NewSaves(isResumed bool) *Saves { return &Saves{meter: m, isResumed: isResumed} }

// Sent says that the state which the run had after this long is on its way. It counts as stored from now on, because a node
// that hears the next report has also got the state, and stores it even if the worker does not live to hear that. It does nothing if s is nil.
func (s *Saves) Sent(after time.Duration) {
	s.change(func() {
		s.unconfirmed = max(after.Microseconds()-s.paused-s.kept, 0)
		s.keep(s.unconfirmed)
	})
}

// Answered takes that back, unless the state was stored. It does nothing if s is nil.
func (s *Saves) Answered(isStored bool) {
	s.change(func() {
		if !isStored {
			s.keep(-s.unconfirmed)
		}
		s.unconfirmed = 0
	})
}

func (s *Saves) keep(gain micros) {
	s.kept += gain
	s.meter.booked[bill.Saved] += gain
	s.meter.decided += gain
}

// Paused says that the run has waited for a state to be fetched or stored. It does nothing if s is nil.
func (s *Saves) Paused(length time.Duration) {
	s.change(func() {
		s.paused += length.Microseconds()
		s.meter.booked[bill.Saving] += length.Microseconds()
		s.meter.decided += length.Microseconds()
	})
}

func (s *Saves) change(apply func()) {
	if s == nil {
		return
	}
	s.meter.pool.mu.Lock()
	defer s.meter.pool.mu.Unlock()
	if !s.isDecided {
		apply()
	}
}
