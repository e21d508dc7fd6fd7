package progress

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/client/meter"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

var (
	errEnded       = errcode.New(errcode.ClaimLost, "the job's claim has ended, so its state was not saved")
	errShadowed    = errcode.New(errcode.Shadowed, "a second copy of the job is running, and only that may save")
	errUnconfirmed = errcode.New(errcode.OutcomeUnknown, "the state is not confirmed yet, and may still be saved")
)

// Run is the progress of one job under one claim. It is safe for concurrent use.
type Run struct {
	saver *Saver
	claim Claim
	start Start
	// life ends with the claim.
	life      context.Context
	end       context.CancelFunc
	isFlushed atomic.Bool

	// The saver's lock guards the rest. waiting is the newest state that has not left, and sending the one that is on its way.
	waiting, sending *draft
	// held are newer states that wait out the signal grace, and isHolding is set while a goroutine sees to them.
	held      []*draft
	isHolding bool
	// admitted is the serial of the last state that was not held or has outlasted that, and dropped that of the last which has not.
	admitted, dropped uint64
	// These are the serials of the last save that was made, of the last that the cluster has stored, and of the last that it has refused.
	made, stored, refused uint64
	refusal               error
	// hurried is the serial of the last save that does not wait for the pace, and parting that of the first after the notice.
	hurried, parting uint64
	// insisted is that of the last save which must be stored even if it is a copy's first.
	insisted uint64
	// lead is added to the serials that are sent. Only the save that is on its way uses it.
	lead uint64
	// hasSucceeded is set once the run only waits for its finish, and isRelieved once it has been asked to hand its job on.
	hasSucceeded, isRelieved bool
	// shadowings counts the saves that the job's other run has kept from being stored.
	shadowings int
	// unread is why the state from which the run starts could not be fetched.
	unread error
	// retryAt is when a save that did not get through is sent again.
	retryAt time.Duration
	pacer   pacer
	alarm   pace.Alarm
	// changed is made for whoever waits, and closed at the next answer.
	changed chan struct{}
}

// draft is a save that the cluster has not answered yet.
type draft struct {
	State
	serial    uint64
	ranMillis uint64
	// after is how long this run had lasted.
	after     time.Duration
	heldUntil time.Time
	// isFirst is set if the run has made none before, and isFresh if it has left within freshFor of being admitted.
	isFirst, isFresh bool
	// isTentative is how it was last sent, and notBefore when it is sent again if that was refused.
	isTentative bool
	notBefore   time.Duration
	// value is set once a large state has been put.
	value *wire.Value
	// hasLostValue is set once that has gone before its save, as it can in an outage. It is put once more.
	hasLostValue bool
}

// discard frees a state that will not be sent again. It may be nil.
func (d *draft) discard() {
	if d != nil {
		d.State.discard()
	}
}

// Start is what a run begins with.
type Start struct {
	// Saved is nil if the job has no state.
	Saved *wire.Saved
	// At is when the run began.
	At time.Time
	// MaxAge is the claim's, or 0.
	MaxAge time.Duration
	// Notice, unless it is nil, is closed when the machine is about to go. The first save after that leaves at once.
	Notice <-chan struct{}
	// Deadline, unless it is nil, returns by when a state that was made at some time must be stored, or the zero time. See deadline.go.
	Deadline func(made time.Time) time.Time
	// Part, unless it is nil, is called once such a save is stored or turns out to be too late, and before anybody hears of that. It must not block or use the run.
	Part func()
	// HandOn, unless it is nil, is called like Part when the cluster asks for the job to go to another worker.
	HandOn func()
	// IsCopy is set if another run had the job when this one was claimed.
	IsCopy bool
	// IsSpare, unless it is nil, is set once the worker leaves early, which counts as notice. Part then also follows a save that a second copy has shadowed.
	IsSpare *atomic.Bool
	// SignalGrace is how long a [State.Held] state waits. It is dropped if Unstopped ends meanwhile.
	SignalGrace time.Duration
	Unstopped   context.Context
	// Meter, unless it is nil, hears what the run has stored, and how long it has waited.
	Meter *meter.Saves
}

// Save returns at once. The state leaves when it is due, unless a newer one has replaced it by then. If the cluster
// refuses it, that is logged. An error means that the state was not even taken, and the last one stands.
func (r *Run) Save(state State) error {
	_, err := r.save(state, false)
	return err
}

