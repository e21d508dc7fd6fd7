package loop

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// A job that reads over HTTP or from a container asks no gate. So its slot goes on during the signal grace only once every node has been told of the
// deferred result, and holds up the requests that could match it. Nodes do that for a few seconds at most, since they hold
// up strangers too. If the result is still not stored by then, the job that runs beside it goes back. See models/announcements.pml.

const (
	// announcedGrace is how much of a grace an announcement covers. The slot waits out the rest.
	announcedGrace = time.Second
	// A result that is not stored overdueAfter its announcement keeps its slot from starting jobs.
	overdueAfter = announcedGrace + 500*time.Millisecond
	// lapseAfter is how long a worker relies on an announcement.
	lapseAfter = wire.AnnouncementLife - 250*time.Millisecond
)

var errLapsed = Excuse(errors.New("the cluster is slow to store its slot's last result, which it could have missed"))

// announcement is a result that every node has been told of.
type announcement struct {
	sentAt time.Duration
	*deferral
}

// hasLapsed reports whether a read could have missed the result by now.
func (a announcement) hasLapsed() bool {
	if now := clock(); !a.isStored() {
		return now > a.sentAt+lapseAfter
	}
	return a.storedAt > a.sentAt+lapseAfter
}

// announcements are those of one slot, in all its worker's spaces.
type announcements struct {
	mu   sync.Mutex
	open []announcement
}

func (s *announcements) add(a announcement) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open = append(s.open, a)
}

// unstored returns them, the oldest first.
func (s *announcements) unstored() []announcement {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open = slices.DeleteFunc(s.open, announcement.isStored)
	return slices.Clone(s.open)
}

// announce returns once the slot's next job would find the effects of a deferred ending however it reads, or the loop is stopping.
func (l *loop) announce(slot *Slot, claim *claimed.Job, d *deferral, effects claimed.Effects, run jobRun) {
	if l.announced == nil {
		return
	}
	tell := func(a *wire.Announcement) bool {
		ctx, cancel := context.WithTimeout(l.ending, announcedGrace)
		defer cancel()
		reply, err := l.space.Session.Call(ctx, &wire.Request{Op: wire.OpAnnounce, Space: claim.Terms.Space, Body: wire.Append(nil, a)})
		return err == nil && reply.Changed
	}
	a, fits := outline(d.encodedJob(), effects)
	if fits && l.space.Session.ClusterVersion() >= wire.Version5 && l.outlasts(run, l.SignalGrace-announcedGrace) {
		a.ID = rand.Uint64()
		sentAt, isKnownToAll := clock(), make(chan bool, 1)
		l.background.Go(func() {
			isKnownToAll <- tell(&a)
			<-d.stored
			tell(&wire.Announcement{ID: a.ID, IsOver: true})
		})
		if <-isKnownToAll {
			l.announced[slot.Index].add(announcement{sentAt, d})
			return
		}
	}
	_ = awaitAll(l.working, []chan struct{}{d.stored}) // No job starts once that context has ended.
}

// awaitOverdue keeps a slot from starting a job that would probably have to go back.
func (s *Slot) awaitOverdue(ctx context.Context) error {
	for s.loop.announced != nil {
		open := s.loop.announced[s.Index].unstored()
		if len(open) == 0 || clock() < open[0].sentAt+overdueAfter {
			break
		}
		if err := awaitAll(ctx, []chan struct{}{open[0].stored}); err != nil {
			return err
		}
	}
	return nil
}

// whileAnnounced stops a job, and hands it back, if an announcement of its slot lapses while it runs.
func whileAnnounced(handle Handler) Handler {
	return func(ctx context.Context, job []any) (Results, error) {
		h := handlingOf(ctx)
		open := h.loop.announced[h.slot.Index].unstored()
		if len(open) == 0 {
			return handle(ctx, job)
		}
		ctx, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		go func() {
			for _, a := range open {
				if pace.Sleep(ctx, a.sentAt+lapseAfter+time.Millisecond-clock()) && a.hasLapsed() {
					stop(errLapsed)
				}
			}
		}()
		results, err := handle(ctx, job)
		if _, aborted := errors.AsType[abortError](err); aborted || errors.Is(err, ErrNotStarted) ||
			!errors.Is(context.Cause(ctx), errLapsed) && !slices.ContainsFunc(open, announcement.hasLapsed) {
			return results, err
		}
		if err == nil {
			results.Release()
		}
		return nil, errLapsed
	}
}
