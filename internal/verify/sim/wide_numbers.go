package sim

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// mostFamilies have four bags each, and stay under limits.SpaceBags.
const mostFamilies = 100

// RunSums is RunWide for sums and best tuples of ints and floats.
func RunSums(seed uint64, log io.Writer) (Report, error) {
	families := 0
	mix := func(s *simulation, t *world.Task, c *client) {
		f := &family{s: s, name: fmt.Sprint("mixed ", families%mostFamilies), kind: world.Pick(s.World, wire.Add, wire.Add, wire.KeepMax)}
		f.mayHaveHadFloat = families >= mostFamilies
		families++
		f.play(t, c)
	}
	return perform(seed, log, func(s *simulation, t *world.Task) { s.playWide(t, []wideWorkload{repeating(mix, 1)}) })
}

// family is the bags of (name, key, value) whose key and value are ints or floats. A keep-best has one key.
type family struct {
	s    *simulation
	name string
	kind wire.UpdateKind
	// values has, for each key that must have its tuple, the least that this may hold.
	values map[int]int
	// hasFloat says that a finish has had one as its value. That need not be the first if mayHaveHadFloat is set.
	hasFloat, mayHaveHadFloat bool
}

// play has finishes race with changes of width and with reads. Some tuples are written first, so that they may be on parts.
func (f *family) play(t *world.Task, c *client) {
	s, keys := f.s, 1
	if f.values = map[int]int{}; f.kind == wire.Add {
		keys += s.Rand.IntN(3)
	}
	var bags []*knownBag
	for _, example := range [][]any{{f.name, 0, 0}, {f.name, 0, 0.0}, {f.name, 0.0, 0}, {f.name, 0.0, 0.0}} {
		bags = append(bags, s.bagOf(s.space, encode(example...)))
		if s.Chance(0.2) || len(bags) == 1 && s.Chance(0.7) {
			s.widen(t, encode(example...))
		}
	}
	for key := range keys {
		if s.Chance(0.6) {
			zero := f.printed(0, 0.1)
			f.must(t, c, wire.Request{Op: wire.OpOut, Tuples: encode(f.name, f.printed(key, 0.1), zero)})
			f.values[key], f.mayHaveHadFloat = 0, f.mayHaveHadFloat || zero != 0
		}
	}
	var clients []*client
	var steps []func(*world.Task)
	for range 2 + s.Rand.IntN(5) {
		worker, reader, key := s.newClient(), s.newClient(), s.Rand.IntN(keys)
		clients = append(clients, worker, reader)
		steps = append(steps,
			func(t *world.Task) { f.finish(t, worker, key) },
			func(t *world.Task) { f.read(t, reader) },
			func(t *world.Task) {
				if s.Chance(0.3) {
					s.setWidth(t, world.Pick(s.World, bags...), world.Pick(s.World, admin.Wide, admin.Ordered))
				}
			})
	}
	s.atOnce(t, world.Pick(s.World, 5*time.Millisecond, 100*time.Millisecond), steps...)
	s.dismiss(clients)
	var left [][]any
	for {
		taken := f.must(t, c, wire.Request{Op: wire.OpInp, Pattern: f.pattern(), Max: 10}).Tuples
		if left = append(left, decodeAll(taken)...); len(taken) == 0 {
			break
		}
	}
	f.check("in the end", left, f.values, true)
	hasInt := slices.ContainsFunc(left, func(fields []any) bool { _, isInt := fields[2].(int64); return isInt })
	s.require(!hasInt || !f.hasFloat || f.mayHaveHadFloat, "a first float has left an int", func() string { return fmt.Sprint(left) })
	s.counts["families of ints and floats"]++
}

func (f *family) pattern() []byte { return encode(f.name, tuple.Any, tuple.Any) }

func (f *family) printed(n int, floatChance float64) any {
	if f.s.Chance(floatChance) {
		return float64(n)
	}
	return n
}

func (f *family) must(t *world.Task, c *client, request wire.Request) *wire.Reply {
	request.Space = f.s.space
	return c.mustInsist(t, request)
}

func (f *family) finish(t *world.Task, c *client, key int) {
	s := f.s
	job, value := encode(fmt.Sprint("mixing ", s.Rand.IntN(4)), int64(c.id)), 1+s.Rand.IntN(1000)
	f.must(t, c, wire.Request{Op: wire.OpOut, Tuples: job})
	claim := f.must(t, c, wire.Request{Op: wire.OpClaim, Pattern: job, Lease: &wire.Lease{Millis: uint64(forever.Milliseconds()), Detached: true}}).Claims[0]
	c.forget(heldJob{claim: claim})
	printed := f.printed(value, 0.4)
	f.hasFloat = f.hasFloat || printed != value
	update := mixedUpdate(f.kind, f.name, f.printed(key, 0.2), printed)
	f.must(t, c, wire.Request{Op: wire.OpFinish, Claim: &claim, Updates: []wire.Update{update}})
	if f.kind == wire.Add {
		value += f.values[key]
	}
	f.values[key] = max(f.values[key], value)
	f.read(t, c)
}

// read requires that a tuple is never missed or seen twice, although it may be becoming a float.
func (f *family) read(t *world.Task, c *client) {
	least := maps.Clone(f.values)
	if probe := f.must(t, c, wire.Request{Op: wire.OpRdp, Pattern: f.pattern()}); len(least) > 0 && len(probe.Tuples) == 0 {
		f.s.unexpected("a probe of "+f.name, probe)
	}
	least = maps.Clone(f.values)
	switch found, last := c.scanPages(t, wire.Request{Op: wire.OpScan, Space: f.s.space, Pattern: f.pattern(), Max: 50}); last.Code {
	case "":
		f.check("in a scan", found, least, false)
	case string(errcode.ScanLost):
	default:
		f.s.unexpected("a scan of "+f.name, last)
	}
	least = maps.Clone(f.values)
	best := f.must(t, c, wire.Request{Op: wire.OpTop, Pattern: encode(f.name, tuple.Float, tuple.Float), Field: 2, Max: 10, Numbers: 0b110})
	f.check("in a top", decodeAll(best.Tuples), least, false)
}

func (f *family) check(when string, found [][]any, want map[int]int, isExact bool) {
	values := map[int]int{}
	for _, fields := range found {
		values[wholeValue(fields[1])] = wholeValue(fields[2])
	}
	isBehind := func(key int) bool { value, exists := values[key]; return !exists || value < want[key] }
	if len(values) < len(found) || slices.ContainsFunc(slices.Collect(maps.Keys(want)), isBehind) || isExact && !maps.Equal(values, want) {
		f.s.Failf("%s, the tuples of ints and floats should be %v, and are %v", when, want, found)
	}
}
