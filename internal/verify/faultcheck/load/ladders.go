package load

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// ladder is tuples of many priorities and scores, which last through fault after fault. One owner makes
// one request at a time, each through another client, so it knows the right answer to each.
type ladder struct {
	layout
	run   *Run
	name  string
	rungs map[int64]*rung
	// clock numbers tuples, and the moments at which they join a priority.
	clock int64
}

// rung is the tuple (first, key, name, id, score, payload).
type rung struct {
	id, key  int64
	score    float64
	priority int
	// joined is when it went to the back of its priority. Those that were moved together are equals.
	joined int64
	// failed says that it may be served ahead of its turn.
	failed bool
}

const (
	rungKey, rungID, rungScore = 1, 3, 4
	ladderKeys, ladderHeight   = 5, 600
	priorities                 = 10
)

func startLadders(r *Run) (audit func()) {
	var ladders []*ladder
	for _, layout := range r.layouts("ladder") {
		l := &ladder{layout: layout, run: r, name: "ladder " + layout.kind, rungs: map[int64]*rung{}}
		steps := []func(selection){l.take, l.take, l.read, l.read, l.claim, l.claim, l.count, l.top, l.top, l.move, l.grow, l.grow}
		rate := r.OpsPerSecond / 100
		if l.kind == "directed" {
			steps, rate = append(steps, l.update, l.scan), 3*rate
		}
		r.repeat(rate, func() {
			pick(steps)(l.anySelection())
			r.Add("steps on bags with priorities", 1)
		})
		ladders = append(ladders, l)
	}
	return func() {
		for _, l := range ladders {
			l.audit()
		}
	}
}

// isOrdered says that the order of matches is promised. An open take leaves others set aside for a moment.
func (l *ladder) isOrdered() bool { return l.kind == "directed" && !l.run.Wide }

// tuple has a payload that compresses, as results do.
func (l *ladder) tuple(r *rung) shardline.Tuple {
	return shardline.Tuple{l.first(r.key), r.key, l.name, r.id, r.score, bytes.Repeat(payload(r.id, 128), int(r.id%5))}
}

// selection is a pattern, and the rungs that match it.
type selection struct {
	pattern shardline.Pattern
	matches []*rung
}

// anyScore has few values, so that tuples often tie and lie on bounds.
func anyScore() float64 { return float64(rand.IntN(80)-40) / 4 }

// anySelection has a range on the score, on the number, on both or on neither.
func (l *ladder) anySelection() selection {
	var scores, ids *interval
	if oneIn(2) {
		low := anyScore()
		scores = &interval{shardline.Float, low, low + float64(1+rand.IntN(12))/4, oneIn(2), oneIn(2)}
	}
	if oneIn(3) {
		low := float64(l.clock) - float64(rand.IntN(4*ladderHeight))/2
		ids = &interval{shardline.Int, low, low + float64(2+rand.IntN(ladderHeight)), oneIn(2), oneIn(2)}
	}
	return l.selecting(scores, ids)
}

func (l *ladder) selecting(scores, ids *interval) selection {
	s := selection{pattern: shardline.Pattern{l.anyFirst, shardline.Int, shardline.String, shardline.Int, shardline.Float, shardline.Bytes}}
	if scores != nil {
		s.pattern[rungScore] = *scores
	}
	if ids != nil {
		s.pattern[rungID] = *ids
	}
	for _, r := range l.rungs {
		if (scores == nil || scores.holds(r.score)) && (ids == nil || ids.holds(float64(r.id))) {
			s.matches = append(s.matches, r)
		}
	}
	return s
}

func (l *ladder) tick() int64 {
	l.clock++
	return l.clock
}

// grow writes a few tuples or a large batch, by an out or a finish, or cancels some if there are enough.
func (l *ladder) grow(s selection) {
	c := pick(l.clients)
	if len(l.rungs) > ladderHeight {
		if removed := c.cancel(s.pattern, len(s.matches)); removed != len(s.matches) {
			l.run.Violate(verdict.Linearizable, "%s: a cancel of %v removed %d, not %d", l.name, s.pattern, removed, len(s.matches))
		}
		for _, r := range s.matches {
			delete(l.rungs, r.id)
		}
		return
	}
	e := effects{schedule: schedule{priority: rand.IntN(priorities)}}
	byFinish := oneIn(2)
	_, byLibrary := c.door.(libraryDoor)
	count, priority := pick([]int{1, 3, 10, 200}), e.priority
	for i := range count {
		r := &rung{id: l.tick(), key: rand.Int64N(ladderKeys), score: anyScore(), joined: l.clock}
		if oneIn(30) {
			r.score = math.NaN()
		}
		if byFinish && byLibrary && i > count/2 {
			if oneIn(20) {
				priority = rand.IntN(priorities)
			}
			e.scheduled = append(e.scheduled, shardline.Scheduled{Tuple: l.tuple(r), Priority: priority})
		} else {
			e.outs = append(e.outs, l.tuple(r))
		}
		r.priority, l.rungs[r.id] = priority, r
	}
	if byFinish {
		c.finishWith(l.name, e)
	} else {
		c.outScheduled(e.outs, e.schedule)
	}
}

