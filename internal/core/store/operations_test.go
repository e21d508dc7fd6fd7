package store

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// values returns the fields of a random tuple. Shapes 0 and 1 make two big bags,
// and the others make many small ones.
func (w *world) values(shape int) []any {
	switch shape {
	case 0:
		return []any{"job", w.IntN(300), strings.Repeat("x", pick(w, 0, 1, 1, 2, 40, 300)), w.IntN(3)}
	case 1:
		return []any{"result", w.IntN(1 << 20), pick(w, 0.0, math.Copysign(0, -1), math.NaN(), 1.5, w.NormFloat64(), math.Inf(w.IntN(2)-1))}
	case 2:
		return []any{w.IntN(12), pick[any](w, true, 7, []byte{1})}
	default:
		return []any{strings.Repeat("k", pick(w, 0, 1, 2, 200)), w.IntN(3)}
	}
}

// loosen turns some of the values into wildcards.
func (w *world) loosen(values []any, keep uint64) *tuple.Pattern {
	for i, f := range tuple.Fields(encode(values...), nil) {
		if keep&(1<<i) == 0 {
			values[i] = pick[any](w, tuple.Any, f.Kind, w.rangeNear(f))
		}
	}
	return pattern(values...)
}

// rangeNear returns a range that has or just misses a number, and a wildcard for any other value.
func (w *world) rangeNear(f tuple.Field) any {
	if x, _ := f.Value().(float64); !f.Kind.IsNumber() || math.IsNaN(x) {
		return f.Kind
	}
	value, all := f.Value(), tuple.Where(f.Kind)
	return pick(w, all.Ge(value).Le(value), all.Gt(value), all.Le(value), all.Lt(3), all.Gt(297))
}

func (w *world) operate(g int) {
	s, m := w.shards[g], w.models[g]
	shape, space := pick(w, 0, 0, 0, 1, 2, 2, 3), w.spaces[w.IntN(5)/4]
	values := w.values(shape)
	k := NewBagKey(space, wire.Area(w.IntN(10)/9), tuple.AppendSignature(nil, tuple.Fields(encode(values...), nil)))
	from := pick(w, 0, w.Uint64N(m.appended+3))
	if tuples := m.bags[k].tuples; len(tuples) > 0 && w.IntN(3) > 0 {
		chosen := pick(w, tuples...)
		from = pick(w, chosen.seq, chosen.seq, tuples[0].seq)
		values, _, _ = tuple.Decode([]byte(chosen.tuple))
	}
	switch n := w.IntN(10); {
	case n < 4 && w.IntN(100) < w.growth:
		tuples := [][]byte{encode(values...)}
		for range pick(w, 0, 0, 3, 40) * int(flagNumber(shape < 2)) {
			tuples = append(tuples, encode(w.values(shape)...))
		}
		require.Equal(w.t, m.append(k, tuples), pick(w, (*Shard).Append, appendPrecut)(s, k, len(tuples), w.mix(tuples)))
	case n < 4:
		w.checkCollect(g, k, from, from+pick[uint64](w, 1, 1, 1, 2, 5, 20, w.Uint64N(150)), true)
	case n < 5:
		count, size := pick(w, 1, 5, 100, math.MaxInt), pick(w, 0, 50, 1000, math.MaxInt)
		w.checkSpan(g, k, from, count, size)
		w.checkCollect(g, k, from, from+w.Uint64N(100), false)
	case n < 6 && shape < 2:
		w.checkBands(g, k, w.loosen(values, pick[uint64](w, 1, 1, 9)), tuple.Ranking{Field: 1 + shape*w.IntN(2), Most: pick(w, 1, 5, 300), Lowest: w.IntN(2) == 0})
	case n < 8:
		w.checkFind(g, k, w.loosen(values, pick[uint64](w, 3, 3, 2, 1, 5, 9, 11)), pick(w, 0, from))
	case n < 9:
		p, after := pick(w, nil, w.loosen(values, w.Uint64())), pick(w, "", k)
		next, found := s.NextBag(space, k.Area(), p, after)
		require.Equal(w.t, m.nextBag(space, k.Area(), p, after), next)
		require.Equal(w.t, next != "", found)
		w.checkTally(g, k)
		if p != nil {
			w.checkWalk(g, space, k.Area(), p)
		}
		if w.IntN(20) == 0 && shape < 2 {
			s.WantIndex(k, pick[uint64](w, 2, 4, 3))
		}
		// What is fetched here meets whatever happens next.
		needs := s.Needs()
		needs.Tuples(k, from, from+w.Uint64N(100))
		needs.Record(space, strconv.Itoa(w.IntN(30)))
		needs.Fetch(func() {})
	default:
		w.useRecord(g, modelRecord{pick(w, 0, space), strconv.Itoa(w.IntN(30))})
	}
	if w.IntN(4) == 0 {
		require.Equal(w.t, m.info(k), s.Bag(k))
	}
}

