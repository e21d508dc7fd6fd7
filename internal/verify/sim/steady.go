package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// The tuples ("steady", number, updates, 0.5, 0.5) are never taken. Clients keep moving them between priorities and
// updating them, and every scan, count and top beside that must see each just once.

const steadyTuples = 24

func steadyPattern(number any) []byte { return encode("steady", number, tuple.Int, 0.5, 0.5) }

func (s *simulation) startSteady(t *world.Task, c *client) {
	var outs []wire.Request
	for number := range steadyTuples {
		outs = append(outs, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: encode("steady", number, 0, 0.5, 0.5)})
	}
	s.insistOnAll(t, c, outs)
	s.actor(s.newClient(), func(t *world.Task, c *client) {
		request := wire.Request{Space: s.space, Pattern: steadyPattern(s.someSteady()), ToPriority: new(s.somePriority())}
		for s.move(t, c, request).Count > 0 {
			t.Sleep(0, s.Net.Latency)
		}
	})
	s.actor(s.newClient(), func(t *world.Task, c *client) {
		add := wire.Update{Kind: wire.Add, Pattern: steadyPattern(s.Rand.IntN(steadyTuples)), Field: 2, Operand: encode(1)}
		s.insistOnAll(t, c, []wire.Request{{Op: wire.OpUpdate, Space: s.space, Updates: []wire.Update{add}}})
	})
	s.actor(s.newClient(), s.readSteady)
}

// someSteady returns a field that matches the numbers of all of them.
func (s *simulation) someSteady() any {
	return world.Pick[any](s.World, tuple.Int, tuple.Where(tuple.Int).Ge(0))
}

func (s *simulation) readSteady(t *world.Task, c *client) {
	request := wire.Request{Op: world.Pick(s.World, wire.OpScan, wire.OpCount, wire.OpTop), Space: s.space, Pattern: steadyPattern(s.someSteady())}
	var reply *wire.Reply
	var seen [][]any
	switch request.Op {
	case wire.OpScan:
		request.Max, request.Split = 2, s.Chance(0.5)
		if seen, reply = c.scanPages(t, request); reply.Code == string(errcode.ScanLost) {
			s.require(s.mayLoseViews(), "a scan has lost its place with no cause", func() string { return reply.Message })
			return
		}
	case wire.OpTop:
		request.Max, request.Field = steadyTuples, 1
		reply = c.do(t, request)
		seen = decodeAll(reply.Tuples)
	default:
		reply = c.do(t, request)
	}
	var numbers []int64
	for _, values := range seen {
		numbers = append(numbers, values[1].(int64))
	}
	slices.Sort(numbers)
	isRight := len(numbers) == steadyTuples && len(slices.Compact(slices.Clone(numbers))) == steadyTuples
	if request.Op == wire.OpCount {
		isRight = reply.Count == steadyTuples
	}
	s.require(isRight, "a read beside steering has missed or repeated a tuple", func() string {
		return fmt.Sprintf("%s ended with %q, the count %d and the numbers %v", describe(&request), reply.Code, reply.Count, numbers)
	})
	s.counts[opNames[request.Op]+"s beside steering"]++
	t.Sleep(0, 100*time.Millisecond)
}

// mayLoseViews reports whether the run has had an earlier release or a full disk, or keeps only a few views.
func (s *simulation) mayLoseViews() bool {
	return s.supports != nil || s.counts["fault: nearly full disk"]+s.counts["fault: full disk"] > 0 || threshold.Small
}
