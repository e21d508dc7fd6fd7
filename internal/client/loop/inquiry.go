package loop

import (
	"cmp"
	"context"
	"time"

	"github.com/shardline/shardline/internal/client/gate"
	"github.com/shardline/shardline/internal/client/session"
)

// A run that is stopped for its length costs no try if it was waiting for the cluster's answer; see session/owed.go.

// InquireBeforeStop must precede the stop of a [Handler]'s run at a time limit, which would destroy the evidence.
// It returns at once unless the job has an open call or a client that does not answer.
func InquireBeforeStop(ctx context.Context) { handlingOf(ctx).inquire() }

func (h *handling) inquire() {
	inquiries := []func() error{
		func() error {
			return session.OwedToCaller(func(ctx context.Context) bool { return handlingOf(ctx) == h })
		},
	}
	if ask := h.loop.AskPrograms; ask != nil {
		inquiries = append(inquiries, func() error { return ask(h.slot.Index) })
	}
	if h.heldUp.Load()+h.slot.waits.Load() > 0 {
		inquiries = append(inquiries, h.loop.space.Session.Owed)
	}
	findings := make(chan error, len(inquiries))
	for _, inquiry := range inquiries {
		go func() { findings <- inquiry() }()
	}
	for range inquiries {
		if owed := <-findings; owed != nil {
			h.owed.Store(&owed)
			return
		}
	}
}

// NoteWait says that the slot's job waits for its worker to store a save or an earlier result, until done is called.
// The worker's calls count as the job's meanwhile. Any goroutine may call it.
func (s *Slot) NoteWait() (done func()) {
	s.waits.Add(1)
	began := time.Now()
	return func() {
		if queue := s.loop.space.Session.LastQueue(); queue.Since(began) != nil && time.Since(began) >= gate.LateAnswer {
			s.queued.Store(queue)
		}
		s.waits.Add(-1)
	}
}

// lastQueue returns the last queue of states for which a job of the slot has waited, or nil. Its neighbours' waits do not count.
func (s *Slot) lastQueue() *session.Trouble {
	if s.waits.Load() > 0 {
		return s.loop.space.Session.LastQueue()
	}
	return s.queued.Load()
}

// NoteWait is [Slot.NoteWait] for the slot of a [Handler]'s context. It does nothing for nil or another context.
func NoteWait(ctx context.Context) (done func()) {
	if h := handlingOf(cmp.Or(ctx, context.Background())); h != nil {
		return h.slot.NoteWait()
	}
	return func() {}
}
