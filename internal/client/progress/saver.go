// Package progress saves the states of running jobs. A job hands over a state and goes on. Only its newest waits to be
// sent, and pace.go says when. The small states of a connection's jobs share requests, and a large one goes as a value.
package progress

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// retryPause follows a save that the cluster could not take yet.
	retryPause = 500 * time.Millisecond
	// mostPuts bounds the large states that a connection sends at once, and so the memory for their pieces.
	mostPuts = 4
	// warnEvery is how often refusals are logged.
	warnEvery = time.Minute
	// A request has at most this many small states, and bytes of them.
	requestSaves, requestBytes = 1024, 1 << 20
)

// ErrShadowed says that a second copy of the job is running, and that only it may save.
var ErrShadowed = errors.New("a second copy of the job is running")

// Claim names a run.
type Claim struct {
	Space uint64
	ID    wire.ClaimID
}

// Save is one run's part of a request.
type Save struct {
	Saved
	Secret, Serial uint64
}

// Cluster is where states are kept.
type Cluster interface {
	// Put stores the bytes of a large state, for a later save.
	Put(ctx context.Context, claim Claim, state io.ReadSeeker) (wire.Value, error)
	// Discard deletes what Put has stored and no save names.
	Discard(ctx context.Context, claim Claim, value wire.Value)
	// Fetch copies a large state to w.
	Fetch(ctx context.Context, claim Claim, value wire.Value, w io.Writer) error
	// Save returns the error of each save. It returns when the connection is closed.
	Save(space uint64, shard uint32, saves []Save) []error
	// IsPassing reports whether a save that met this error is worth repeating.
	IsPassing(err error) bool
	Log(format string, args ...any)
}

// Saver sends the states of one connection's runs.
type Saver struct {
	cluster Cluster
	born    time.Time
	puts    chan struct{}
	// count is that of runs, so that a job which saves nothing takes no lock.
	count atomic.Int64
	// movedAt is the age at which the cluster last took some of a state.
	movedAt atomic.Int64

	mu     sync.Mutex
	runs   map[Claim]*Run
	serial uint64
	// small has the runs with a small state waiting and none on its way. A round sends those that are due.
	small map[*Run]struct{}
	// nextRound is when alarm rings, if isSet.
	lastRound, nextRound time.Duration
	isSet                bool
	alarm                pace.Alarm
	nextWarning          time.Duration
}

// NewSaver returns the saver of a connection that has just been made.
func NewSaver(cluster Cluster) *Saver {
	s := &Saver{cluster: cluster, born: time.Now(), puts: make(chan struct{}, mostPuts), runs: map[Claim]*Run{}, small: map[*Run]struct{}{}}
	s.alarm.Ring = s.sendRound
	return s
}

func (s *Saver) age() time.Duration { return time.Since(s.born) }

// Stillness returns how long ago the cluster last took some of a state.
func (s *Saver) Stillness() time.Duration { return s.age() - time.Duration(s.movedAt.Load()) }

// Run returns a claim's run. The first call makes it, from start. It lasts until [Saver.End].
func (s *Saver) Run(claim Claim, start Start) *Run {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.runs[claim]
	if r == nil {
		r = &Run{saver: s, claim: claim, start: start, pacer: pacer{sentAt: start.At.Sub(s.born)}}
		r.life, r.end = context.WithCancel(context.Background())
		r.alarm.Ring = func() { s.sendLarge(r) }
		s.runs[claim] = r
		s.count.Add(1)
	}
	return r
}

// Find returns a claim's run, or nil if it has none.
func (s *Saver) Find(claim Claim) *Run {
	if s == nil || s.count.Load() == 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.runs[claim]
}

// End drops what a claim that has ended has yet to save.
func (s *Saver) End(claim Claim) {
	if r := s.Find(claim); r != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.endRun(r)
	}
}

func (s *Saver) endRun(r *Run) {
	if r.life.Err() != nil {
		return
	}
	r.end()
	r.alarm.Stop()
	s.drop(r, r.waiting)
	r.waiting = nil
	r.wake()
	delete(s.small, r)
	delete(s.runs, r.claim)
	s.count.Add(-1)
}

// Hurry sends the states that are waiting, and returns all runs.
func (s *Saver) Hurry() (runs []*Run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.runs {
		r.hurry()
		runs = append(runs, r)
	}
	return runs
}

// nextSerial follows the wall clock, so that a process which resumes a claim goes on above the last one's.
func (s *Saver) nextSerial() uint64 {
	s.serial = max(s.serial+1, uint64(time.Now().UnixMicro()))
	return s.serial
}

// drop frees a state that will not be sent. It may be nil.
func (s *Saver) drop(r *Run, d *draft) {
	if d == nil {
		return
	}
	if d.discard(); d.value != nil && r.life.Err() == nil {
		go s.cluster.Discard(r.life, r.claim, *d.value)
	}
}

