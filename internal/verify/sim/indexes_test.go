package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// scoreTable is the only client of the bags of ("score", id, group, score), so it knows every answer. A score is an int or a float.
type scoreTable struct {
	*wideScript
	rows map[int64][]any
	next int64
}

const scoreGroups, idField, scoreField = 40, 1, 3

// TestIndexesAgreeWithAScan searches bags that keep changing, while nodes restart and leaders move.
func TestIndexesAgreeWithAScan(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			_, err := perform(1+seed, nil, func(s *simulation, task *world.Task) {
				s.shape = shape{nodes: 3, replicas: 3, shards: 12, memoryBytes: 16 << 20, logBytes: 64 << 10, rebuildAfter: time.Hour}
				s.startServers()
				s.mend(task)
				s.space = 1
				table := &scoreTable{wideScript: &wideScript{s, task, s.newClient()}, rows: map[int64][]any{}}
				if seed%2 == 1 {
					table.ask(wire.Request{Op: wire.OpSetBag, Pattern: encode("score", tuple.Int, tuple.Int, tuple.Float), Body: []byte(`{"width":"wide"}`)})
				}
				table.play()
			})
			require.NoError(t, err)
		})
	}
}

func (b *scoreTable) play() {
	for range 24 {
		b.store(500)
	}
	restarts := slices.DeleteFunc(slices.Clone(passingFaults), func(m mishap) bool {
		return !slices.Contains([]string{"kill", "power loss", "crash in a write", "power loss on all", "rolling restart", "isolation"}, m.name)
	})
	for range 4 {
		isCalm := false
		b.Spawn(func(t *world.Task) {
			b.strike(t, time.Second, restarts)
			b.mend(t)
			isCalm = true
		})
		for calmSteps := 0; calmSteps < 60; b.task.Sleep(0, 20*time.Millisecond) {
			b.change()
			b.search()
			if isCalm {
				calmSteps++
			}
		}
	}
}

func (b *scoreTable) ask(request wire.Request) *wire.Reply {
	request.Space = b.space
	return b.operator.mustInsist(b.task, request)
}

func (b *scoreTable) someScore() any {
	switch n := b.Rand.IntN(20); {
	case n == 0:
		return world.Pick(b.World, math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1), 0)
	case n < 5:
		return int64(b.Rand.IntN(2000) - 1000)
	}
	return float64(b.Rand.IntN(8000)-4000) / 4
}

func (b *scoreTable) store(count int) {
	var batch []byte
	for range count {
		row := []any{"score", b.next, int64(b.Rand.IntN(scoreGroups)), b.someScore()}
		b.rows[b.next], b.next, batch = row, b.next+1, append(batch, encode(row...)...)
	}
	b.ask(wire.Request{Op: wire.OpOut, Tuples: batch})
}

// somePattern gives an ID, a group, ranges, or several of those.
func (b *scoreTable) somePattern() []byte {
	kind, id, low := world.Pick(b.World, tuple.Int, tuple.Float, tuple.Float), b.Rand.Int64N(b.next+10), b.Rand.IntN(2000)-1000
	ids, scores := tuple.Where(tuple.Int), tuple.Where(kind)
	return encode("score",
		world.Pick[any](b.World, tuple.Int, tuple.Int, tuple.Int, id, id, ids.Ge(id), ids.Gt(id).Le(id+30)),
		world.Pick[any](b.World, tuple.Int, tuple.Int, b.Rand.IntN(scoreGroups)),
		world.Pick[any](b.World, kind, kind, scores.Le(low), scores.Ge(low).Lt(float64(low)+3.5), scores.Gt(995)))
}

// scan is the plain search that the indexes must agree with.
func (b *scoreTable) scan(pattern []byte) (matches [][]any) {
	p := tuple.MustParsePattern(pattern)
	for _, id := range slices.Sorted(maps.Keys(b.rows)) {
		if row := b.rows[id]; p.Matches(encode(row...)) {
			matches = append(matches, row)
		}
	}
	return matches
}

func (b *scoreTable) agree(isRight bool, request wire.Request, reply *wire.Reply) {
	b.require(isRight, "an index has given a wrong answer", func() string {
		return fmt.Sprint(describe(&request), " gave ", reply.Count, decodeAll(reply.Tuples), " with ", len(b.scan(request.Pattern)), " matches")
	})
}

// found checks that a reply has rows of the table that match, and that it has some unless there is none.
func (b *scoreTable) found(request wire.Request, reply *wire.Reply) [][]any {
	rows, p := decodeAll(reply.Tuples), tuple.MustParsePattern(request.Pattern)
	b.agree(len(rows) > 0 || len(b.scan(request.Pattern)) == 0, request, reply)
	for _, row := range rows {
		b.agree(fmt.Sprint(row) == fmt.Sprint(b.rows[row[idField].(int64)]) && p.Matches(encode(row...)), request, reply)
	}
	return rows
}

