// Package progress saves the states of running jobs. A job hands over a state and goes on. Only its newest waits to be
// sent, and pace.go says when. The small states of a connection's jobs share requests, and a large one goes as a value.
package progress

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// retryPause follows a save that the cluster could not take yet.
	retryPause = 500 * time.Millisecond
	// freshFor is how long a state may have waited beyond the signal grace, if its job is to be handed on with it.
	freshFor = time.Second
	// warnEvery is how often refusals are logged.
	warnEvery = time.Minute
	// closeWait is how long a connection that is being closed waits for states of which nothing gets through.
	closeWait = 2 * time.Second
)

// Claim names a run.
type Claim struct {
	Space uint64
	ID    wire.ClaimID
}

// Saver sends the states of one connection's runs.
type Saver struct {
	cluster Cluster
	born    time.Time
	// count is that of runs, so that a job which saves nothing takes no lock.
	count atomic.Int64
	// movedAt is the age at which the cluster last took some of a state that was being flushed.
	movedAt atomic.Int64
	// farBackAt is the age at which the node last said that a state is far back in its queue.
	farBackAt atomic.Int64

	mu     sync.Mutex
	runs   map[Claim]*Run
	serial uint64
	// putRoom is by shard.
	putRoom map[uint32]*putRoom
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
	s := &Saver{cluster: cluster, born: time.Now(), putRoom: map[uint32]*putRoom{}, runs: map[Claim]*Run{}, small: map[*Run]struct{}{}}
	s.alarm.Ring = s.sendRound
	return s
}

func (s *Saver) age() time.Duration { return time.Since(s.born) }

// Stillness returns how long ago the cluster last took some of a state that was being flushed.
func (s *Saver) Stillness() time.Duration { return s.age() - time.Duration(s.movedAt.Load()) }

// Run returns a claim's run. The first call makes it, from start. It lasts until [Saver.End].
func (s *Saver) Run(claim Claim, start Start) *Run {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.runs[claim]
	if r == nil {
		r = &Run{saver: s, claim: claim, start: start, pacer: pacer{sentAt: start.At.Sub(s.born), maxAge: start.MaxAge}}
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
	r.waiting.discard()
	r.waiting = nil
	r.discardHeld()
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

// Close sends the states that are waiting, and ends all runs.
func (s *Saver) Close() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		for wait := closeWait; wait > 0 && pace.Sleep(ctx, wait); {
			wait = closeWait - s.Stillness()
		}
		cancel()
	}()
	var flushing sync.WaitGroup
	for _, r := range s.Hurry() {
		flushing.Go(func() {
			_ = r.Flush(ctx) // A refusal has been logged.
			s.End(r.claim)
		})
	}
	flushing.Wait()
}

// nextSerial follows the wall clock, so that a process which takes over a claim is seldom refused for a low serial, and has to send again.
func (s *Saver) nextSerial() uint64 {
	s.serial = max(s.serial+1, uint64(time.Now().UnixMicro()))
	return s.serial
}

