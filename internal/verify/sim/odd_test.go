package sim

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// playScript runs script on a whole cluster of the seed's shape.
func playScript(t *testing.T, seed uint64, script func(*simulation, *world.Task, *client)) {
	s := &simulation{World: world.New(seed, nil), counts: map[string]int{}, spans: newSpans()}
	done := false
	s.Spawn(func(task *world.Task) {
		s.found(task)
		s.space = 1
		script(s, task, s.newClient())
		done = true
	})
	s.RunUntil(10*time.Minute, func() bool { return done })
	s.Close()
	require.NoError(t, s.Err())
	require.True(t, done, "the script did not end")
}

// must runs a request that has to succeed.
func (c *client) must(task *world.Task, request wire.Request) *wire.Reply {
	request.Space = c.s.space
	reply := c.do(task, request)
	if reply.Code != "" {
		c.s.Failf("%s was refused: %s", opNames[request.Op], reply.Message)
	}
	return reply
}

func TestAnAddMayWidenATupleOfTheLargestSize(t *testing.T) {
	padding := make([]byte, limits.TupleBytes-9)
	largest := encode("c", 1, padding)
	require.Len(t, largest, limits.TupleBytes)
	var taken []byte
	playScript(t, 1, func(_ *simulation, task *world.Task, c *client) {
		add := wire.Update{Kind: wire.Add, Pattern: encode("c", tuple.Int, tuple.Bytes), Field: 1, Operand: encode(1000)}
		c.must(task, wire.Request{Op: wire.OpOut, Tuples: largest})
		c.must(task, wire.Request{Op: wire.OpUpdate, Updates: []wire.Update{add}})
		c.must(task, wire.Request{Op: wire.OpUpdate, Updates: []wire.Update{add}})
		taken = c.must(task, wire.Request{Op: wire.OpIn, Pattern: add.Pattern}).Tuples
	})
	require.Equal(t, [][]any{{"c", int64(2001), padding}}, decodeAll(taken))
}

func TestParkedJobsWithLongErrorsComeInBoundedReplies(t *testing.T) {
	const jobs = 1000
	pattern, reason := encode("job", tuple.Int), strings.Repeat("e", limits.ErrorBytes)
	counts, largest := map[wire.Op]int{}, 0
	playScript(t, 1, func(_ *simulation, task *world.Task, c *client) {
		c.must(task, wire.Request{Op: wire.OpOut, Tuples: bytes.Repeat(encode("job", 1), jobs)})
		for _, claim := range c.must(task, wire.Request{Op: wire.OpClaim, Pattern: pattern, Max: jobs, Lease: &wire.Lease{Tries: 1}}).Claims {
			c.must(task, wire.Request{Op: wire.OpFail, Claim: &claim, Error: reason})
		}
		for _, op := range []wire.Op{wire.OpScan, wire.OpInp} {
			for request := (wire.Request{Op: op, Area: wire.Parked, Pattern: pattern, Max: limits.BatchTuples}); counts[op] < jobs; {
				reply := c.must(task, request)
				counts[op], largest = counts[op]+len(reply.Notes), max(largest, len(wire.Append(nil, reply)))
				request.Cursor = reply.Cursor
			}
		}
	})
	require.Equal(t, map[wire.Op]int{wire.OpScan: jobs, wire.OpInp: jobs}, counts)
	require.Less(t, largest, 2*limits.BatchBytes)
}

// TestOddRequests throws requests that no library would send. Each must end, no node may
// crash, and every replica must be left with the same tuples.
func TestOddRequests(t *testing.T) {
	for seed := range uint64(oddSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			playScript(t, seed, playOddRequests)
		})
	}
}

const oddSeeds = 12

func playOddRequests(s *simulation, task *world.Task, operator *client) {
	if s.shape.keyed {
		s.space = operator.createSpace(task, admin.Space{Name: "keyed", Keys: map[string]int{"a": 1, "b": 2}}).ID
	}
	o := &oddity{s: s}
	var clients []*client
	for range 4 {
		c := s.newClient()
		clients = append(clients, c)
		s.busy++
		s.Spawn(func(task *world.Task) {
			for range 300 {
				o.learn(c.start(o.request(), s.Between(0, 60*time.Millisecond)).wait(task))
			}
			s.busy--
		})
	}
	if !task.Await(2*time.Minute, func() bool { return s.busy == 0 }) {
		s.Failf("a cancelled request did not end")
	}
	for _, c := range clients {
		c.die()
	}
	task.Sleep(limits.LostGatewayLeases*limits.DefaultLease, time.Minute+2*time.Second) // claims run out
	before := operator.dump(task)
	if len(before) == 0 {
		s.Failf("no request stored anything")
	}
	for _, v := range s.servers {
		v.Kill()
		if s.shape.replicas == 1 {
			v.start()
		}
		if after := operator.dump(task); !slices.Equal(before, after) {
			s.Failf("%d tuples became %d others when %s was killed", len(before), len(after), v.Addr())
		}
		v.start()
		s.mend(task)
	}
}

