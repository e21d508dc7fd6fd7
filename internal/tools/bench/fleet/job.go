package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline"
)

// A run waits for one of its first few saves, so that the audit knows of a confirmed one. Its job goes on meanwhile.
// Such a save skips the library's pace, so more would spoil the figures.
const firstSaves = 16

// keeper is how a run reaches its worker's saves.
type keeper interface {
	// saved fills in what is known of the run's claim, and returns its state, or nil.
	saved(ctx context.Context, r *run) ([]byte, error)
	save(ctx context.Context, state []byte) error
	saveAndWait(ctx context.Context, state []byte) error
	notice(ctx context.Context) <-chan struct{}
}

// libraryKeeper is that of a simulated machine.
type libraryKeeper struct{ *host }

func (k libraryKeeper) saved(ctx context.Context, r *run) ([]byte, error) {
	r.Unstarted, r.MayBeCopy = max(r.Start-k.now()+sinceRequest(ctx), 0), isSecondCopy(ctx)
	return saved(ctx)
}

func (libraryKeeper) save(ctx context.Context, state []byte) error { return save(ctx, state) }

func (libraryKeeper) saveAndWait(ctx context.Context, state []byte) error {
	return saveAndWait(ctx, state)
}

func (libraryKeeper) notice(ctx context.Context) <-chan struct{} { return noticeOf(ctx) }

// compute stands for a job's work, and reports whether that reached its end. It gives up when the worker has no more use for the job.
func (m *machine) compute(ctx context.Context, r *run, k keeper) bool {
	h := m.host
	var j *savingJob
	var notice <-chan struct{}
	if h.saves() && r.Health != hung {
		if j = (&savingJob{host: h, keeper: k, run: r}); !j.restore(ctx, m.powered) {
			return false
		}
		defer j.stopConfirming()
		notice = k.notice(ctx)
	}
	timer := time.NewTimer(never)
	defer timer.Stop()
	for {
		wait := r.due() - h.now()
		isLast := j == nil || wait <= h.SaveEvery
		if !isLast {
			wait = h.SaveEvery
		}
		timer.Reset(wait)
		select {
		case <-timer.C:
			if isLast {
				return true
			}
			j.save(ctx)
			continue
		case <-notice:
		case <-ctx.Done():
		case <-m.running.Done():
		}
		select {
		case <-notice:
			if notice = nil; m.powered.Err() == nil && h.now() < h.Duration {
				j.saveAtNotice(ctx)
			}
		default:
			return false
		}
	}
}

// savingJob is a run that saves by the clock, and when its machine has notice.
type savingJob struct {
	host   *host
	keeper keeper
	*run
	// confirming is nil unless a save is being waited for.
	confirming chan confirmation
	cancel     context.CancelFunc
}

// confirmation is a position that was known to be stored at some time, or zero.
type confirmation struct{ Confirmed, ConfirmedAt time.Duration }

func (j *savingJob) restore(ctx, powered context.Context) bool {
	h := j.host
	j.ID = rand.Uint64() | 1
	state, err := j.keeper.saved(ctx, j.run)
	j.Paused = h.now() - j.Start
	if err != nil {
		if ctx.Err() == nil && powered.Err() == nil && !errors.Is(err, shardline.ErrClaimLost) {
			h.note(func(n *news) { n.FailedRestores = append(n.FailedRestores, err.Error()) })
		}
		return false
	}
	if state != nil {
		if j.From, err = h.states.decode(j.Job, state); err != nil {
			h.fail(err)
			return false
		}
		j.Confirmed, j.ConfirmedAt = j.From.At, h.now()
	}
	j.IsRestored = true
	return true
}

// pause stops the job's work while it does something with its state.
func (j *savingJob) pause(use func(state []byte)) {
	h := j.host
	began := h.now()
	j.Saved = min(j.From.At+(began-j.Start-j.Paused)/j.Health.stretch(1), j.Length)
	j.Saves++
	use(h.states.encode(j.Job, position{j.ID, j.Saved}))
	j.Paused += h.now() - began
}

func (j *savingJob) save(ctx context.Context) {
	j.stopConfirming()
	j.pause(func(state []byte) {
		if j.Saves != 1+int(j.ID>>1%firstSaves) {
			j.host.checkSave(ctx, j.keeper.save(ctx, state))
			return
		}
		confirming, at := make(chan confirmation, 1), j.Saved
		waiting, cancel := context.WithCancel(ctx)
		j.confirming, j.cancel = confirming, cancel
		go func() { confirming <- j.confirm(waiting, at, state) }()
	})
}

func (j *savingJob) saveAtNotice(ctx context.Context) {
	j.stopConfirming()
	j.pause(func(state []byte) { j.note(j.confirm(ctx, j.Saved, state)) })
}

// stopConfirming returns once the library has the last state, and notes whether that has been confirmed.
func (j *savingJob) stopConfirming() {
	if j.confirming != nil {
		j.cancel()
		j.note(<-j.confirming)
		j.confirming = nil
	}
}

func (j *savingJob) note(c confirmation) {
	if c.Confirmed > j.Confirmed {
		j.Confirmed, j.ConfirmedAt = c.Confirmed, c.ConfirmedAt
	}
}

func (j *savingJob) confirm(ctx context.Context, at time.Duration, state []byte) confirmation {
	if err := j.keeper.saveAndWait(ctx, state); err != nil {
		j.host.checkSave(ctx, err)
		return confirmation{}
	}
	return confirmation{at, j.host.now()}
}

// checkSave fails the benchmark if a save was refused, unless its run was over.
func (h *host) checkSave(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, shardline.ErrClaimLost) && !errors.Is(err, shardline.ErrUnavailable) && !errors.Is(err, shardline.ErrOutcomeUnknown) {
		h.fail(fmt.Errorf("a save was refused: %w", err))
	}
}
