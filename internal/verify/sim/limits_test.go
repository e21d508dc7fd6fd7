package sim

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// largeBag is enough tuples that a leader searches for updates, and logs what it saw.
const largeBag = 40_000

// playOnSmallCluster runs script on a whole cluster, and fails if a node panics.
func playOnSmallCluster(t *testing.T, seed uint64, replicas, shards int, script func(*simulation, *world.Task, *client)) {
	t.Helper()
	_, err := perform(seed, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: replicas, replicas: replicas, shards: shards, logBytes: 64 << 20, rebuildAfter: time.Hour}
		s.startServers()
		s.mend(task)
		s.space = 1
		script(s, task, s.newClient())
	})
	require.NoError(t, err)
}

func (c *client) storeCounters(task *world.Task) {
	var batch []byte
	for i := range largeBag {
		batch = append(batch, encode("c", fmt.Sprint(i), 0)...)
	}
	c.must(task, wire.Request{Op: wire.OpOut, Tuples: batch})
}

// addTo is an update of a counter whose key is about keyBytes long.
func addTo(counter, keyBytes int) wire.Update {
	key := fmt.Sprint(counter, strings.Repeat("k", keyBytes))
	return wire.Update{Kind: wire.Add, Pattern: encode("c", key, tuple.Int), Field: 2, Operand: encode(1), Initial: encode("c", key, 0)}
}

func updateBytes(updates []wire.Update) (size int) {
	for _, u := range updates {
		size += len(u.Pattern) + len(u.Operand) + len(u.Expected) + len(u.Initial)
	}
	return size
}

// The leader adds to this finish a search hint for each update, and the next job's signature.
func TestTheLargestFinishFitsTheLog(t *testing.T) {
	t.Parallel()
	playOnSmallCluster(t, 1, 3, 1, func(s *simulation, task *world.Task, c *client) {
		c.storeCounters(task)
		name := strings.Repeat("j", limits.TupleBytes-16)
		c.must(task, wire.Request{Op: wire.OpOut, Tuples: append(encode(name, 1), encode(name, 2)...)})
		finish := wire.Request{Op: wire.OpFinish, Pattern: encode(name, tuple.Int)}
		finish.Claim = &c.must(task, wire.Request{Op: wire.OpClaim, Pattern: finish.Pattern}).Claims[0]
		for i := range limits.Updates {
			finish.Updates = append(finish.Updates, addTo(i, limits.RequestBytes/limits.Updates/2-12))
		}
		next := c.must(task, finish)
		added := c.must(task, wire.Request{Op: wire.OpCount, Pattern: encode("c", tuple.String, 1)})
		if len(next.Claims) != 1 || added.Count != limits.Updates {
			s.Failf("the finish claimed %d jobs and added to %d counters", len(next.Claims), added.Count)
		}
	})
}

func TestTheLargestGroupMayAlternateBetweenBags(t *testing.T) {
	t.Parallel()
	playOnSmallCluster(t, 1, 1, 1, func(s *simulation, task *world.Task, c *client) {
		const pairs = limits.RequestTuples/2 - 1
		var members []byte
		for i := range pairs {
			members = append(append(members, encode("relax", i, "C")...), encode("score", i, "C")...)
		}
		c.must(task, wire.Request{Op: wire.OpOut, Tuples: wire.Schedule{}.AppendGroup(nil, encode("last"), members)})
		for _, name := range []string{"relax", "score"} {
			pattern := encode(name, tuple.Int, tuple.String)
			count := c.must(task, wire.Request{Op: wire.OpCount, Pattern: pattern}).Count
			first := decodeAll(c.must(task, wire.Request{Op: wire.OpClaim, Pattern: pattern, Max: 2}).Tuples)
			if count != pairs || first[0][1] != int64(0) || first[1][1] != int64(1) {
				s.Failf("a bag has %d members, and begins with %v", count, first)
			}
		}
	})
}

