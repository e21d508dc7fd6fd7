package loop

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A handler's calls must see what they would if its loop held one job at a time. So a call
// first waits for the background finishes that it could match, and for the return of the
// unstarted jobs that it could find. A call is a handler's if it has the handler's context,
// and may be if it uses the loop's connection.

// strangerTimeout is how long a call that may be a handler's waits before it checks whether it can be.
const strangerTimeout = 2 * time.Second

// pipelineSet is the pipelines of one connection.
type pipelineSet struct {
	mu  sync.Mutex
	all atomic.Pointer[[]*pipeline] // replaced, never changed
}

func (set *pipelineSet) list() []*pipeline {
	if all := set.all.Load(); all != nil {
		return *all
	}
	return nil
}

func (set *pipelineSet) add(p *pipeline) (remove func()) {
	change := func(edit func([]*pipeline) []*pipeline) {
		set.mu.Lock()
		defer set.mu.Unlock()
		set.all.Store(new(edit(slices.Clone(set.list()))))
	}
	change(func(all []*pipeline) []*pipeline { return append(all, p) })
	return func() {
		change(func(all []*pipeline) []*pipeline {
			return slices.DeleteFunc(all, func(other *pipeline) bool { return other == p })
		})
	}
}

// AwaitLoops waits until no loop hides from request what it could match.
func (s *Space) AwaitLoops(ctx context.Context, request *wire.Request) error {
	pattern := request.Sought()
	if pattern == nil {
		return nil
	}
	return s.awaitLoops(ctx, request, pattern)
}

// AwaitFinishes is AwaitLoops for a call on large values, which any finish in any space may bring.
func (s *Space) AwaitFinishes(ctx context.Context) error {
	return s.awaitLoops(ctx, &wire.Request{}, nil)
}

func (s *Space) awaitLoops(ctx context.Context, request *wire.Request, pattern []byte) error {
	pipelines, isOwn := s.pipelines.list(), false
	if h := handlingOf(ctx); h != nil {
		pipelines, isOwn = h.loop.pipelinesOfWorker(), true // the other loops are other workers
		defer h.noteHeldUp()()
	}
	for _, p := range pipelines {
		if p == nil || pattern != nil && p.loop.space.Name != s.Name {
			continue
		}
		if err := p.awaitVisibleTo(ctx, isOwn, request, pattern); err != nil {
			return err
		}
	}
	return nil
}

// awaitVisibleTo makes direct calls, since one through a function value would put every caller's request on the heap.
func (p *pipeline) awaitVisibleTo(ctx context.Context, isOwnWorker bool, request *wire.Request, pattern []byte) error {
	if isOwnWorker {
		return p.awaitVisible(ctx, request, pattern)
	}
	return p.awaitVisibleToStranger(ctx, request, pattern)
}

func (l *loop) pipelinesOfWorker() (all []*pipeline) {
	if l.portion == nil {
		return []*pipeline{l.ahead}
	}
	for _, other := range l.portion.loops {
		if other.hasBegun.Load() {
			all = append(all, other.ahead)
		}
	}
	return all
}

// noteHeldUp counts a handler as held up until its last such call has stopped waiting.
func (h *handling) noteHeldUp() (done func()) {
	if h.heldUp.Add(1) == 1 {
		h.loop.heldUp.Add(1)
	}
	return func() {
		if h.heldUp.Add(-1) == 0 {
			h.loop.heldUp.Add(-1)
		}
	}
}

// awaitVisibleToStranger is for a call without a handler's context. It stops waiting once every handler has
// returned or is held up itself, since the call may be a collector's, and a finish that waits for a full disk needs its takes.
func (p *pipeline) awaitVisibleToStranger(ctx context.Context, request *wire.Request, encoded []byte) error {
	for {
		brief, cancel := context.WithTimeout(ctx, strangerTimeout)
		err := p.awaitVisible(brief, request, encoded)
		cancel()
		switch {
		case err == nil || ctx.Err() != nil:
			return err
		case p.loop.running.Load() <= p.loop.heldUp.Load():
			return nil
		}
	}
}

func (p *pipeline) awaitVisible(ctx context.Context, request *wire.Request, encoded []byte) error {
	var scratch [8]tuple.Field
	var pattern []tuple.Field
	if encoded != nil {
		pattern = tuple.Fields(encoded, scratch[:])
	}
	onJobs := tuple.Overlap(pattern, p.loop.jobs.Fields)
	if onJobs && request.Op != wire.OpCount && request.Op != wire.OpWait {
		return p.drainQueues(ctx)
	}
	var stored []chan struct{}
	p.update(func(time.Duration) {
		stored = p.hurry(func(s *settlement) bool {
			return onJobs || encoded == nil || len(request.Reads) > 0 || s.couldMatch(pattern)
		})
	})
	return awaitAll(ctx, stored)
}

// hurry makes the chosen settlements due, and returns the channels that close when they are stored.
func (p *pipeline) hurry(chosen func(*settlement) bool) (stored []chan struct{}) {
	for _, s := range p.unsettled {
		if chosen(s) {
			stored = append(stored, s.whenStored())
			if slices.Contains(p.open, s) {
				p.planner.Hurry()
			}
		}
	}
	return stored
}

// whenStored returns a channel that closes once s is stored. The caller has the pipeline's lock.
func (s *settlement) whenStored() chan struct{} {
	if s.stored == nil {
		s.stored = make(chan struct{})
	}
	return s.stored
}

func awaitAll(ctx context.Context, all []chan struct{}) error {
	for _, closed := range all {
		select {
		case <-closed:
		case <-ctx.Done():
			return session.TimedOut(ctx.Err())
		}
	}
	return nil
}

// maxHeads is how many heads a summary tells apart. With more, it could match anything.
const maxHeads = 16

// effectsSummary says what a settlement writes. It is made only when a call asks.
type effectsSummary struct {
	heads []head
	// endings is how many of the settlement's it covers.
	endings int
}

// head is the length and first field of a tuple or pattern.
type head struct {
	encoded []byte
	length  int
	first   tuple.Field
}

func (s *settlement) couldMatch(pattern []tuple.Field) bool {
	summary := &s.summary
	for i := summary.endings; i < len(s.endings); i++ {
		e := &s.endings[i]                                                       // A copy would read its run, which settle changes without the lock.
		for rest := e.effects.Tuples; len(rest) > 0; rest, _ = msgp.Skip(rest) { // the library has encoded them
			if !wire.StartsWithSchedule(rest) {
				summary.note(rest)
			}
		}
		for _, u := range e.effects.Updates {
			summary.note(u.Pattern)
		}
	}
	summary.endings = len(s.endings)
	return len(summary.heads) > maxHeads ||
		slices.ContainsFunc(summary.heads, func(h head) bool { return h.length == len(pattern) && tuple.FieldsOverlap(&h.first, &pattern[0]) })
}

// note adds the head of the first tuple or pattern of batch.
func (e *effectsSummary) note(batch []byte) {
	if len(e.heads) > maxHeads || slices.ContainsFunc(e.heads, func(h head) bool { return bytes.HasPrefix(batch, h.encoded) }) {
		return
	}
	fields := tuple.Fields(batch, nil)
	encoded := fields[0].Append(msgp.AppendArrayHeader(nil, uint32(len(fields))))
	e.heads = append(e.heads, head{encoded, len(fields), fields[0]})
}