// SaveAndWait returns nil once the cluster has stored this state or a newer one. If ctx ends first, the save goes on.
func (r *Run) SaveAndWait(ctx context.Context, state State) error {
	serial, err := r.save(state, true)
	if err != nil {
		return err
	}
	return r.await(ctx, serial, false)
}

// Flush waits until the newest state is stored or refused, or has turned out to be shadowed by the job's other run.
func (r *Run) Flush(ctx context.Context) error {
	r.isFlushed.Store(true)
	r.saver.mu.Lock()
	serial := r.made
	r.retryAt = 0
	r.hurry()
	r.saver.mu.Unlock()
	return r.await(ctx, serial, true)
}

// FlushForPut is Flush for a run that is about to put a value, which a state that came later would keep. It also stores a copy's first state.
func (r *Run) FlushForPut(ctx context.Context) error {
	r.saver.mu.Lock()
	r.insisted = r.made
	r.saver.mu.Unlock()
	return r.Flush(ctx)
}

func (r *Run) save(state State, isHurried bool) (serial uint64, err error) {
	if state, err = state.forSending(); err != nil {
		return 0, err
	}
	s := r.saver
	err = s.cluster.CheckSaves()
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.life.Err() != nil {
		err = errEnded
	} else if r.unread != nil {
		err = errcode.New(errcode.Invalid, "this run could not fetch the job's saved state, so it may not replace it: %v", r.unread)
	}
	if err != nil {
		state.discard()
		return 0, err
	}
	d := &draft{State: state, serial: s.nextSerial(), after: max(time.Since(r.start.At), 0), isFirst: r.made == 0}
	r.made, d.ranMillis = d.serial, uint64(d.after.Milliseconds())
	if r.start.Saved != nil {
		d.ranMillis += r.start.Saved.RanMillis
	}
	if r.parting == 0 && r.hasNotice() {
		r.parting, isHurried = r.made, true
	}
	if isHurried || r.isRelieved {
		r.hurried, r.insisted = r.made, r.made
	}
	r.offer(d)
	return r.made, nil
}

func (r *Run) hasNotice() bool {
	select {
	case <-r.start.Notice:
		return true
	default:
		return r.start.IsSpare != nil && r.start.IsSpare.Load()
	}
}

// Meter is that of the run's start.
func (r *Run) Meter() *meter.Saves { return r.start.Meter }

// NotePause says that the job has stood still for a save or a fetch, from a time until now.
func (r *Run) NotePause(since time.Time) { r.start.Meter.Paused(time.Since(since)) }

func (r *Run) noteMovement() {
	if r.isFlushed.Load() {
		r.saver.movedAt.Store(int64(r.saver.age()))
	}
}

// noteStored hands the job on only after a fresh state. The work since an older one would be lost, and may be the job's last.
func (r *Run) noteStored(d *draft, shouldHandOn bool) {
	r.noteMovement()
	r.stored, r.isRelieved = d.serial, r.isRelieved || shouldHandOn && r.start.HandOn != nil
	switch {
	case r.isRelieved && d.isFresh:
		r.parting = cmp.Or(r.parting, d.serial)
		r.start.HandOn()
	case r.parting > 0 && r.stored >= r.parting && r.start.Part != nil:
		r.start.Part()
	}
}

// NoteSuccess says that the run only waits for its finish. Its states then leave only if it is flushed.
func (r *Run) NoteSuccess() {
	r.saver.mu.Lock()
	defer r.saver.mu.Unlock()
	r.hasSucceeded = true
	r.saver.schedule(r)
}

// isKeptBack reports whether the waiting state is better not sent, unless somebody asks.
// A save could cost a run that has succeeded its claim, if its copy has saved.
func (r *Run) isKeptBack() bool { return r.hasSucceeded && !r.isHurried() }

// putOff takes back a tentative state that the job's first run has shadowed, and reports false if a newer one waits.
// It is offered again after doubling waits, since that run may end.
func (r *Run) putOff(d *draft, now time.Duration) bool {
	if r.waiting == nil && len(r.held) == 0 && r.insisted != d.serial {
		r.shadowings++
	}
	if r.hurried == d.serial && r.insisted != d.serial {
		r.hurried = 0
	}
	if r.waiting != nil {
		return false
	}
	r.waiting, d.notBefore = d, now+min(max(time.Since(r.start.At)-d.after, retryPause), r.pacer.limit(longestPeriod))
	return true
}

// noteShadowed leaves the job to its second copy if the worker is leaving. The run could otherwise keep its machine until the job ends.
func (r *Run) noteShadowed(serial uint64) {
	if r.shadowings++; r.start.IsSpare != nil && r.start.IsSpare.Load() {
		r.parting = cmp.Or(r.parting, serial)
		r.start.Part()
	}
}