// identify returns the match that an answer is, or nil.
func (l *ladder) identify(op string, s selection, t shardline.Tuple) *rung {
	r := l.rungs[t[rungID].(int64)]
	switch {
	case r == nil:
		l.run.Violate(verdict.Once, "%s: %s %v gave %v, which had gone", l.name, op, s.pattern, t[:rungScore+1])
	case fmt.Sprint(t) != fmt.Sprint(l.tuple(r)):
		l.run.Violate(verdict.Intact, "%s: %s %v gave %.200s for %+v", l.name, op, s.pattern, fmt.Sprint(t), *r)
	case !slices.Contains(s.matches, r):
		l.run.Violate(verdict.Linearizable, "%s: %s %v gave %+v, which does not match or came twice", l.name, op, s.pattern, *r)
	default:
		return r
	}
	return nil
}

func (r *rung) goesBefore(other *rung) bool {
	return r.priority > other.priority || r.priority == other.priority && r.joined < other.joined && !r.failed && !other.failed
}

// served checks that an answer is the first matches in their order, and returns those.
func (l *ladder) served(op string, s selection, tuples ...shardline.Tuple) (served []*rung) {
	if len(tuples) == 0 && len(s.matches) > 0 {
		l.run.Violate(verdict.TrueNone, "%s: %s %v found none, but %+v matches", l.name, op, s.pattern, *s.matches[0])
	}
	for _, t := range tuples {
		r := l.identify(op, s, t)
		if r == nil {
			continue
		}
		if i := slices.IndexFunc(s.matches, func(other *rung) bool { return other.goesBefore(r) }); i >= 0 && l.isOrdered() {
			l.run.Violate(verdict.InOrder, "%s: %s %v gave %+v ahead of %+v", l.name, op, s.pattern, *r, *s.matches[i])
		}
		s.matches = slices.DeleteFunc(s.matches, func(other *rung) bool { return other == r })
		served = append(served, r)
	}
	return served
}

// request is a take or read, which blocks only if it has a match.
func (s selection) request(c *client, op string, most int, tuples *[]shardline.Tuple) (string, request) {
	if len(s.matches) == 0 || oneIn(2) {
		op += "p"
	}
	return op, func(ctx context.Context) (_ any, err error) {
		*tuples, err = c.door.match(ctx, op, s.pattern, most, "")
		return rungIDs(*tuples), err
	}
}

func rungIDs(tuples []shardline.Tuple) (ids []any) {
	for _, t := range tuples {
		ids = append(ids, t[rungID])
	}
	return ids
}

func (l *ladder) take(s selection) {
	var tuples []shardline.Tuple
	c := pick(l.clients)
	op, do := s.request(c, "in", pick([]int{0, 3, 40}), &tuples)
	c.insist(op, s.pattern, do)
	taken := l.served(op, s, tuples...)
	for _, r := range taken {
		delete(l.rungs, r.id)
		if r.priority != taken[0].priority {
			l.run.Violate(verdict.InOrder, "%s: one batch of %v had %+v and %+v", l.name, s.pattern, *taken[0], *r)
		}
	}
}

func (l *ladder) read(s selection) {
	var tuples []shardline.Tuple
	c := l.run.anyGateway(l.clients)
	op, do := s.request(c, "rd", 0, &tuples)
	if _, answered := c.read(op, s.pattern, do); answered {
		l.served(op, s, tuples...)
	}
}