func results(values ...any) []any { return values }

func (w *world) checkCollect(g int, k BagKey, from, end uint64, remove bool) {
	collect := w.shards[g].Read
	if remove {
		collect = pick(w, w.shards[g].Remove, func(k BagKey, from, end uint64, dst []byte) ([]byte, int) {
			var haul Haul
			count := w.shards[g].RemoveTo(k, from, end, &haul)
			size := haul.Size()
			batch, mixed := w.shards[g].Join(&haul)
			if mixed > 0 {
				batch = tuple.Rows(batch)
			}
			require.Len(w.t, batch, size)
			return append(dst, batch...), count
		})
	}
	got, count := collect(k, from, end, []byte("kept"))
	want, wantCount := w.models[g].collect(k, from, end, remove)
	require.Equal(w.t, wantCount, count)
	require.Equal(w.t, "kept"+string(want), string(got))
}

// await lets the world go on until r may be used again.
func (w *world) await(r *Reader) {
	for resumed := !r.Waiting(); !resumed; {
		r.Then(func() { resumed = true })
		switch w.IntN(20) {
		case 0:
			w.checkpoint()
		case 1, 2:
			w.engine.Tick()
		default:
			w.env.step(w.IntN(len(w.env.pending)))
		}
	}
}

// reader returns nil, for the loop to do its own reading, or a Reader, unless waiting
// might end with the shard replaced.
func (w *world) reader(g int) *Reader {
	if w.replacing[g] {
		return nil
	}
	return pick(w, nil, new(Reader))
}

func (w *world) checkFind(g int, k BagKey, p *tuple.Pattern, from uint64) {
	s, r, waits := w.shards[g], w.reader(g), 0
	if !w.replacing[g] && !s.MayMatch(uint32(g), k, p, new(0)) {
		require.Empty(w.t, w.models[g].matches(k, p, 0, math.MaxUint64))
	}
	for wanted := pick(w, 1, 3, math.MaxInt); wanted > 0; {
		var got []numbered
		budget := pick(w, 0, 10, 1000, math.MaxInt)
		find := s.Find
		if r != nil {
			find = func(k BagKey, p *tuple.Pattern, from uint64, budget *int, visit visitor) (uint64, bool) {
				return r.Find(s, k, p, from, budget, visit)
			}
		}
		next, done := find(k, p, from, &budget, func(seq uint64, t []byte) bool {
			got = append(got, numbered{seq, string(t)})
			wanted--
			return wanted > 0
		})
		require.GreaterOrEqual(w.t, wanted, 0)
		require.LessOrEqual(w.t, next, max(from, w.models[g].info(k).Tail))
		if done {
			require.Equal(w.t, w.models[g].matches(k, p, from, math.MaxUint64), got)
			return
		}
		require.Equal(w.t, w.models[g].matches(k, p, from, next), got)
		if len(p.Ranges) > 0 && w.IntN(8) == 0 { // a sifted match may go before it is visited
			for _, later := range w.models[g].matches(k, p, next, next+w.Uint64N(100)) {
				w.checkCollect(g, k, later.seq, later.seq+w.Uint64N(2), true)
			}
		}
		if r.Waiting() {
			waits++
			require.Less(w.t, waits, 10_000, "the reader is starved")
			w.await(r)
		} else {
			require.Greater(w.t, next, from)
		}
		from = next
	}
}