// schedule sets an alarm for a run's waiting state, unless it must follow another.
func (s *Saver) schedule(r *Run) {
	switch {
	case r.waiting == nil || r.sending != nil:
	case r.waiting.isSmall():
		s.small[r] = struct{}{}
		due := r.due()
		if !r.isHurried() {
			due = max(due, s.lastRound+period(s.lastRound))
		}
		if !s.isSet || due < s.nextRound {
			s.isSet, s.nextRound = true, due
			s.alarm.Set(due - s.age())
		}
	default:
		delete(s.small, r)
		r.alarm.Set(r.due() - s.age())
	}
}

// sendRound sends the small states that are due, in one request for each shard.
func (s *Saver) sendRound() {
	s.mu.Lock()
	defer s.mu.Unlock()
	type request struct {
		runs  []*Run
		bytes int64
	}
	now, requests := s.age(), map[Claim]request{}
	s.isSet, s.lastRound = false, now
	for r := range s.small {
		if r.due() > now {
			s.schedule(r)
			continue
		}
		delete(s.small, r)
		r.waiting, r.sending, r.pacer.sentAt = nil, r.waiting, now
		shard := Claim{r.claim.Space, wire.ClaimID{Shard: r.claim.ID.Shard}}
		q := requests[shard]
		if len(q.runs) == requestSaves || q.bytes+r.sending.size > requestBytes {
			go s.send(q.runs)
			q = request{}
		}
		requests[shard] = request{append(q.runs, r), q.bytes + r.sending.size}
	}
	for _, q := range requests {
		go s.send(q.runs)
	}
}

// sendLarge takes the run's newest state only when its turn has come.
func (s *Saver) sendLarge(r *Run) {
	s.mu.Lock()
	isDue := r.waiting != nil && r.sending == nil && !r.waiting.isSmall() && r.due() <= s.age()
	if isDue {
		r.sending = &draft{} // which keeps further alarms away
	}
	s.mu.Unlock()
	if !isDue {
		return
	}
	s.puts <- struct{}{}
	s.mu.Lock()
	d := r.waiting
	r.waiting, r.sending, r.pacer.sentAt = nil, d, s.age()
	s.mu.Unlock()
	var err error
	if d != nil && d.value == nil && !d.isSmall() {
		var value wire.Value
		if value, err = s.cluster.Put(r.life, r.claim, &moving{d.reader(), s}); err == nil {
			d.value = &value
		}
	}
	if <-s.puts; err != nil {
		s.hear([]*Run{r}, []error{err})
	} else if d != nil {
		s.send([]*Run{r})
	}
}

// moving notes that a put is getting on.
type moving struct {
	io.ReadSeeker
	saver *Saver
}

func (m *moving) Read(p []byte) (int, error) {
	m.saver.movedAt.Store(int64(m.saver.age()))
	return m.ReadSeeker.Read(p)
}

// send makes one request for runs of one shard.
func (s *Saver) send(runs []*Run) {
	saves := make([]Save, len(runs))
	for i, r := range runs {
		d := r.sending
		saves[i] = Save{Saved{Value: d.value, RunTime: d.runTime}, r.claim.ID.Secret, d.serial}
		if d.value == nil {
			saves[i].Bytes = d.data
		}
	}
	s.hear(runs, s.cluster.Save(runs[0].claim.Space, runs[0].claim.ID.Shard, saves))
}

// hear takes in what has become of the states that these runs were sending.
func (s *Saver) hear(runs []*Run, errs []error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.age()
	for i, r := range runs {
		d, err := r.sending, errs[i]
		r.sending, r.isShadowed = nil, errors.Is(err, ErrShadowed)
		r.pacer.answered(now)
		switch {
		case err == nil:
			s.movedAt.Store(int64(now))
			d.discard()
			if r.stored = d.serial; r.parting > 0 && r.stored >= r.parting && r.start.Part != nil {
				r.start.Part()
			}
		case r.life.Err() != nil || errcode.Is(err, errcode.ClaimLost) || errcode.Is(err, errcode.NoSpace):
			d.discard()
			s.endRun(r)
		case r.isShadowed || s.cluster.IsPassing(err):
			if r.retryAt = now + max(retryPause, period(now)/10); r.waiting == nil {
				r.waiting = d
			} else if r.isShadowed {
				s.drop(r, d)
			} else {
				d.discard() // The save may have been stored, so its value stays.
			}
		default:
			s.drop(r, d)
			if r.refused, r.refusal = d.serial, err; now >= s.nextWarning {
				s.nextWarning = now + warnEvery
				go s.cluster.Log("a job's state was not saved, and its last save stays: %v", err)
			}
		}
		r.wake()
		s.schedule(r)
	}
}
