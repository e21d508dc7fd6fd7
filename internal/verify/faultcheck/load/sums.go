package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"sync"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/claimid"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// mixedFamilies is how many names the rounds use in turn. Each has four bags, which may become wide for good.
const mixedFamilies = 20

// mixedRound has finishes add to sums or raise a best tuple of (name, key, value), as a script does that prints ints and floats.
type mixedRound struct {
	run  *Run
	name string
	kind wire.UpdateKind

	mu sync.Mutex
	// values has, for each key that must have its tuple, the least that this may hold. A keep-best has one key.
	values map[int]int
}

func startSums(r *Run) (audit func()) {
	rounds := 0
	r.repeat(r.OpsPerSecond/1000, func() {
		m := &mixedRound{run: r, name: fmt.Sprint("mixed-", rounds%mixedFamilies), kind: pick([]wire.UpdateKind{wire.Add, wire.KeepMax}), values: map[int]int{}}
		rounds++
		m.play()
	})
	return func() {}
}

// printed is a float one time in `odds`.
func printed(n, odds int) any {
	if oneIn(odds) {
		return float64(n)
	}
	return int64(n)
}

// play writes some of the tuples first, so that they may be on parts.
func (m *mixedRound) play() {
	r, keys := m.run, 1
	if m.kind == wire.Add {
		keys = 3
	}
	numbers := []any{shardline.Int, shardline.Int, shardline.Float}
	if r.Wide {
		r.setWidth(pick(r.plain), shardline.Pattern{m.name, pick(numbers), pick(numbers)}, shardline.Wide)
	}
	for key := range keys {
		if !oneIn(3) && m.finish(wire.Request{Tuples: m.encode(printed(key, 8), printed(0, 8))}) {
			m.values[key] = 0
		}
	}
	steps := []func(){m.checkScan}
	if r.Wide {
		steps = append(steps, func() {
			pause(r.loading, briefly())
			r.setWidth(pick(r.plain), shardline.Pattern{m.name, pick(numbers), pick(numbers)}, pick([]shardline.Width{shardline.Wide, shardline.Ordered}))
		})
	}
	for range 5 {
		steps = append(steps, func() { m.offer(rand.IntN(keys), 1+rand.IntN(1000)) })
	}
	atOnce(steps...)
	var left []shardline.Tuple
	for taken, _ := pick(r.plain).inp(m.pattern()); taken != nil; taken, _ = pick(r.plain).inp(m.pattern()) {
		left = append(left, taken)
	}
	if len(left) != len(m.values) || !maps.Equal(valuesOf(left), m.values) {
		r.Violate(verdict.OneResult, "the tuples of ints and floats should be %v, and are %v", m.values, left)
	}
	r.Add("rounds of ints and floats", 1)
}

func (m *mixedRound) pattern() shardline.Pattern {
	return shardline.Pattern{m.name, shardline.Any, shardline.Any}
}

func (m *mixedRound) encode(key, value any) []byte {
	encoded, _ := tuple.Append(nil, m.name, key, value) // These types always encode.
	return encoded
}

// finish ends a new job with these effects. The library has no update by value.
func (m *mixedRound) finish(effects wire.Request) (accepted bool) {
	c, job := pick(m.run.plain), shardline.Tuple{fmt.Sprint("mixing-", rand.IntN(4)), rand.Int64()}
	c.out(job)
	held, _ := c.claimStored(shardline.Pattern(job))
	for {
		_, err := c.once("finish", []any{job, effects.Tuples, effects.Updates}, func(ctx context.Context) (any, error) {
			handle, err := claimid.Parse(held.id)
			if err == nil {
				request := effects
				request.Op, request.Space, request.Claim = wire.OpFinish, handle.Space, &handle.Claim
				_, err = m.run.session.Do(ctx, &request)
			}
			return nil, err
		})
		if err == nil || errors.Is(err, shardline.ErrClaimLost) {
			return err == nil
		}
	}
}

func (m *mixedRound) offer(key, value int) {
	update := rule.ByValue(m.kind, 2, tuple.Fields(m.encode(printed(key, 5), printed(value, 2)), nil))
	if !m.finish(wire.Request{Updates: []wire.Update{update}}) {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.kind == wire.Add {
		value += m.values[key]
	}
	m.values[key] = max(m.values[key], value)
}

func (m *mixedRound) checkScan() {
	pause(m.run.loading, briefly())
	m.mu.Lock()
	least := maps.Clone(m.values)
	m.mu.Unlock()
	var found []shardline.Tuple
	c := pick(m.run.plain)
	during, err := c.try(0, "scan", m.pattern(), c.inSteps("scan", m.pattern(), func(ctx context.Context, step func()) (_ any, err error) {
		for cursor := []byte(nil); ; step() {
			var page []shardline.Tuple
			page, cursor, err = c.ScanPage(ctx, m.pattern(), cursor, 100)
			if found = append(found, page...); err != nil || len(cursor) == 0 {
				return found, err
			}
		}
	}))
	if err != nil {
		return
	}
	values, isBehind := valuesOf(found), false
	for key := range least {
		value, exists := values[key]
		isBehind = isBehind || !exists || value < least[key]
	}
	if isBehind || len(values) < len(found) {
		m.run.Violate(verdict.Linearizable, "a scan of ints and floats during %v gave %v, after %v", during, found, least)
	}
}

func valuesOf(tuples []shardline.Tuple) map[int]int {
	whole := func(number any) int { return int(reflect.ValueOf(number).Convert(reflect.TypeFor[int]()).Int()) }
	values := map[int]int{}
	for _, t := range tuples {
		values[whole(t[1])] = whole(t[2])
	}
	return values
}