// checkBands searches the first few bands of a top, which must be the best values and leave none out.
func (w *world) checkBands(g int, k BagKey, p *tuple.Pattern, best tuple.Ranking) {
	r, rest := w.reader(g), tuple.EveryNumber(tuple.Kind(k.signature().Shape()[1+best.Field]))
	for bands := 0; r != nil && bands < 3 && !rest.IsEmpty(); {
		band, later := r.CutBand(w.shards[g], k, best, rest, math.MaxUint64, new(pick(w, 0, 1000)))
		if r.Waiting() {
			w.await(r)
			continue
		}
		if best.Lowest {
			require.Equal(w.t, results(rest.Low, rest.Above(band.High)), results(band.Low, later))
		} else {
			require.Equal(w.t, results(rest.High, rest.Below(band.Low)), results(band.High, later))
		}
		require.False(w.t, band.IsEmpty())
		w.checkFind(g, k, p.Within(best.Field, band), 0)
		rest, bands = later, bands+1
	}
}

func (w *world) checkSpan(g int, k BagKey, from uint64, maxCount, maxBytes int) {
	s, m, r := w.shards[g], w.models[g], w.reader(g)
	if r == nil {
		require.Equal(w.t, results(m.span(k, from, maxCount, maxBytes)), results(s.Span(k, from, maxCount, maxBytes)))
		return
	}
	first, end, count, bytes := r.Span(s, k, from, maxCount, maxBytes)
	for ; count == 0 && r.Waiting(); first, end, count, bytes = r.Span(s, k, from, maxCount, maxBytes) {
		w.await(r)
	}
	if r.Waiting() {
		maxCount = count
	}
	require.Equal(w.t, results(m.span(k, from, maxCount, maxBytes)), results(first, end, count, bytes))
}

// checkWalk changes and saves bags in the middle of a walk, which must still pass none that has a match.
func (w *world) checkWalk(g int, space uint64, area wire.Area, p *tuple.Pattern) {
	s, m, r := w.shards[g], w.models[g], w.reader(g)
	for at, found := BagKey(""), r != nil; found; {
		var next BagKey
		next, found = r.NextBag(s, space, area, p, at)
		if r.Waiting() {
			w.await(r)
			continue
		}
		for k := m.nextBag(space, area, p, at); k != next; k = m.nextBag(space, area, p, k) {
			require.NotEmpty(w.t, k, "there is no bag %q", next)
			require.Empty(w.t, m.matches(k, p, 0, math.MaxUint64), "bag %q was passed", k)
		}
		at = next
		if found {
			require.Equal(w.t, m.info(at), s.Bag(at))
		}
		if t := encode(w.values(2)...); w.IntN(3) == 0 {
			k := NewBagKey(space, area, keyOf(space, t).Signature())
			require.Equal(w.t, m.append(k, [][]byte{t}), s.Append(k, 1, t))
			if w.IntN(8) == 0 && !slices.Contains(w.replacing[:], true) {
				w.checkpoint()
				w.env.settle()
				w.engine.Tick()
				w.engine.Tick()
			}
		}
	}
}

func (w *world) checkTally(g int, k BagKey) {
	r := w.reader(g)
	if r == nil {
		return
	}
	fields := tuple.Fields(k.Signature().Pattern(), nil)
	values, _, _ := tuple.Decode(k.Signature().Pattern())
	values[0] = w.rangeNear(fields[0])
	p := pattern(values...)
	live, last := r.Tally(w.shards[g], k, p)
	for ; r.Waiting(); live, last = r.Tally(w.shards[g], k, p) {
		w.await(r)
	}
	require.True(w.t, last >= k && bytes.Equal(last.signature().Shape(), k.signature().Shape()))
	var want uint64
	for _, other := range w.models[g].keys() {
		if k <= other && other <= last && p.Admits(other.signature()) {
			want += w.models[g].info(other).Live
		}
	}
	require.Equal(w.t, want, live)
}

