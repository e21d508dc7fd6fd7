package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// someRange returns a range around the newest items' numbers. Only a narrow one may have an upper bound.
func (s *simulation) someRange(narrow bool) tuple.Range {
	s.counts["ranges"]++
	low := len(s.bag.items) + 2 - s.Rand.IntN(10)
	if numbers := tuple.Where(tuple.Int); narrow && s.Chance(0.6) {
		return world.Pick(s.World, numbers.Lt(low), numbers.Ge(low).Le(low+s.Rand.IntN(4)), numbers.Gt(low).Lt(float64(low)+2.5))
	}
	return tuple.Where(tuple.Int).Gt(low)
}

// ranking is the answer to a top. It is judged at the end, when it is known who took what.
type ranking struct {
	request      wire.Request
	numbers      []int64
	began, ended time.Duration
}

func (s *simulation) top(t *world.Task, c *client) {
	request := wire.Request{Op: wire.OpTop, Space: s.space, Pattern: s.somePattern(true), Field: 1, Lowest: s.Chance(0.5)}
	request.Max = world.Pick[uint32](s.World, 1, 2, 5)
	r := ranking{request: request, began: s.Now()}
	reply := c.start(request, s.someTimeout()).wait(t)
	if reply.Code == string(errcode.Timeout) {
		return
	}
	for _, values := range decodeAll(reply.Tuples) {
		number, _ := values[1].(int64)
		inOrder := len(r.numbers) == 0 || r.isBetter(r.numbers[len(r.numbers)-1], number)
		if !inOrder || int(number) >= len(s.bag.items) || !bytes.Equal(encode(values...), s.bag.items[number].encoded) ||
			!tuple.MustParsePattern(request.Pattern).Matches(encode(values...)) || s.bag.items[number].takeEnded < r.began {
			s.unexpected("a top", reply)
		}
		r.numbers = append(r.numbers, number)
	}
	r.ended = s.Now()
	if reply.Code != "" || len(r.numbers) > int(request.Max) {
		s.unexpected("a top", reply)
	}
	s.counts["tuples ranked"] += len(r.numbers)
	s.bag.rankings = append(s.bag.rankings, r)
}

func (r *ranking) isBetter(a, b int64) bool { return a != b && a < b == r.request.Lowest }

// auditRankings fails if a top left out a match that was there throughout, for a worse one or for none.
func (s *simulation) auditRankings() {
	for _, r := range s.bag.rankings {
		pattern := tuple.MustParsePattern(r.request.Pattern)
		for i, it := range s.bag.items {
			number := int64(i)
			wanted := len(r.numbers) < int(r.request.Max) || r.isBetter(number, r.numbers[len(r.numbers)-1])
			if wanted && it.stored < r.began && it.takeBegan > r.ended && pattern.Matches(it.encoded) && !slices.Contains(r.numbers, number) {
				s.Failf("a top from %v to %v gave %v, and left out %d", r.began, r.ended, r.numbers, number)
			}
		}
	}
}