func TestMembersKeepTheirOrderAmongOtherResults(t *testing.T) {
	t.Parallel()
	playOnSmallCluster(t, 1, 1, 1, func(s *simulation, task *world.Task, c *client) {
		c.must(task, wire.Request{Op: wire.OpOut, Tuples: encode("parent")})
		claim := c.must(task, wire.Request{Op: wire.OpClaim, Pattern: encode("parent")}).Claims[0]
		effects, want := wire.Schedule{}.AppendGroup(nil, encode("last"), nil), map[string][]byte{}
		for i := range 200 {
			name := world.Pick(s.World, "a", "b")
			effects = append(wire.Append(effects, &wire.Schedule{Member: s.Chance(0.5)}), encode(name, i)...)
			want[name] = append(want[name], encode(name, i)...)
		}
		c.must(task, wire.Request{Op: wire.OpFinish, Claim: &claim, Tuples: effects})
		for _, name := range []string{"a", "b"} {
			if got := c.must(task, wire.Request{Op: wire.OpClaim, Pattern: encode(name, tuple.Int), Max: 200}).Tuples; string(got) != string(want[name]) {
				s.Failf("a bag has %v", decodeAll(got))
			}
		}
	})
}

// FuzzRequestsNearTheLimits sends whole requests through gateway, leader, log and machine, with
// each size drawn from around its limit. All must end, none within the limits may be refused
// for its size, and no node may panic.
func FuzzRequestsNearTheLimits(f *testing.F) {
	for _, seed := range []uint64{2, 185} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		playOnSmallCluster(t, seed, 1+2*int(seed/2%2), 1+3*int(seed%2), func(s *simulation, task *world.Task, c *client) {
			if s.Chance(0.3) {
				s.space = c.createSpace(task, admin.Space{Name: "keyed", Keys: map[string]int{"c": 1, "r": 1}}).ID
			}
			c.storeCounters(task)
			for range 2 {
				(&extremist{s: s, task: task, client: c}).play()
			}
		})
	})
}

// extremist takes jobs through every operation, with requests that are as large as can be.
type extremist struct {
	s      *simulation
	task   *world.Task
	client *client
	// overstepped is set if the request that is being made is past a limit.
	overstepped bool
}

// near returns a size that is small, at most the limit or, rarely, just past it.
func (e *extremist) near(limit int) int {
	if e.s.Chance(0.04) {
		e.overstepped = true
		return limit + 1
	}
	return world.Pick(e.s.World, 1, limit/2, limit-1, limit, limit)
}

func (e *extremist) send(request wire.Request) *wire.Reply {
	s := e.s
	request.Space = s.space
	if request.Op.Writes() && s.Chance(0.5) {
		name := s.newName()
		request.Name = name + strings.Repeat("n", max(0, e.near(limits.NameBytes)-len(name)))
	}
	call := e.client.start(request, 5*time.Second)
	s.require(e.task.Await(time.Minute, func() bool { return !call.open() }), "a request did not end", func() string { return opNames[request.Op] })
	refused := call.reply.Code == string(errcode.TooLarge) || call.reply.Code == string(errcode.Invalid)
	if refused != e.overstepped {
		s.Failf("a %s that was past a limit (%t) got %q: %s", opNames[request.Op], e.overstepped, call.reply.Code, call.reply.Message)
	}
	e.overstepped = false
	return call.reply
}

// job returns a tuple of the given size whose bulk is in its first field or its last, and patterns for it.
func (e *extremist) job(size int) (job []byte, patterns [][]byte) {
	values := slices.Repeat([]any{"job"}, world.Pick(e.s.World, 2, limits.Fields))
	bulk := world.Pick(e.s.World, 0, len(values)-1)
	values[bulk] = strings.Repeat("j", size/2)
	values[bulk] = strings.Repeat("j", size/2+size-len(encode(values...)))
	directed := append([]any{values[0]}, slices.Repeat([]any{tuple.String}, len(values)-1)...)
	job = encode(values...)
	return job, [][]byte{job, encode(directed...), encode(slices.Repeat([]any{tuple.String}, len(values))...)}
}

// results returns up to room bytes of tuples: a few large ones, or many that each start a run.
func (e *extremist) results(room int) (batch []byte) {
	if e.s.Chance(0.5) {
		for ; room > 16; room = room - min(room, limits.TupleBytes) {
			batch = append(batch, encode("r", make([]byte, min(room, limits.TupleBytes)-8))...)
		}
		return batch
	}
	const pairBytes = 2 * 16
	pair := append(encode("r", 1, "1234567890"), encode("r", true, "1234567890")...)
	return bytes.Repeat(pair, min(room/pairBytes, limits.RequestTuples/2))
}

