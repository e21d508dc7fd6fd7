package walks

import (
	"bytes"
	"container/list"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/shard/machine/moves"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A bag never uses a number twice, and all replicas agree on the numbers. So a client's watch needs only the numbers
// that it has seen, and any leader can go on from those. A Follow brings them, and sleeps until a bag of its pattern
// gets a tuple. Each page is of one instant, up to which its position has followed the moves. models/watch.pml checks this.

var (
	// mostRuns bounds what a cursor needs in order to point into a page.
	mostRuns = threshold.Of(1024, 3)
	// progressEvery is how often a position that has only passed other tuples is sent back, so that no later leader searches those again.
	progressEvery = threshold.Of(5*time.Second, 200*time.Millisecond)

	errMovesForgotten = errcode.New(errcode.ScanLost,
		"over %d batches of tuples have changed priority since this cursor, so it could repeat some; watch again without it", limits.WatchedMoves)
	errManyBags = errcode.New(errcode.TooLarge,
		"a watch can follow %d bags on a shard, and each first field makes a bag; begin the pattern with a value", limits.WatchedBags)
)

type followings struct {
	all        list.List
	progressAt time.Duration
	// tenure is the ID of this leader's BeginTenure, or 0. The early calls wait until that is applied.
	tenure uint64
	early  []*kernel.Call
}

// following is a Follow that has not been answered.
type following struct {
	*pager
	leader   *Leader
	call     *kernel.Call
	asked    *command.Follow
	place    *list.Element
	position command.Position
	// own is the call's pattern, and ownBag its only bag, if it has one. The pager's pattern is open in the fields of numbers.
	own     *tuple.Pattern
	ownBag  store.BagKey
	numbers uint64

	page     command.Outcome
	runs     command.Runs
	runCount int

	// isBehind is set if a bag has got tuples since the pager last started, and isOverdue once any progress is worth an answer.
	isAsleep, isBehind, isOverdue bool
}

// BeginTenure logs a random ID for this term. Watches' cursors name it, so that another history cannot pass for this one.
func (l *Leader) BeginTenure() {
	l.followings.tenure = l.Env.Random() | 1
	l.ProposeOwn(&command.BeginTenure{ID: l.followings.tenure})
}

func (l *Leader) tenureBegun(*kernel.Call, command.Outcome) {
	for _, c := range l.followings.early {
		l.ServeConfirmed(c)
	}
	l.followings.early = nil
}

func (l *Leader) follow(c *kernel.Call) {
	if l.followings.tenure == 0 {
		l.BeginTenure()
	}
	switch asked, numbers := followOf(c); {
	case l.Machine.Tenures.Instant().Tenure != l.followings.tenure:
		c.Ticket.Await(c)
		l.followings.early = append(l.followings.early, c)
	case asked.Max == 0 && asked.At.Tenure != 0 && !l.Machine.Tenures.HasPassed(asked.At):
		c.Answer(command.Refuse(command.ErrOtherHistory))
	case asked.Max == 0:
		l.answerFollow(c, command.Outcome{}, nil, nil)
	case asked.At.Tenure != l.followings.tenure:
		c.Answer(command.Outcome{Status: command.Missed})
	default:
		f := &following{pager: l.newPager(c, nil), leader: l, call: c, asked: asked, numbers: numbers}
		if f.own, f.ownBag = f.Pattern, f.Bag; numbers != 0 {
			f.start(search.NewQuery(l.Machine, c.Space, c.Area, f.own.Opened(numbers)))
		}
		if !f.readsPosition() {
			c.Answer(command.Refuse(command.ErrWatchCursor))
			return
		}
		c.Ticket.Await(f)
		f.place = l.followings.all.PushBack(f)
		l.observers.add(f, f.Query)
		l.needs.CountWaiters(f.bytes())
		l.QueueSearch(f.step)
	}
}

func followOf(c *kernel.Call) (_ *command.Follow, numbers uint64) {
	if joined, isJoined := c.Command.(*command.FollowNumbers); isJoined {
		return &joined.Follow, joined.Numbers
	}
	return c.Command.(*command.Follow), 0
}

func (l *Leader) answerFollow(c *kernel.Call, page command.Outcome, position, runs []byte) {
	page.Status = command.Done
	followed := &command.Followed{At: l.Machine.Tenures.Instant(), Position: position, Runs: runs}
	c.Reply(&command.Answer{Outcome: page, Shown: &command.Shown{Followed: followed}})
}

// followingBytes is about the memory of a following, apart from its command.
const followingBytes = 1536

func (f *following) bytes() int { return followingBytes + 2*len(f.call.Encoded) }

// readsPosition reports whether the call's position may be one that this shard has given.
func (f *following) readsPosition() (ok bool) {
	f.position, ok = command.ReadPosition(f.asked.Position)
	return ok && len(f.position.Bags) <= limits.WatchedBags && f.position.Moves <= f.Machine.Moves.Count(f.Space) &&
		!slices.ContainsFunc(f.position.Bags, func(seen command.Seen) bool {
			return len(seen.Key) == 0 || seen.Key[0] > limits.Priority || (f.ownBag == "" || len(seen.Key) > 1) && !tuple.Signature(seen.Key[1:]).IsValid()
		})
}

func (f *following) keyOf(priority uint8, signature tuple.Signature) string {
	if f.ownBag != "" && bytes.Equal(signature, f.ownBag.Signature()) {
		signature = nil
	}
	return string(append([]byte{priority}, signature...))
}

func (f *following) bagOf(key string) store.BagKey {
	if len(key) == 1 {
		return f.ownBag.At(key[0])
	}
	return store.NewBagKey(f.Space, wire.Waiting.At(key[0]), tuple.Signature(key[1:]))
}

// step does a bounded part of the search, and then answers, sleeps or has another step follow.
func (f *following) step() {
	l := f.leader
	if len(f.position.Bags) == 0 {
		f.position.Moves = f.Machine.Moves.Count(f.Space)
	}
	switch {
	case f.call.Withdrawn:
		f.end().Answer(command.Outcome{Status: command.Cancelled})
		return
	case f.Machine.Dropped(f.Space):
		f.end().Answer(command.SpaceDropped())
		return
	case f.Machine.Moves.Count(f.Space)-f.position.Moves > limits.WatchedMoves:
		f.end().Answer(command.Refuse(errMovesForgotten))
		return
	}
	f.budget = kernel.PageBudget
	defer func() { l.Spend(kernel.PageBudget - f.budget + len(f.page.Tuples)/kernel.BytesPerCost) }()
	if !f.followsMoves() {
		l.QueueSearch(f.step)
		return
	}
	f.fill()
	f.position.Bags = slices.DeleteFunc(f.position.Bags, func(seen command.Seen) bool {
		return len(seen.Spans) == 0 || f.shard.Bag(f.bagOf(seen.Key)).Live == 0
	})
	switch {
	case len(f.position.Bags) > limits.WatchedBags:
		f.end().Answer(command.Refuse(errManyBags))
	case f.page.Count > 0 || f.isOverdue && f.hasProgressed():
		l.answerFollow(f.end(), f.page, f.encodedPosition(), wire.Append(nil, &f.runs))
	case f.reader.Waiting():
		f.reader.Then(func() { l.Resume(f.step) })
	case f.ended && !f.isBehind:
		f.isAsleep, f.isOverdue = true, false
	default:
		l.QueueSearch(f.step)
	}
}

// encodedPosition gives all readers that have seen nothing the same bytes.
func (f *following) encodedPosition() []byte {
	position := f.position
	if len(position.Bags) == 0 {
		position.Moves = 0
	}
	return wire.Append(nil, &position)
}

func (f *following) hasProgressed() bool {
	return string(f.encodedPosition()) != string(f.asked.Position)
}

func (f *following) end() *kernel.Call {
	l := f.leader
	l.followings.all.Remove(f.place)
	l.observers.remove(f, f.Query)
	l.needs.CountWaiters(-f.bytes())
	return f.call
}

// followsMoves marks the new numbers of moved tuples that had been seen, and reports whether it has got to the last move.
func (f *following) followsMoves() bool {
	for p := &f.position; p.Moves < f.Machine.Moves.Count(f.Space); p.Moves++ {
		if f.budget <= 0 {
			return false
		}
		f.budget -= kernel.LookUpCost
		for _, moved := range f.Machine.Moves.Relocations(f.Space, p.Moves) {
			f.followMove(&moved)
			f.budget -= len(moved.Steps)
		}
	}
	return true
}

func (f *following) followMove(moved *moves.Relocation) {
	from := f.keyOf(moved.From, moved.Signature)
	if !f.Pattern.Admits(moved.Signature) || !f.position.Has(from) {
		return
	}
	before := *f.position.Bag(from)
	after := f.position.Bag(f.keyOf(moved.To, moved.Signature))
	for old, first := range moved.Spans {
		for _, seen := range before.Within(old) {
			after.Add(command.Span{First: first + seen.First - old.First, End: first + seen.End - old.First})
		}
	}
}

func (f *following) hasRoom() bool {
	return f.page.Count < uint64(f.asked.Max) && len(f.page.Tuples) < int(f.asked.Bytes) && f.runCount < mostRuns
}

func (f *following) fill() {
	if f.ended {
		f.start(f.Query)
		f.isBehind = false
	}
	for f.hasRoom() && f.more() {
		pattern := f.own
		if f.numbers != 0 && !pattern.Admits(f.at.Bag.Signature()) {
			if pattern = f.own.WithNumbersOf(f.at.Bag.Signature(), f.numbers); pattern == nil {
				f.passed = true
				continue
			}
		}
		seen := f.position.Bag(f.keyOf(f.at.Bag.Priority(), f.at.Bag.Signature()))
		if unseen := seen.FirstUnseen(); pattern.Selective() || !f.copiesRun(seen, unseen) {
			f.copyMatches(pattern, seen, unseen)
		}
	}
}

// copiesRun is copyMatches for tuples that have no gap in their numbers. It reports false if the next ones have.
func (f *following) copiesRun(seen *command.Seen, unseen command.Span) bool {
	most := min(uint64(f.asked.Max)-f.page.Count, unseen.End-unseen.First)
	first, end, count, _ := f.reader.Span(f.shard, f.at.Bag, unseen.First, int(most), int(f.asked.Bytes)-len(f.page.Tuples))
	switch {
	case count == 0:
		f.passed = !f.reader.Waiting()
	case uint64(count) != end-first || end > unseen.End:
		return f.reader.Waiting()
	default:
		f.page.Tuples, _ = f.shard.Read(f.at.Bag, first, end, f.page.Tuples)
		f.noteCopied(seen, command.Span{First: first, End: end})
		seen.Add(command.Span{First: unseen.First, End: end})
	}
	return true
}

// copyMatches moves past some of the current bag's first unseen numbers, and adds their matches to the page.
func (f *following) copyMatches(pattern *tuple.Pattern, seen *command.Seen, unseen command.Span) {
	copied := unseen.First
	next, done := f.reader.Find(f.shard, f.at.Bag, pattern, unseen.First, &f.budget, func(seq uint64, match []byte) bool {
		if seq >= unseen.End {
			return false
		}
		f.page.Tuples, copied = append(f.page.Tuples, match...), seq+1
		f.noteCopied(seen, command.Span{First: seq, End: copied})
		return f.hasRoom()
	})
	seen.Add(command.Span{First: unseen.First, End: min(max(next, copied), unseen.End)})
	f.passed = done
}

func (f *following) noteCopied(seen *command.Seen, span command.Span) {
	if f.page.Count += span.End - span.First; f.runs.Append(seen.Key, span) {
		f.runCount++
	}
}

// wake passes over the moves since f fell asleep. None had a match, since that would have woken it before it was counted.
func (f *following) wake() {
	if f.isAsleep {
		f.isAsleep, f.position.Moves = false, f.Machine.Moves.Count(f.Space)
		f.leader.QueueSearch(f.step)
	}
}

func (f *following) inserted(bag store.BagKey, _ uint64, _ int) {
	if bag.Area() == wire.Waiting {
		f.isBehind = true
		f.wake()
	}
}

func (f *following) removing(store.BagKey, command.Span, bool) {}

// Withdraw has the next step end the call.
func (f *following) Withdraw() {
	f.call.Withdrawn = true
	f.wake()
}

func (s *followings) each(visit func(*following)) {
	for place := s.all.Front(); place != nil; place = place.Next() {
		visit(place.Value.(*following))
	}
}

func (l *Leader) tickFollowings() {
	if l.Now() < l.followings.progressAt {
		return
	}
	l.followings.progressAt = l.Now() + progressEvery
	l.followings.each(func(f *following) {
		if f.isOverdue = f.hasProgressed() || f.position.Moves != l.Machine.Moves.Count(f.Space); f.isOverdue {
			f.wake()
		}
	})
}

// WakeFollowings has every sleeping Follow take a step, as it must when its space is dropped.
func (l *Leader) WakeFollowings() { l.followings.each((*following).wake) }