// beginSending returns the waiting state, which is nil if the run has ended.
func (r *Run) beginSending(now time.Duration) *draft {
	d := r.waiting
	if r.waiting, r.sending, r.pacer.sentAt = nil, d, now; d != nil {
		d.isFresh = time.Since(r.start.At)-d.after < freshFor || time.Since(d.heldUntil) < freshFor
		// A copy's first state may be only what it has loaded, with a new date, and must not stop a run that is further on.
		d.isTentative = r.start.IsCopy && d.isFirst && r.insisted != d.serial
	}
	return d
}

func (r *Run) hurry() {
	r.hurried = r.made
	r.saver.schedule(r)
}

func (r *Run) isHurried() bool { return r.hurried > max(r.stored, r.refused) }

// due returns when the waiting state may leave.
func (r *Run) due() time.Duration {
	// A state that was put off is not hurried for a newer one that is still held.
	if r.isHurried() && (r.waiting.notBefore == 0 || r.hurried == r.waiting.serial) {
		return r.retryAt
	}
	return max(r.retryAt, r.waiting.notBefore, r.pacer.due(r.waiting.size))
}

// linger returns how long the node may keep a small state that leaves now. Most of a save's cost is its round of consensus, which it then shares.
func (r *Run) linger(now time.Duration) time.Duration {
	if linger := min(r.pacer.limit(period(now))/lingersInPeriod, longestLinger); linger >= shortestLinger && !r.isHurried() {
		return linger
	}
	return 0
}

func (r *Run) await(ctx context.Context, serial uint64, isFlush bool) error {
	r.saver.mu.Lock()
	defer r.saver.mu.Unlock()
	for shadowings := r.shadowings; ; {
		switch {
		case r.stored >= serial:
			return nil
		case r.refused >= serial:
			return r.refusal
		case r.life.Err() != nil:
			return errEnded
		case r.dropped >= serial && serial > r.admitted:
			if !isFlush {
				return errStoppedInGrace
			}
			serial = r.admitted
			continue
		case isFlush && r.shadowings > shadowings:
			return errShadowed
		case ctx.Err() != nil:
			return errors.Join(errUnconfirmed, ctx.Err())
		case r.changed == nil:
			r.changed = make(chan struct{})
		}
		changed := r.changed
		r.saver.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		r.saver.mu.Lock()
	}
}

func (r *Run) wake() {
	if r.changed != nil {
		close(r.changed)
		r.changed = nil
	}
}

// HasMadeSave reports whether the run has saved.
func (r *Run) HasMadeSave() bool {
	r.saver.mu.Lock()
	defer r.saver.mu.Unlock()
	return r.made > 0
}

// HasParted reports whether the run has saved since its notice.
func (r *Run) HasParted() bool {
	r.saver.mu.Lock()
	defer r.saver.mu.Unlock()
	return r.parting > 0
}

// HasSaved reports whether the run starts from a saved state, which may be empty.
func (r *Run) HasSaved() bool { return r.start.Saved != nil }

// Saved returns the state from which the run starts, or nil if there is none. An empty state is not nil.
func (r *Run) Saved(ctx context.Context) ([]byte, error) {
	if !r.HasSaved() {
		return nil, nil
	}
	state := bytes.NewBuffer(make([]byte, 0, r.start.Saved.Size))
	if err := r.WriteSaved(ctx, state); errors.Is(err, ErrStateLost) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return state.Bytes(), nil
}

// WriteSaved copies that state to w, which holds nothing of use after an error. The run cannot save then, until
// another call has succeeded, unless it is [ErrStateLost]. The state is gone once the run has replaced it.
func (r *Run) WriteSaved(ctx context.Context, w io.Writer) (err error) {
	if !r.HasSaved() {
		return nil
	}
	defer r.NotePause(time.Now())
	err = r.saver.cluster.Fetch(ctx, r.claim, r.start.Saved, w)
	r.saver.mu.Lock()
	defer r.saver.mu.Unlock()
	switch {
	case errors.Is(err, ErrStateLost):
		r.unread = nil
		go r.saver.cluster.Log("%v", err)
	case r.made == 0:
		r.unread = err
	case errcode.Is(err, errcode.NoValue):
		err = errcode.New(errcode.Invalid, "this run has replaced the state from which it began; fetch that before the first save")
	}
	return err
}