func (e *extremist) finish(claim wire.ClaimID, next []byte) wire.Request {
	finish := wire.Request{Op: wire.OpFinish, Claim: &claim, Pattern: next}
	updates, room := e.near(limits.Updates), world.Pick(e.s.World, 0, limits.RequestBytes/2, limits.RequestBytes)
	for i := range updates {
		finish.Updates = append(finish.Updates, addTo(i, max(0, min(room/updates/2, limits.TupleBytes)-16)))
	}
	finish.Tuples = e.results(limits.RequestBytes - updateBytes(finish.Updates))
	return finish
}

// settle finishes one claim with the largest effects, fails the others, and claims again with the most reads.
func (e *extremist) settle(claims []wire.ClaimID, next []byte) wire.Request {
	settle := wire.Request{Op: wire.OpSettle, Shard: claims[0].Shard, Tuples: e.results(limits.RequestBytes), Pattern: next}
	settle.Max = uint32(e.near(limits.BatchClaims))
	settle.Reads = slices.Repeat([][]byte{wire.AppendJobField(wire.AppendJobField([]byte{0x92}, 0), 1)}, e.near(limits.Reads))
	settle.Groups = []wire.Group{{Ending: wire.EndFinish, Claims: []uint64{claims[0].Secret}, TupleBytes: uint32(len(settle.Tuples))}}
	for _, claim := range claims[1:] {
		settle.Groups = append(settle.Groups, wire.Group{Ending: wire.EndFail, Claims: []uint64{claim.Secret}, Error: strings.Repeat("e", 512)})
	}
	return settle
}

func (e *extremist) play() {
	w := e.s.World
	job, patterns := e.job(world.Pick(w, 1000, limits.TupleBytes/2, limits.TupleBytes-8, limits.TupleBytes))
	pattern := func() []byte { return world.Pick(w, patterns...) }
	e.send(wire.Request{Op: wire.OpOut, Tuples: bytes.Repeat(job, min(limits.RequestBytes/len(job), 2*limits.BatchClaims))})
	e.send(wire.Request{Op: wire.OpOut, Tuples: e.results(limits.RequestBytes)})
	lease := &wire.Lease{Millis: uint64(limits.MaxLease.Milliseconds()), Tries: 1}
	for _, op := range []wire.Op{wire.OpFinish, wire.OpSettle, wire.OpFail} {
		claims := e.send(wire.Request{Op: wire.OpClaim, Pattern: pattern(), Max: uint32(e.near(limits.BatchClaims)), Lease: lease}).Claims
		switch {
		case len(claims) == 0:
		case op == wire.OpFinish:
			e.send(e.finish(claims[0], pattern()))
		case op == wire.OpSettle:
			e.send(e.settle(claims, pattern()))
		default:
			e.send(wire.Request{Op: wire.OpFail, Claim: &claims[0], Error: strings.Repeat("e", e.near(limits.ErrorBytes))})
		}
	}
	swap := wire.Update{Kind: wire.Swap, Pattern: job, Operand: job, Expected: job, Initial: job}
	e.send(wire.Request{Op: wire.OpUpdate, Updates: []wire.Update{world.Pick(w, swap, addTo(0, limits.TupleBytes-16))}})
	for _, op := range []wire.Op{wire.OpRdp, wire.OpRd, wire.OpCount, wire.OpScan, wire.OpWait, wire.OpRequeue, wire.OpInp, wire.OpIn} {
		e.send(wire.Request{Op: op, Pattern: pattern(), Max: uint32(e.near(limits.BatchTuples)), Split: true})
	}
	e.send(wire.Request{Op: wire.OpInp, Pattern: encode("r", tuple.Any, tuple.Any), Max: limits.BatchTuples})
}

