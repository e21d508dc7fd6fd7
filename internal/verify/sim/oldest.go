package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// An update changes the oldest match. These rounds give a pattern several matches, ("rank",
// round, score, true), behind tuples that do not match. Each has one right result, in whichever
// order its concurrent requests take effect.

func (s *simulation) startOldestMatches(t *world.Task, c *client) {
	s.pinOrder(t, s.space, ranks(0, 0))
	c.insist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: ranks(-1, make([]int, world.Pick(s.World, 1, 10, 200))...)})
	round := 0
	s.actor(s.newClient(), func(t *world.Task, c *client) {
		round++
		world.Pick(s.World, s.addToEach, s.raiseTheOldest)(t, c, round)
		s.counts["rounds of updates"]++
		t.Sleep(0, 300*time.Millisecond)
	})
}

func ranks(round int, scores ...int) (batch []byte) {
	for _, score := range scores {
		batch = append(batch, encode("rank", round, score, true)...)
	}
	return batch
}

func anyRank(round int) []byte { return encode("rank", round, tuple.Int, true) }

// addToEach sends as many adds as there are matches, so each match must get one.
func (s *simulation) addToEach(t *world.Task, c *client, round int) {
	add := wire.Update{Kind: wire.Add, Pattern: anyRank(round), Field: 2, Operand: encode(1)}
	steps := slices.Repeat([]wire.Request{{Op: wire.OpUpdate, Space: s.space, Updates: []wire.Update{add}}}, 3)
	s.insistOnAll(t, c, slices.Insert(steps, s.Rand.IntN(4), wire.Request{Op: wire.OpOut, Space: s.space, Tuples: ranks(round, 0, 10, 20)}))
	s.expectScores(t, c, round, 1, 11, 21)
}

// raiseTheOldest has a finish's keep-best beat the oldest match, while newer ones arrive that it would lose to.
func (s *simulation) raiseTheOldest(t *world.Task, c *client, round int) {
	job := encode("ranking", round, 0.0, true)
	c.insist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: job})
	c.insist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: ranks(round, 1)})
	lease := &wire.Lease{Millis: uint64(forever.Milliseconds()), Detached: true}
	claim := c.do(t, wire.Request{Op: wire.OpClaim, Space: s.space, Pattern: job, Lease: lease}).Claims[0]
	keep := wire.Update{Kind: wire.KeepMax, Pattern: anyRank(round), Field: 2, Operand: ranks(round, 50), Initial: ranks(round, 0)}
	newer := wire.Request{Op: wire.OpOut, Space: s.space, Tuples: ranks(round, 100)}
	s.insistOnAll(t, c, []wire.Request{{Op: wire.OpFinish, Space: s.space, Claim: &claim, Updates: []wire.Update{keep}}, newer, newer})
	s.expectScores(t, c, round, 50, 100, 100)
}

// insistOnAll sends requests at nearly the same time, and returns when all have succeeded.
func (s *simulation) insistOnAll(t *world.Task, c *client, requests []wire.Request) {
	pending := len(requests)
	for _, request := range requests {
		s.Spawn(func(t *world.Task) {
			if reply := c.insist(t, request); reply.Code != "" {
				s.unexpected(describe(&request), reply)
			}
			pending--
		})
		t.Sleep(0, world.Pick(s.World, 0, s.Net.Latency))
	}
	t.Await(forever, func() bool { return pending == 0 })
}

// expectScores takes all of a round's matches.
func (s *simulation) expectScores(t *world.Task, c *client, round int, want ...int64) {
	var scores []int64
	for more := true; more; {
		reply := c.do(t, wire.Request{Op: wire.OpInp, Space: s.space, Pattern: anyRank(round), Max: 10})
		if reply.Code != "" {
			s.unexpected("a take of a round's matches", reply)
		}
		for _, rank := range decodeAll(reply.Tuples) {
			scores = append(scores, rank[2].(int64))
		}
		more = reply.Count > 0
	}
	slices.Sort(scores)
	// In a wide bag, the keep-best may meet a newer match on another shard, and lose.
	metAnother := !s.keepsOrder() && slices.Equal(scores, []int64{1, 100, 100})
	s.require(slices.Equal(scores, want) || metAnother, "an update passed over the oldest match", func() string {
		return fmt.Sprintf("round %d left %v, not %v", round, scores, want)
	})
}
