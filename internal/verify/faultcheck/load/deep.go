package load

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

const (
	deepOwners       = 4
	deepPayloadBytes = 1024
)

// shelf is one owner's part of a bag that outgrows a node's memory. Nobody else
// touches that part, so every answer is known in advance.
type shelf struct {
	run       *Run
	next      int64
	present   []int64
	lastTaken int64
}

// startDeep finds tuples by later fields, which makes the nodes build indexes while
// tuples come and go. It turns to a new set of fields every few seconds.
func startDeep(r *Run) (audit func()) {
	shelves := make([]*shelf, deepOwners)
	for i := range shelves {
		s := &shelf{run: r, next: int64(i), lastTaken: -1}
		shelves[i] = s
		r.running.Go(func() {
			for len(s.present) < max(1, r.DeepTuples/deepOwners) && r.loading.Err() == nil {
				s.add(100)
			}
			paced(r.loading, r.OpsPerSecond/50/deepOwners, s.step)
		})
	}
	return func() { auditShelves(r, shelves) }
}

// deepTuple has three fields that each identify it.
func deepTuple(id int64) shardline.Tuple {
	return shardline.Tuple{"deep", id, id * 0x9e3779b97f4a7c1, float64(id) / 4, payload(id, deepPayloadBytes)}
}

func anyDeep() shardline.Pattern {
	return shardline.Pattern{"deep", shardline.Int, shardline.Int, shardline.Float, shardline.Bytes}
}

func (s *shelf) pattern(id int64) shardline.Pattern {
	const fieldSets, secondsPerSet = 7, 8
	bound := 1 + int(s.run.Now().Seconds())/secondsPerSet%fieldSets
	p, t := anyDeep(), deepTuple(id)
	for field := range 3 {
		if bound&(1<<field) != 0 {
			p[1+field] = t[1+field]
		}
	}
	return p
}

func (s *shelf) add(count int) {
	var tuples []shardline.Tuple
	for range count {
		tuples, s.present = append(tuples, deepTuple(s.next)), append(s.present, s.next)
		s.next += deepOwners
	}
	c := pick(s.run.plain)
	c.insist("out deep", s.present[len(s.present)-count:], func(ctx context.Context) (any, error) { return nil, c.OutMany(ctx, tuples) })
}

func (s *shelf) step() {
	i := rand.IntN(len(s.present))
	id := s.present[i]
	s.find("rdp", (*shardline.Client).Rdp, id, true)
	s.find("rdp", (*shardline.Client).Rdp, s.lastTaken, false)
	if oneIn(8) {
		s.findByRange(id)
	}
	s.find("inp", (*shardline.Client).Inp, id, true)
	s.present[i] = s.present[len(s.present)-1]
	s.present, s.lastTaken = s.present[:len(s.present)-1], id
	s.add(1)
}

// findByRange asks for one value as a range, and for the best up to it. Field 2 is in no order, so
// its blocks' minima and maxima rule out little.
func (s *shelf) findByRange(id int64) {
	field := 1 + rand.IntN(3)
	kind := anyDeep()[field].(shardline.Wildcard)
	bounded := func(bounds shardline.Range) shardline.Pattern {
		p := anyDeep()
		p[field] = bounds
		return p
	}
	rdp := func(id int64) probe {
		value := deepTuple(id)[field]
		return func(c *shardline.Client, ctx context.Context, _ shardline.Pattern, _ ...shardline.Option) (shardline.Tuple, bool, error) {
			return c.Rdp(ctx, bounded(shardline.Where(kind).Ge(value).Le(value)))
		}
	}
	top := func(c *shardline.Client, ctx context.Context, _ shardline.Pattern, _ ...shardline.Option) (shardline.Tuple, bool, error) {
		var f found
		_, err := f.matched(c.Top(ctx, bounded(shardline.Where(kind).Le(deepTuple(id)[field])), shardline.Ranking{Field: field, Max: 3}))
		return f.Tuple, f.Tuple != nil, err
	}
	s.find(fmt.Sprint("rdp by a range on field ", field), rdp(id), id, true)
	s.find(fmt.Sprint("rdp by a range on field ", field), rdp(s.lastTaken), s.lastTaken, false)
	s.find(fmt.Sprint("top by field ", field), top, id, true)
}

type probe func(*shardline.Client, context.Context, shardline.Pattern, ...shardline.Option) (shardline.Tuple, bool, error)

func (s *shelf) find(op string, probe probe, id int64, present bool) {
	c, p := pick(s.run.plain), s.pattern(id)
	var t shardline.Tuple
	during := c.insist(op, p, func(ctx context.Context) (_ any, err error) {
		t, _, err = probe(c.Client, ctx, p)
		return t[:min(2, len(t))], err
	})
	s.run.Add("lookups by a later field", 1)
	switch {
	case present && t == nil:
		s.run.Violate(verdict.TrueNone, "deep: %s %v during %v missed tuple %d", op, p, during, id)
	case !present && t != nil:
		s.run.Violate(verdict.Once, "deep: %s %v during %v found a tuple that had been taken", op, p, during)
	case present && !isDeepTuple(t, id):
		s.run.Violate(verdict.Intact, "deep: %s %v during %v gave %.200s", op, p, during, fmt.Sprint(t))
	}
}

func isDeepTuple(t shardline.Tuple, id int64) bool {
	want := deepTuple(id)
	return t[1] == want[1] && t[2] == want[2] && t[3] == want[3] && bytes.Equal(t[4].([]byte), want[4].([]byte))
}

func auditShelves(r *Run, shelves []*shelf) {
	expected := map[int64]bool{}
	for _, s := range shelves {
		for _, id := range s.present {
			expected[id] = true
		}
	}
	c := r.plain[0]
	if counted := c.count(anyDeep()).Waiting; int(counted) != len(expected) {
		r.Violate(verdict.Linearizable, "deep: count is %d, not %d", counted, len(expected))
	}
	auditScan(r, maps.Clone(expected), func(visit func(shardline.Tuple)) {
		for cursor, more := []byte(nil), true; more; more = len(cursor) > 0 {
			var page []shardline.Tuple
			c.insist("scan", "deep", func(ctx context.Context) (any, error) {
				tuples, next, err := c.ScanPage(ctx, anyDeep(), cursor, 1000)
				if err == nil {
					page, cursor = tuples, next
				}
				return len(tuples), err
			})
			for _, t := range page {
				visit(t)
			}
		}
	})
	auditScan(r, expected, func(visit func(shardline.Tuple)) {
		_, _ = c.try(0, "split scan", "deep", c.inSteps("split scan", "deep", func(ctx context.Context, step func()) (any, error) {
			for t, err := range c.Scan(ctx, anyDeep()) {
				if err != nil {
					return nil, err // the tuples that it did not get to count as missed
				}
				visit(t)
				step()
			}
			return nil, nil
		}))
	})
}

// auditScan uses up expected.
func auditScan(r *Run, expected map[int64]bool, scan func(visit func(shardline.Tuple))) {
	scan(func(t shardline.Tuple) {
		if id := t[1].(int64); !expected[id] {
			r.Violate(verdict.Once, "deep: the scan found tuple %d twice, or after its take", id)
		} else if delete(expected, id); !isDeepTuple(t, id) {
			r.Violate(verdict.Intact, "deep: tuple %d has changed", id)
		}
	})
	if len(expected) > 0 {
		r.Violate(verdict.Durable, "deep: the scan missed %d tuples", len(expected))
	}
}