// FuzzFrames sends any two frames that decode to a node that has tuples and a claim. No node
// may panic, and both requests must end once they are cancelled.
//
// The second waits for the first if it has the same Seq, and then reuses its slot and number. It also
// waits if it has a Cursor, which is then a mask on as many bytes of the first's cursor.
func FuzzFrames(f *testing.F) {
	job, jobs := encode("job", 1, 0.5), encode("job", tuple.Int, tuple.Float)
	best := wire.Update{Kind: wire.KeepMax, Pattern: jobs, Field: 2, Operand: job, Initial: job}
	attempt := &wire.Attempt{Number: math.MaxUint32, Shard: 1}
	for op := wire.OpOut; op <= wire.LastOp; op++ {
		plain := wire.Request{Op: op, Pattern: jobs, Tuples: job, Updates: []wire.Update{best}, Claim: &wire.ClaimID{}}
		plain.Reads, plain.Groups = jobReads, []wire.Group{{Ending: wire.EndFinish, Claims: []uint64{0, 0}, TupleBytes: uint32(len(job)), Updates: 1}}
		odd := wire.Request{
			Op: op, Name: "a", Pattern: encode(tuple.Any, 1, tuple.Where(tuple.Float).Gt(0)), Field: 2, Max: 2, Attempt: attempt, Split: true,
			Lease: &wire.Lease{Millis: 1000}, Updates: []wire.Update{addTo(1, 1)}, Claim: &wire.ClaimID{},
		}
		f.Add(wire.Append(nil, &plain), wire.Append(nil, &odd))
		plain.Seq, plain.Offers = 1, true
		for _, earlier := range []wire.Op{wire.OpIn, wire.OpClaim} {
			f.Add(wire.Append(nil, &wire.Request{Op: earlier, Seq: 1, Pattern: encode(tuple.Any), Attempt: &wire.Attempt{Number: 1}}), wire.Append(nil, &plain))
		}
	}
	for _, pattern := range [][]byte{jobs, encode(tuple.Where(tuple.Int).Ge(0))} {
		for _, op := range []wire.Op{wire.OpScan, wire.OpHeld} {
			for size := 16; size <= 64; size += 4 { // the step is less than a key's length, so one cuts a key short
				page := wire.Request{Op: op, Pattern: pattern, Max: 1}
				first := wire.Append(nil, &page)
				page.Cursor = make([]byte, size)
				f.Add(first, wire.Append(nil, &page))
			}
		}
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var requests [2]wire.Request
		for i, frame := range [][]byte{first, second} {
			// A ping has no slot, and an administrative command may remove the only node.
			if r := &requests[i]; wire.Decode(frame, r) != nil || r.Op == wire.OpPing || r.Op == wire.OpAdmin {
				return
			}
		}
		playOnSmallCluster(t, 1, 1, 2, func(s *simulation, task *world.Task, c *client) {
			c.must(task, wire.Request{Op: wire.OpOut, Tuples: bytes.Repeat(slices.Concat(job, encode(1), encode(2), encode(3), encode(4)), 3)})
			claim := c.must(task, wire.Request{Op: wire.OpClaim, Pattern: jobs}).Claims[0]
			var calls []*call
			for _, r := range requests {
				r.Space ^= s.space
				if r.Claim != nil && r.Claim.Secret == 0 {
					r.Claim, r.Shard = &claim, r.Shard^claim.Shard
					for _, g := range r.Groups {
						for i := range g.Claims {
							g.Claims[i] ^= claim.Secret
						}
					}
				}
				if reuses := r.Seq != 0 && r.Seq == requests[0].Seq; len(calls) > 0 && (reuses || len(r.Cursor) > 0) {
					first := calls[0]
					if !task.Await(time.Minute, func() bool { return !first.open() }) {
						break
					}
					r.Cursor = slices.Clone(r.Cursor) // it lies in the fuzzer's input
					subtle.XORBytes(r.Cursor, r.Cursor, first.reply.Cursor)
					if reuses {
						c.calls[first.request.Slot].request.Seq--
					}
				}
				calls = append(calls, c.start(r, time.Second))
			}
			ended := task.Await(time.Minute, func() bool { return !slices.ContainsFunc(calls, (*call).open) })
			s.require(ended, "a request did not end", func() string { return fmt.Sprintf("%+v", requests) })
		})
	})
}
