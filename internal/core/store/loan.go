package store

import (
	"container/list"
	"reflect"
	"sync"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/threshold"
)

// Shards share only their engine. So some can be lent to one goroutine off the loop, if they get a stand-in
// for it meanwhile. That has the engine's settings and its own view of the disk. It counts from zero, and keeps
// for the loop whatever would start work or list an index. The loop uses its other shards as usual, and recalls
// the loan before anything that may reach a lent shard or replace the view: a tick, the end of work off the loop,
// or a call that names a group. See journal/speed/followers-off-the-loop.md.

// Loan is shards that the loop leaves alone until End. Meanwhile, one other goroutine may read and change
// them by the methods that need no Reader and take no callback for later.
type Loan struct {
	// unused is the stand-in as it began.
	standIn, unused *Engine
	shards          []*Shard
	recall          func()
	// forLoop is what the shards have left for the loop to do.
	forLoop []func()
}

// MayBeLent is false for a shard that is dead, or has an index, whose upkeep needs the loop.
func (s *Shard) MayBeLent() bool { return !s.dead && s.indexCount == 0 }

// IsDead reports that the shard has been replaced or destroyed.
func (s *Shard) IsDead() bool { return s.dead }

// Lend lends shards of one engine, which has no other loan. recall must stop the borrower and call End.
func Lend(shards []*Shard, recall func()) *Loan {
	e, l := shards[0].owner, &Loan{shards: shards, recall: recall}
	l.standIn = &Engine{
		env: e.env, disk: e.disk, tuning: e.tuning, residents: e.residents, spares: e.spares, view: e.takeView(),
		indexBuilds: e.indexBuilds, sifts: sifts{running: e.sifts.running},
		sequential:  sequentialBags{period: e.sequential.period, previous: max(e.sequential.current, e.sequential.previous)},
		fetches:     fetches{running: parallelFetches}, // So none starts.
		standsInFor: l,
	}
	for _, s := range shards {
		s.engine = l.standIn
	}
	e.loan, l.unused = l, new(*l.standIn)
	return l
}

// NeedsLoop tells the borrower that it should stop soon.
func (l *Loan) NeedsLoop() bool { return len(l.forLoop)+len(l.standIn.fetches.queue) > 0 }

// End is called on the loop, once the borrower has stopped.
func (l *Loan) End() {
	e, from := l.shards[0].owner, l.standIn
	e.loan = nil
	for _, s := range l.shards {
		s.engine = e
	}
	e.keepView(from.view)
	moveCount(&e.cachedBytes, &from.cachedBytes)
	moveCount(&e.unsavedBytes, &from.unsavedBytes)
	moveCount(&e.drainedBytes, &from.drainedBytes)
	moveCount(&e.dirtyBags, &from.dirtyBags)
	moveCount(&e.admitted, &from.admitted)
	moveCount(&e.coldReads, &from.coldReads)
	moveCount(&e.sequential.current, &from.sequential.current)
	fetches := from.fetches.queue
	from.fetches.queue = nil
	if threshold.Small && !reflect.DeepEqual(l.standIn, l.unused) {
		panic("store: a lent shard has changed a field of its engine that Loan.End leaves out")
	}
	if e.closed {
		return
	}
	for _, f := range fetches {
		e.fetch(f)
	}
	for _, do := range l.forLoop {
		do()
	}
}

func moveCount[T int | int64](to, from *T) { *to, *from = *to+*from, 0 }

// recall returns once no shard is lent.
func (e *Engine) recall() {
	if e.loan != nil {
		e.loan.recall()
	}
}

// recall returns once this shard is not lent.
func (s *Shard) recall() {
	if s.engine != s.owner {
		s.owner.recall()
	}
}

// onLoop runs do now, or for a lent shard when its loan ends.
func (s *Shard) onLoop(do func()) {
	if l := s.engine.standsInFor; l != nil {
		l.forLoop = append(l.forLoop, do)
	} else {
		do()
	}
}

// recallingEnv recalls an engine's loan before the loop hears that work has ended.
type recallingEnv struct {
	env.Env
	engine *Engine
}

func (r recallingEnv) Go(work, done func()) {
	r.Env.Go(work, func() {
		if r.engine.recall(); done != nil {
			done()
		}
	})
}

// residents are the bags in memory, in the order of eviction. The lock is for those of lent shards, which come and go off the loop.
type residents struct {
	mu sync.Mutex
	list.List
}

func (r *residents) add(b *bag) {
	r.mu.Lock()
	defer r.mu.Unlock()
	b.place = r.PushBack(b)
}

func (r *residents) remove(b *bag) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Remove(b.place)
}