func (b *scoreTable) change() {
	request := wire.Request{Op: wire.OpInp, Space: b.space, Pattern: b.somePattern(), Max: world.Pick[uint32](b.World, 1, 5, 100)}
	switch b.Rand.IntN(5) {
	case 0:
		b.store(world.Pick(b.World, 1, 10, 200))
	case 1:
		for _, row := range b.found(request, b.ask(request)) {
			delete(b.rows, row[idField].(int64))
		}
	case 2:
		take := b.operator.start(request, forever)
		taken := b.found(request, take.wait(b.task))
		if len(taken) > 0 {
			undone := b.operator.undo(take, 0).wait(b.task)
			b.agree(int(undone.Count) == len(taken), request, undone)
		}
	case 3:
		request.Op, request.Max, request.Lease = wire.OpClaim, 1, &wire.Lease{Tries: 1000}
		if len(b.scan(request.Pattern)) > 0 {
			claimed := b.ask(request)
			b.found(request, claimed)
			b.operator.insist(b.task, wire.Request{Op: wire.OpRelease, Space: b.space, Claim: &claimed.Claims[0]})
		}
	default:
		if row := b.rows[b.Rand.Int64N(b.next)]; row != nil {
			if _, isInt := row[scoreField].(int64); isInt {
				add := wire.Update{Kind: wire.Add, Pattern: encode("score", row[idField], tuple.Int, tuple.Int), Field: scoreField, Operand: encode(700)}
				b.ask(wire.Request{Op: wire.OpUpdate, Updates: []wire.Update{add}})
				row[scoreField] = row[scoreField].(int64) + 700
			}
		}
	}
}

func (b *scoreTable) search() {
	request := wire.Request{Op: world.Pick(b.World, wire.OpRdp, wire.OpCount, wire.OpTop), Pattern: b.somePattern()}
	switch request.Op {
	case wire.OpRdp:
		b.found(request, b.ask(request))
	case wire.OpCount:
		reply := b.ask(request)
		b.agree(int(reply.Count) == len(b.scan(request.Pattern)), request, reply)
	default:
		b.checkTop(request)
	}
}

func (b *scoreTable) checkTop(request wire.Request) {
	request.Field, request.Max, request.Lowest = world.Pick[uint32](b.World, idField, scoreField, scoreField), world.Pick[uint32](b.World, 1, 7, 300), b.Chance(0.5)
	matches, fields := b.scan(request.Pattern), tuple.Fields(request.Pattern, nil)
	if score := &fields[scoreField]; !score.IsRange() && b.Chance(0.5) {
		request.Numbers, score.Kind = 1<<scoreField, tuple.Any
		matches = b.scan(tuple.AppendFields(nil, fields))
	}
	ranks := func(rows [][]any) (values []float64) {
		for _, row := range rows {
			value, isFloat := row[request.Field].(float64)
			if !isFloat {
				value = float64(row[request.Field].(int64))
			}
			if request.Lowest {
				value = -value
			}
			values = append(values, value)
		}
		return values
	}
	want := slices.DeleteFunc(ranks(matches), math.IsNaN)
	slices.SortFunc(want, func(a, b float64) int { return cmp.Compare(b, a) })
	reply := b.ask(request)
	rows, seen := decodeAll(reply.Tuples), map[int64]bool{}
	b.agree(slices.Equal(want[:min(len(want), int(request.Max))], ranks(rows)), request, reply)
	for _, row := range rows {
		id := row[idField].(int64)
		b.agree(!seen[id] && fmt.Sprint(row) == fmt.Sprint(b.rows[id]), request, reply)
		seen[id] = true
	}
}

func TestALookUpInAWideBagAsksFewShards(t *testing.T) {
	const shards, lookUps = 64, 200
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 3, replicas: 3, shards: shards, logBytes: 1 << 20, rebuildAfter: time.Hour}
		s.startServers()
		s.mend(task)
		s.space = 1
		w := &wideScript{s, task, s.newClientAt(s.servers[0])}
		w.operator.must(task, wire.Request{Op: wire.OpSetBag, Pattern: keyedJob, Body: []byte(`{"width":"wide"}`)})
		task.Sleep(5*time.Second, 5*time.Second)
		for shard := range uint32(shards) {
			w.operator.must(task, wire.Request{Op: wire.OpOut, Tuples: someJobs(100*int(shard), 100*int(shard+1)), Attempt: &wire.Attempt{Number: 1, Shard: shard}})
		}
		before := w.readsServed()
		for i := range lookUps {
			reply := w.operator.must(task, wire.Request{Op: wire.OpRdp, Pattern: encode("job", 31*i)})
			require.Equal(t, encode("job", 31*i), reply.Tuples)
		}
		require.Less(t, w.readsServed()-before, uint64(lookUps*8))
		require.Zero(t, w.operator.must(task, wire.Request{Op: wire.OpRdp, Pattern: encode("job", -1)}).Count)
	})
	require.NoError(t, err)
}

func (s *simulation) readsServed() (reads uint64) {
	for _, v := range s.servers {
		reads += v.node.Stats().Shards.Reads
	}
	return reads
}
