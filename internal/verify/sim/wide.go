package sim

import (
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// These workloads run only beside changing spans. Each keeps a bag nearly empty, so that its parts keep closing, and has
// one tuple or job that must never be overlooked.

// wideWork is their ledger.
type wideWork struct {
	// hop is the number of the one sure tuple ("hop", number, adds). The next is written before it is taken.
	hop int
	// adds counts those that were acknowledged, and addsTaken those that left with their tuples.
	adds, addsTaken int64
	// turn counts the finishes of a job that goes round circleStages.
	turn int
	// freshBags and loners count the rounds of wide_rounds.go, and elsewhere is a space that those move tuples to.
	freshBags, loners int
	elsewhere         uint64
	started           []wideWorkload
}

var circleStages = []string{"first stage", "second stage"}

// apartFields pads a tuple or pattern to a length that no other workload has.
func apartFields(first, second, third any) []any {
	return []any{first, second, third, true, true, true}
}

func apart(first, second, third any) []byte { return encode(apartFields(first, second, third)...) }

func hop(number, adds any) []byte { return apart("hop", number, adds) }

func turns(count any) []byte { return apart("turns", count, "") }

func stageJob(turn int, field any) []byte {
	return apart(circleStages[turn%len(circleStages)], field, 0.5)
}

// spreadSingles gives the single tuples of the other workloads a chance to lie in parts.
func (s *simulation) spreadSingles(t *world.Task, c *client) {
	if !s.isWide() {
		return
	}
	s.widen(t, encode("counter", 0), encode("steady", 0, 0, 0.5, 0.5))
	for _, first := range [][]byte{encode("total", 0), encode("best", -1), encode("setting", 0)} {
		if s.Chance(0.7) {
			s.outWide(t, c, first)
		}
	}
}

func (s *simulation) outWide(t *world.Task, c *client, first []byte) {
	s.widen(t, first)
	s.insistOnAll(t, c, []wire.Request{{Op: wire.OpOut, Space: s.space, Tuples: first}})
}

func (s *simulation) startHop(t *world.Task, c *client) {
	s.outWide(t, c, hop(0, 0))
	// A second hop would show a slow probe a match after all.
	gap := world.Pick(s.World, 5*s.pace, 400*time.Millisecond)
	s.actor(s.newClient(), func(t *world.Task, c *client) {
		t.Sleep(0, gap)
		s.runHop(t, c)
	})
	for range 2 {
		s.actor(s.newClient(), s.probeHop)
		s.actor(s.newClient(), s.addToHop)
	}
}

func (s *simulation) startCircle(t *world.Task, c *client) {
	s.outWide(t, c, stageJob(0, 0))
	s.outWide(t, c, turns(0))
	s.actor(s.newClient(), s.circle)
	for range 2 {
		s.actor(s.newClient(), s.awaitCircle)
	}
}

func (s *simulation) runHop(t *world.Task, c *client) {
	w := &s.wideWork
	s.insistOnAll(t, c, []wire.Request{{Op: wire.OpOut, Space: s.space, Tuples: hop(w.hop+1, 0)}})
	reply := c.do(t, wire.Request{Op: wire.OpInp, Space: s.space, Pattern: hop(w.hop, tuple.Int)})
	if reply.Count != 1 {
		s.unexpected("a take of the hop", reply)
		return
	}
	w.hop, w.addsTaken = w.hop+1, w.addsTaken+decodeAll(reply.Tuples)[0][2].(int64)
}

func (s *simulation) probeHop(t *world.Task, c *client) {
	floor := int64(s.wideWork.hop)
	reply := c.do(t, wire.Request{Op: wire.OpRdp, Space: s.space, Pattern: hop(tuple.Int, tuple.Int)})
	if tuples := decodeAll(reply.Tuples); len(tuples) != 1 || tuples[0][1].(int64) < floor {
		s.unexpected(fmt.Sprint("a probe for the hop, which had reached ", floor, ","), reply)
	}
}

// addToHop always has a match, so it must never create its initial tuple.
func (s *simulation) addToHop(t *world.Task, c *client) {
	add := wire.Update{Kind: wire.Add, Pattern: hop(tuple.Int, tuple.Int), Field: 2, Operand: encode(1), Initial: hop(-1, 0)}
	floor := int64(s.wideWork.hop)
	reply := c.start(wire.Request{Op: wire.OpUpdate, Space: s.space, Updates: []wire.Update{add}}, s.someTimeout()).wait(t)
	switch tuples := decodeAll(reply.Tuples); {
	case reply.Code == string(errcode.Timeout), reply.Code == string(errcode.DiskFull):
	case len(tuples) != 1 || tuples[0][1].(int64) < floor:
		s.unexpected(fmt.Sprint("an add to the hop, which had reached ", floor, ","), reply)
	default:
		s.wideWork.adds++
		s.counts["adds to a hopping tuple"]++
	}
}

// circle finishes the job into its next stage, and counts its turns in a tuple that may lie in a part.
func (s *simulation) circle(t *world.Task, c *client) {
	turn, lease := s.wideWork.turn, &wire.Lease{Millis: uint64(forever.Milliseconds()), Detached: true}
	claim := c.do(t, wire.Request{Op: wire.OpClaim, Space: s.space, Pattern: stageJob(turn, tuple.Int), Lease: lease})
	if jobs := decodeAll(claim.Tuples); len(jobs) != 1 || jobs[0][1] != int64(turn) {
		s.unexpected(fmt.Sprint("the claim of turn ", turn), claim)
		return
	}
	t.Sleep(0, s.pace)
	count := wire.Update{Kind: wire.Add, Pattern: turns(tuple.Int), Field: 1, Operand: encode(1), Initial: turns(0)}
	finish := wire.Request{Op: wire.OpFinish, Space: s.space, Claim: &claim.Claims[0], Tuples: stageJob(turn+1, turn+1), Updates: []wire.Update{count}}
	if reply := c.insist(t, finish); reply.Code != "" {
		s.unexpected("the finish of a turn", reply)
	}
	c.forget(heldJob{claim: claim.Claims[0]})
	s.wideWork.turn++
	if reply := c.do(t, wire.Request{Op: wire.OpRdp, Space: s.space, Pattern: count.Pattern}); string(reply.Tuples) != string(turns(turn+1)) {
		s.unexpected(fmt.Sprint("a read of the turns after finish ", turn+1), reply)
	}
}

func (s *simulation) awaitCircle(t *world.Task, c *client) {
	first := s.Rand.IntN(len(circleStages))
	wait := wire.Request{Op: wire.OpWait, Space: s.space, Pattern: stageJob(first, tuple.Int), After: wire.Templates{stageJob(first+1, tuple.Int)}}
	if reply := c.start(wait, s.someTimeout()).wait(t); reply.Code != string(errcode.Timeout) {
		s.unexpected("a wait for a job that never ends", reply)
	}
	s.counts["waits beside a circling job"]++
}

// raceToCreate has several adds meet a bag that is empty, or gets a tuple meanwhile. Only the first may create one.
func (s *simulation) raceToCreate(t *world.Task, c *client) {
	const adds, head = 3, 100
	pattern := apart("tally", tuple.Int, tuple.Int)
	add := wire.Update{Kind: wire.Add, Pattern: pattern, Field: 2, Operand: encode(1), Initial: apart("tally", 0, 0)}
	pending, written, sum := 0, 0, int64(adds)
	race := func(request wire.Request) {
		pending++
		s.Spawn(func(t *world.Task) {
			t.Sleep(0, 4*s.Net.Latency)
			s.insistOnAll(t, s.anyClient(), []wire.Request{request})
			pending--
		})
	}
	for range adds {
		race(wire.Request{Op: wire.OpUpdate, Space: s.space, Updates: []wire.Update{add}})
	}
	if s.Chance(0.5) {
		race(wire.Request{Op: wire.OpOut, Space: s.space, Tuples: apart("tally", 1, head)})
		written, sum = 1, sum+head
	}
	t.Await(forever, func() bool { return pending == 0 })
	var taken [][]any
	for more := true; more; {
		reply := c.do(t, wire.Request{Op: wire.OpInp, Space: s.space, Pattern: pattern, Max: 10})
		taken, more = append(taken, decodeAll(reply.Tuples)...), reply.Count > 0
	}
	for _, values := range taken {
		sum -= values[2].(int64)
	}
	s.require(sum == 0 && len(taken) <= 1+written, "racing adds were lost, repeated or split", func() string { return fmt.Sprint(taken) })
	s.counts["races to create"]++
	t.Sleep(0, 5*s.pace)
}

func (s *simulation) auditHop(t *world.Task, c *client) {
	w := &s.wideWork
	hops := c.scan(t, apartFields("hop", tuple.Int, tuple.Int)...)
	s.require(len(hops) == 1 && hops[0][1] == int64(w.hop) && hops[0][2] == w.adds-w.addsTaken, "the books do not balance", func() string {
		return fmt.Sprintf("the hop should be %+v, and is %v", *w, hops)
	})
}

func (s *simulation) auditCircle(t *world.Task, c *client) {
	w := &s.wideWork
	jobs := c.scan(t, apartFields(tuple.String, tuple.Int, 0.5)...)
	s.require(len(jobs) == 1 && jobs[0][1] == int64(w.turn), "the books do not balance", func() string {
		return fmt.Sprintf("the circling job should be in turn %d, and is %v", w.turn, jobs)
	})
}