// schedule sets an alarm for a run's waiting state, unless it must follow another.
func (s *Saver) schedule(r *Run) {
	switch {
	case r.waiting == nil || r.sending != nil:
	case r.isKeptBack():
		delete(s.small, r)
	case r.waiting.isSmall():
		s.small[r] = struct{}{}
		due := r.due()
		if !r.isHurried() {
			due = max(due, s.lastRound+r.pacer.limit(period(s.lastRound)))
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
		// linger is the least of its runs'.
		linger time.Duration
	}
	now, requests := s.age(), map[Claim]request{}
	s.isSet, s.lastRound = false, now
	for r := range s.small {
		if r.due() > now {
			s.schedule(r)
			continue
		}
		delete(s.small, r)
		r.beginSending(now)
		shard := Claim{r.claim.Space, wire.ClaimID{Shard: r.claim.ID.Shard}}
		q := requests[shard]
		if len(q.runs) == limits.Saves || q.bytes+r.sending.size > limits.SavesBytes {
			go s.send(q.runs, q.linger)
			q = request{}
		}
		if linger := r.linger(now); len(q.runs) == 0 || linger < q.linger {
			q.linger = linger
		}
		requests[shard] = request{append(q.runs, r), q.bytes + r.sending.size, q.linger}
	}
	for _, q := range requests {
		go s.send(q.runs, q.linger)
	}
}

// sendLarge takes the run's newest state only when there is room to put it.
func (s *Saver) sendLarge(r *Run) {
	room, size := s.queueLarge(r)
	if room == nil {
		return
	}
	if room.free.Acquire(r.life, size) != nil {
		s.leaveRoom(r, size, func() {})
		return
	}
	s.mu.Lock()
	d := r.beginSending(s.age())
	s.mu.Unlock()
	var err error
	release := func() { room.free.Release(size) }
	if began := time.Now(); d != nil && !d.isSmall() {
		if err = r.checkDeadline(d); err == nil {
			d.value, err = s.cluster.Put(r.life, r.claim, &moving{d.reader(), r}, r.turnOf(d))
		}
		if err == nil {
			release = func() { room.release(size, time.Since(began)/time.Duration(max(d.size/size, 1))) }
		}
	}
	if s.leaveRoom(r, size, release); err != nil {
		s.hear([]*Run{r}, []error{err}, nil)
	} else if d != nil {
		s.send([]*Run{r}, 0)
	}
}

// queueLarge returns the room that a run's large state needs, or nil if none is due.
func (s *Saver) queueLarge(r *Run) (room *putRoom, size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.waiting == nil || r.sending != nil || r.waiting.isSmall() || r.isKeptBack() || r.due() > s.age() {
		return nil, 0
	}
	r.sending = &draft{} // which keeps further alarms away
	if room = s.putRoom[r.claim.ID.Shard]; room == nil {
		room = newPutRoom()
		s.putRoom[r.claim.ID.Shard] = room
	}
	size = min(r.waiting.size, values.PiecesInFlight*limits.PieceBytes)
	room.wanted += size
	return room, size
}

// leaveRoom ends what queueLarge has begun. The last put takes its room with it, so that the next wave begins slowly too.
func (s *Saver) leaveRoom(r *Run, size int64, release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	release()
	room := s.putRoom[r.claim.ID.Shard]
	if room.wanted -= size; room.wanted == 0 {
		delete(s.putRoom, r.claim.ID.Shard)
	}
}

// moving notes that a put is getting on.
type moving struct {
	io.ReadSeeker
	run *Run
}

func (m *moving) Read(p []byte) (int, error) {
	m.run.noteMovement()
	return m.ReadSeeker.Read(p)
}

// send makes one request for runs of one shard.
func (s *Saver) send(runs []*Run, linger time.Duration) {
	saves := make([]wire.Save, len(runs))
	for i, r := range runs {
		d := r.sending
		r.start.Meter.Sent(d.after)
		saves[i] = wire.Save{Claim: r.claim.ID.Secret, Serial: d.serial + r.lead, RanMillis: d.ranMillis, Value: d.value, IsTentative: d.isTentative}
		if d.value == nil {
			saves[i].State = d.data
		}
	}
	errs, handOn := s.cluster.Save(linger, runs[0].claim.Space, runs[0].claim.ID.Shard, saves)
	s.hear(runs, errs, handOn)
}

// hear takes in what has become of the states that these runs were sending.
func (s *Saver) hear(runs []*Run, errs []error, handOn []uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.age()
	for i, r := range runs {
		d, err := r.sending, errs[i]
		r.sending, r.retryAt = nil, 0
		r.pacer.answered(now)
		r.start.Meter.Answered(err == nil)
		switch low, isLow := errors.AsType[wire.LowSerialError](err); {
		case err == nil:
			r.noteStored(d, slices.Contains(handOn, uint32(i)))
		case r.life.Err() != nil || errcode.Is(err, errcode.ClaimLost) || errcode.Is(err, errcode.NoSpace):
			s.endRun(r)
		case isLow && low.Stored < math.MaxInt64: // Another process has saved under this claim.
			if r.lead = low.Stored + 1 - d.serial; r.waiting == nil {
				r.waiting, d = d, nil
			}
		case errcode.Is(err, errcode.Shadowed) && d.isTentative:
			if r.putOff(d, now) {
				d = nil
			}
		case errcode.Is(err, errcode.Shadowed), errcode.Is(err, errcode.NoValue) && !d.hasLostValue:
			if d.hasLostValue = errcode.Is(err, errcode.NoValue); !d.hasLostValue {
				r.noteShadowed(d.serial)
			}
			if r.retryAt = max(now+retryPause, r.pacer.due(d.size)); r.waiting == nil {
				r.waiting, d = d, nil
			}
		default:
			if errors.Is(err, errTooLate) {
				r.noteTooLate(d)
			}
			if r.refused, r.refusal = d.serial, err; now >= s.nextWarning {
				s.nextWarning = now + warnEvery
				go s.cluster.Log("a job's state was not saved, and its last save stays: %v", err)
			}
		}
		d.discard()
		r.wake()
		s.schedule(r)
	}
}