func (w *world) useRecord(g int, r modelRecord) {
	s, m := w.shards[g], w.models[g]
	switch w.IntN(6) {
	case 0, 1:
		m.records[r] = pick(w, "", strconv.Itoa(w.Int()))
		s.Put(r.space, r.key, []byte(m.records[r]))
	case 2:
		delete(m.records, r)
		s.Delete(r.space, r.key)
	case 3:
		w.checkRecords(g, r.space, r.key[:w.IntN(2)])
	case 4:
		w.useBulk(g, r.space)
	}
	want, exists := m.records[r]
	got, found := s.Get(r.space, r.key)
	require.Equal(w.t, results(want, exists), results(string(got), found))
}

// useBulk frees some neighbouring bulk records, and appends others.
func (w *world) useBulk(g int, space uint64) {
	s, m := w.shards[g], w.models[g]
	live := slices.DeleteFunc(slices.Collect(maps.Keys(m.bulk)), func(r modelRecord) bool { return r.space != space || m.bulk[r] == "" })
	slices.SortFunc(live, func(a, b modelRecord) int { return strings.Compare(a.key, b.key) })
	live = live[w.IntN(len(live)+1):]
	for _, r := range live[:min(len(live), w.IntN(6))] {
		m.bulk[r] = ""
		s.FreeBulk(space, lastNumber([]byte(r.key)))
	}
	for range w.IntN(6) {
		value := strconv.Itoa(w.Int())
		m.appended++
		require.Equal(w.t, m.appended, s.AppendBulk(space, []byte(value)))
		m.bulk[modelRecord{space, BulkKey(m.appended)}] = value
	}
	w.checkBulk(g)
}

func (w *world) checkBulk(g int) {
	for r, want := range w.models[g].bulk {
		got, _ := w.shards[g].Get(r.space, r.key)
		require.Equal(w.t, want, string(got))
	}
}

func (w *world) checkRecords(g int, space uint64, prefix string) {
	var want, got []string
	for r, value := range w.models[g].records {
		if r.space == space && strings.HasPrefix(r.key, prefix) {
			want = append(want, r.key+" "+value)
		}
	}
	slices.Sort(want)
	w.shards[g].Records(space, prefix, func(key string, value []byte) { got = append(got, key+" "+string(value)) })
	require.Equal(w.t, want, got)
}

func (w *world) checkAll(g int) {
	s, m := w.shards[g], w.models[g]
	require.True(w.t, slices.Equal(m.spaces(), s.Spaces()))
	var keys []BagKey
	for _, space := range s.Spaces() {
		for _, area := range []wire.Area{wire.Waiting, wire.Parked} {
			for k, found := s.NextBag(space, area, nil, ""); found; k, found = s.NextBag(space, area, nil, k) {
				keys = append(keys, k)
			}
		}
	}
	require.Equal(w.t, m.keys(), keys)
	for _, k := range keys {
		require.Equal(w.t, m.info(k), s.Bag(k))
		w.checkCollect(g, k, 0, math.MaxUint64, false)
	}
	for _, space := range append(w.spaces[:], 0) {
		w.checkRecords(g, space, "")
	}
	w.checkBulk(g)
}

// mix lays tuples end to end, most of them as column blocks.
func (w *world) mix(tuples [][]byte) (batch []byte) {
	for part := range slices.Chunk(tuples, 1+w.IntN(12)) {
		rest := bytes.Join(part, nil)
		if w.IntN(4) > 0 {
			batch, rest = (&tuple.Transposer{Eager: true}).Append(batch, rest)
		}
		batch = append(batch, rest...)
	}
	return batch
}