func (l *ladder) claim(s selection) {
	if len(s.matches) == 0 {
		return
	}
	c, op := pick(l.clients), pick([]string{"finish", "release", "fail"})
	held, _ := c.claimStored(s.pattern)
	c.end(op, held, effects{})
	for _, r := range l.served("claim", s, held.tuple) {
		if held.priority != r.priority {
			l.run.Violate(verdict.InOrder, "%s: %+v was claimed with priority %d", l.name, *r, held.priority)
		}
		r.joined, r.failed = l.tick(), op == "fail"
		if op == "finish" {
			delete(l.rungs, r.id)
		}
	}
}

func (l *ladder) update(s selection) {
	if len(s.matches) == 0 {
		return
	}
	now, _, _ := pick(l.clients).update(update{kind: add, pattern: s.pattern, field: rungKey, delta: 1})
	now[rungKey] = now.Int(rungKey) - 1
	for _, r := range l.served("update", s, now) {
		r.key, r.joined = r.key+1, l.tick()
	}
}

func (l *ladder) count(s selection) {
	if counts := pick(l.clients).count(s.pattern); counts != (shardline.Counts{Waiting: int64(len(s.matches))}) {
		l.run.Violate(verdict.Linearizable, "%s: %v has %d matches, but the count is %+v", l.name, s.pattern, len(s.matches), counts)
	}
}

func (l *ladder) scan(s selection) {
	var page []shardline.Tuple
	c := pick(l.clients)
	c.insist("scan", s.pattern, func(ctx context.Context) (_ any, err error) {
		page, _, err = c.ScanPage(ctx, withRanges(s.pattern), nil, 100)
		return rungIDs(page), err
	})
	if len(page) > 0 { // a page may be empty although there is more
		l.served("scan", s, page...)
	}
}

func (l *ladder) top(s selection) {
	ranking := shardline.Ranking{Field: rungScore, Max: pick([]int{1, 10, 100}), Lowest: oneIn(2)}
	var best []shardline.Tuple
	c := l.run.anyGateway(l.clients)
	_, answered := c.read(fmt.Sprintf("top %+v", ranking), s.pattern, func(ctx context.Context) (_ any, err error) {
		best, err = c.door.top(ctx, s.pattern, ranking)
		return rungIDs(best), err
	})
	if !answered {
		return
	}
	want := slices.DeleteFunc(slices.Clone(s.matches), func(r *rung) bool { return math.IsNaN(r.score) })
	slices.SortFunc(want, func(a, b *rung) int { return cmp.Compare(b.score, a.score) })
	if ranking.Lowest {
		slices.Reverse(want)
	}
	want = want[:min(len(want), ranking.Max)]
	if !slices.EqualFunc(best, want, func(t shardline.Tuple, r *rung) bool { return t.Float(rungScore) == r.score }) {
		l.run.Violate(verdict.Linearizable, "%s: top %+v of %v gave %v, which are not the best %d", l.name, ranking, s.pattern, rungIDs(best), len(want))
	}
	for _, t := range best {
		r := l.identify("top", s, t)
		s.matches = slices.DeleteFunc(s.matches, func(other *rung) bool { return other == r })
		isOlderEqual := func(other *rung) bool {
			return other.score == r.score && other.priority == r.priority && other.goesBefore(r)
		}
		if r != nil && l.isOrdered() && slices.ContainsFunc(s.matches, isOlderEqual) {
			l.run.Violate(verdict.InOrder, "%s: top %+v of %v gave %+v ahead of an older equal", l.name, ranking, s.pattern, *r)
		}
	}
}

func (l *ladder) move(s selection) {
	if len(s.matches) > ladderHeight/6 { // which would leave few priorities
		return
	}
	to := destination{priority: rand.IntN(priorities)}
	s.matches = slices.DeleteFunc(s.matches, func(r *rung) bool { return r.priority == to.priority })
	if moved := pick(l.clients).move(s.pattern, to, len(s.matches)); moved != len(s.matches) {
		l.run.Violate(verdict.Linearizable, "%s: a move of %v to priority %d changed %d, not %d", l.name, s.pattern, to.priority, moved, len(s.matches))
	}
	now := l.tick()
	for _, r := range s.matches {
		r.priority, r.joined = to.priority, now
	}
}

func (l *ladder) audit() {
	var tuples []shardline.Tuple
	all := l.selecting(nil, nil)
	l.clients[0].drain(all.pattern, func(t shardline.Tuple, _ span) { tuples = append(tuples, t) })
	if left := l.served("the last takes of", all, tuples...); len(left) < len(l.rungs) {
		l.run.Violate(verdict.Durable, "%s: %d tuples are left, not %d", l.name, len(left), len(l.rungs))
	}
}