// dump lists every tuple that an oddity can make.
func (c *client) dump(task *world.Task) (tuples []string) {
	for area := wire.Waiting; area <= wire.Loading; area++ {
		for _, arity := range oddArities {
			request := wire.Request{Op: wire.OpScan, Area: area, Pattern: encode(slices.Repeat([]any{tuple.Any}, arity)...)}
			for first := true; first || len(request.Cursor) > 0; first = false {
				reply := c.must(task, request)
				for rest := reply.Tuples; len(rest) > 0; {
					var one []byte
					one, rest = tuple.Cut(rest)
					tuples = append(tuples, fmt.Sprint(area)+string(one))
				}
				request.Cursor = reply.Cursor
			}
		}
	}
	return tuples
}

// oddity makes requests from few values, so that they meet, and spoils some.
type oddity struct {
	s       *simulation
	claims  []wire.ClaimID
	cursors [][]byte
	recent  [][]any
	earlier []wire.Request
}

var (
	oddArities = []int{1, 2, 3, limits.Fields}
	oddValues  = []any{
		0, 1, -1, math.MaxInt64, math.MinInt64, 0.0, math.Copysign(0, -1), math.NaN(), math.Inf(1), 1.5,
		"", "a", "b", "loading", []byte{}, []byte{0xff, 0xff}, true, false,
	}
)

func (o *oddity) learn(reply *wire.Reply) {
	o.claims = append(o.claims, reply.Claims...)
	if len(reply.Cursor) > 0 {
		o.cursors = append(o.cursors, reply.Cursor)
	}
}

func last[T any](s *simulation, among int, all []T) T {
	return all[len(all)-1-s.Rand.IntN(min(among, len(all)))]
}

func (o *oddity) values() []any {
	s := o.s
	if len(o.recent) > 0 && s.Chance(0.8) {
		return slices.Clone(last(s, 6, o.recent))
	}
	values := make([]any, world.Pick(s.World, oddArities...))
	for i := range values {
		values[i] = world.Pick(s.World, oddValues...)
	}
	if s.Chance(0.5) {
		values[0] = world.Pick(s.World, "a", "b")
	}
	if s.Chance(0.02) {
		values[s.Rand.IntN(len(values))] = make([]byte, limits.TupleBytes-1000)
	}
	o.recent = append(o.recent, values)
	return slices.Clone(values)
}

// pattern matches values. With typed, it leaves the first field and gives every type.
func (o *oddity) pattern(values []any, typed bool) []byte {
	fields, wild := tuple.Fields(encode(values...), nil), o.s.Rand.Float64()
	for i := range fields {
		fields[i].Wild = o.s.Chance(wild) && (i > 0 || !typed)
		if fields[i].Wild && !typed && o.s.Chance(0.3) {
			fields[i].Kind = tuple.Any
		}
	}
	return o.spoil(tuple.AppendFields(nil, fields))
}

func (o *oddity) spoil(b []byte) []byte {
	s := o.s
	if len(b) == 0 || !s.Chance(0.04) {
		return b
	}
	b, at := slices.Clone(b), s.Rand.IntN(min(len(b), 24))
	switch s.Rand.IntN(4) {
	case 0:
		return b[:at]
	case 1:
		b[at] = byte(s.Rand.Uint32())
	case 2:
		b[at] = 0xff
	default:
		if b[0]&0xf0 == 0x90 { // the longest way to write an arity
			return slices.Concat([]byte{0xdd, 0, 0, 0, b[0] & 0x0f}, b[1:])
		}
	}
	return b
}

func (o *oddity) update() wire.Update {
	s, values := o.s, o.values()
	u := wire.Update{Kind: wire.UpdateKind(1 + s.Rand.IntN(4)), Pattern: o.pattern(values, true), Field: s.Rand.Uint32N(3)}
	u.Expected = o.spoil(encode(values...))
	if s.Chance(0.8) {
		u.Initial = o.spoil(encode(values...))
	}
	values[min(int(u.Field), len(values)-1)] = world.Pick(s.World, oddValues[:10]...)
	if u.Kind == wire.Add {
		values = []any{world.Pick(s.World, oddValues[:10]...)}
	}
	u.Operand = o.spoil(encode(values...))
	return u
}

