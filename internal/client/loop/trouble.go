package loop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/client/session"
)

// The cluster's trouble costs no job a try; errcode.IsTrouble says which errors those are. A handler may return such an error
// itself. But a program only exits, and a run that waits only passes its time limit, so this file has the other evidence.

// NoteTrouble says that a call of the slot's running job has failed or waited by the cluster's fault. Any goroutine may call it.
func (s *Slot) NoteTrouble(err error) { s.trouble.Store(&session.Trouble{Err: err, At: time.Now()}) }

// HasMetTrouble reports whether a failure of a [Handler]'s run would be put down to the cluster.
func HasMetTrouble(ctx context.Context) bool { return handlingOf(ctx).trouble(nil) != nil }

// trouble returns the cluster's trouble that may explain why a run has failed with cause, or nil.
func (h *handling) trouble(cause error) error {
	if owed := h.owed.Load(); owed != nil {
		return *owed
	}
	began := h.started
	if h.slot.wasQueued { // Its child may have started it before the loop called the handler.
		began = h.claim.Arrived
	}
	start, own := time.Now().Add(began-clock()), h.loop.space.Session
	switch told := h.slot.trouble.Load().Since(start); {
	case told != nil:
		return told
	case errors.Is(cause, context.DeadlineExceeded): // It may have waited for its worker, to store a save or an earlier result.
		return cmp.Or(own.LastTrouble().Since(start), h.slot.lastQueue().Since(start))
	case h.slot.defers: // It ran a program, which may have used HTTP and so cannot tell.
		return own.LastOutage().Since(start)
	default:
		return nil
	}
}

// excuseIfTroubled returns a handler's error, which it excuses if the run has met the cluster's trouble.
func (h *handling) excuseIfTroubled(cause error) error {
	if cause == nil || errors.Is(cause, ErrRunAgain) || !h.loop.isChargeable(cause) {
		return cause
	}
	trouble := h.trouble(cause)
	if trouble == nil {
		return cause
	}
	headline, rest, _ := strings.Cut(cause.Error(), "\n")
	return Excuse(errors.New(strings.TrimSpace(fmt.Sprintf("%s, after trouble in the cluster: %.300s\n%s", headline, trouble, rest))))
}
