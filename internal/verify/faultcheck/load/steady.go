package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// steady is tuples, (first, key, name, number, updates, 0.5, 0.5, 0.5), that are never taken. Round after round they
// are moved to another priority and updated, and every scan, count and top beside that must see each just once.
type steady struct {
	layout
	run  *Run
	name string
}

const (
	steadyTuples, steadyKeys    = 200, 3
	steadyNumber, steadyUpdates = 3, 4
	// Only counts match the ballast, whose last field differs. It makes them last long enough to meet a commit.
	steadyBallast = 5000
)

func startSteady(r *Run) (audit func()) {
	for _, layout := range r.layouts("steady") {
		s := &steady{layout, r, "steady " + layout.kind}
		r.running.Go(func() {
			var tuples []shardline.Tuple
			for number := range int64(steadyTuples + steadyBallast) {
				last := 0.5
				if number >= steadyTuples {
					last = 1.5
				}
				tuples = append(tuples, shardline.Tuple{s.first(number % steadyKeys), number % steadyKeys, s.name, number, int64(0), 0.5, 0.5, last})
			}
			pick(s.clients).outScheduled(tuples, schedule{})
			paced(r.loading, r.OpsPerSecond/2500, func() { atOnce(s.move, s.update, s.scan, s.count, s.top) })
		})
	}
	return func() {}
}

func (s *steady) pattern(number any) shardline.Pattern {
	return shardline.Pattern{s.anyFirst, shardline.Int, s.name, number, shardline.Int, 0.5, 0.5, 0.5}
}

// all matches every tuple, with or without a range.
func (s *steady) all() shardline.Pattern {
	return s.pattern(pick([]any{shardline.Int, interval{kind: shardline.Int, high: steadyTuples}}))
}

func (s *steady) move() {
	pick(s.clients).move(s.all(), destination{priority: rand.IntN(priorities)}, steadyTuples)
}

func (s *steady) update() {
	for range 3 {
		number := rand.Int64N(steadyTuples)
		pattern := s.pattern(number)
		pattern[0], pattern[1] = s.first(number%steadyKeys), number%steadyKeys
		pick(s.clients).update(update{kind: add, pattern: pattern, field: steadyUpdates, delta: 1})
	}
}

func (s *steady) scan() {
	c, pattern := pick(s.clients), s.all()
	var numbers []int64
	var isLost bool
	during, err := c.try(0, "scan", pattern, c.inSteps("scan", pattern, func(ctx context.Context, step func()) (any, error) {
		for page, err := range smallPages(ctx, c, withRanges(pattern), steadyNumber) {
			if isLost = errors.Is(err, shardline.ErrScanLost); isLost {
				return err, nil
			} else if err != nil {
				return nil, err
			}
			numbers = append(numbers, page...)
			step()
		}
		return len(numbers), nil
	}))
	if isLost {
		s.run.Add("scans beside steering that had to start again", 1)
	} else if err == nil {
		s.expectEachOnce("scan", numbers, during)
	}
}

func (s *steady) count() {
	for range 3 {
		pattern, want := s.all(), int64(steadyTuples)
		if oneIn(2) {
			pattern[steadyNumber], pattern[len(pattern)-1], want = shardline.Int, shardline.Float, steadyTuples+steadyBallast
		}
		if counts := pick(s.clients).count(pattern); counts != (shardline.Counts{Waiting: want}) {
			s.run.Violate(verdict.Linearizable, "%s: a count beside steering gave %+v for %d tuples", s.name, counts, want)
		}
		s.run.Add("counts beside steering", 1)
	}
}

func (s *steady) top() {
	c, pattern := pick(s.clients), s.all()
	var numbers []int64
	during := c.insist("top", pattern, func(ctx context.Context) (any, error) {
		best, err := c.door.top(ctx, pattern, shardline.Ranking{Field: steadyNumber, Max: 2 * steadyTuples})
		for _, t := range best {
			numbers = append(numbers, t.Int(steadyNumber))
		}
		return len(best), err
	})
	s.expectEachOnce("top", numbers, during)
}

func (s *steady) expectEachOnce(op string, numbers []int64, during span) {
	distinct := len(slices.Compact(slices.Sorted(slices.Values(numbers))))
	if len(numbers) != steadyTuples || distinct != steadyTuples {
		s.run.Violate(verdict.Linearizable, "%s: a %s beside steering during %v gave %d tuples, %d of them distinct, for %d",
			s.name, op, during, len(numbers), distinct, steadyTuples)
	}
	s.run.Add(op+"s beside steering", 1)
}