// adminCommand spares the nodes, and the space that is compared at the end.
func (o *oddity) adminCommand() (name string, body []byte) {
	s := o.s
	name = world.Pick(s.World, admin.GetStatus, admin.ListBags, admin.ListSpaces, admin.CreateSpace, admin.CreateSpace,
		admin.DropSpace, admin.EmptySpace, admin.DrainNode, admin.RemoveNode, admin.PutSetting, admin.DeleteSetting,
		admin.BeginBackup, admin.ReadBackup, admin.KeepBackup, admin.EndBackup, admin.GetBackups, "unknown")
	if s.Chance(0.2) {
		return name, []byte(world.Pick(s.World, "", "null", "{}", "[]", `{"id":-1}`))
	}
	return name, fmt.Appendf(nil, `{"id":%d,"name":%q,"keys":{"a":%d},"key":"k","holder":%d,"holders":[0,%d],"shard":%d}`,
		s.space+1+s.Rand.Uint64N(3), world.Pick(s.World, "x", "y", ""), s.Rand.IntN(4)-1,
		world.Pick(s.World, 0, 1, s.servers[0].id), s.servers[0].id, s.Rand.Uint32())
}

func (o *oddity) request() wire.Request {
	s := o.s
	if len(o.earlier) > 0 && s.Chance(0.1) {
		return last(s, 30, o.earlier)
	}
	r := wire.Request{Op: wire.Op(1 + s.Rand.IntN(int(wire.OpAdmin))), Space: s.space}
	if s.Chance(0.4) {
		r.Op = world.Pick(s.World, wire.OpOut, wire.OpClaim, wire.OpUpdate, wire.OpFinish, wire.OpFail)
	}
	// Each field is usually set for the operations that read it, and sometimes for the others.
	sets := func(ops ...wire.Op) bool { return slices.Contains(ops, r.Op) != s.Chance(0.07) }
	if !sets(wire.OpFinish) || s.Chance(0.5) {
		r.Pattern = o.pattern(o.values(), s.Chance(0.3))
	}
	for more := sets(wire.OpOut, wire.OpFinish); more; more = s.Chance(0.6) {
		r.Tuples = append(r.Tuples, o.spoil(encode(o.values()...))...)
	}
	for more := sets(wire.OpUpdate, wire.OpFinish); more && s.Chance(0.7); more = s.Chance(0.1) {
		r.Updates = append(r.Updates, o.update())
	}
	if sets(wire.OpFinish, wire.OpRelease, wire.OpFail, wire.OpRenew) && len(o.claims) > 0 {
		r.Claim, r.Error = new(last(s, 4, o.claims)), "failed"
	}
	if sets(wire.OpClaim) {
		r.Lease = &wire.Lease{Millis: world.Pick[uint64](s.World, 0, 1, 1000), Detached: s.Chance(0.3), MaxAgeMillis: s.Rand.Uint64N(3), Tries: s.Rand.Uint32N(3)}
	}
	if sets(wire.OpScan) && len(o.cursors) > 0 && s.Chance(0.7) {
		r.Cursor = o.spoil(last(s, 2, o.cursors))
		r.Pattern = encode(slices.Repeat([]any{tuple.Any}, world.Pick(s.World, oddArities...))...)
	}
	if s.Chance(0.25) {
		r.Name = fmt.Sprint(s.Rand.IntN(200))
	}
	if r.Op == wire.OpAdmin {
		r.Name, r.Body = o.adminCommand()
	}
	if s.Chance(0.15) {
		r.Area = wire.Area(s.Rand.IntN(4))
	}
	if s.Chance(0.15) {
		r.Space = s.Rand.Uint64N(6)
	}
	r.Max, r.Cancel = world.Pick[uint32](s.World, 0, 1, 1, 2, 5, limits.BatchTuples, math.MaxUint32), s.Chance(0.03)
	if s.Chance(0.05) {
		r.Attempt = &wire.Attempt{Number: world.Pick[uint32](s.World, 0, 1, 7, math.MaxUint32), Shard: s.Rand.Uint32N(4), Reservation: s.Rand.Uint64N(2)}
	}
	o.earlier = append(o.earlier, r)
	return r
}
