package sim

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// hotTuples is the ledger of ("counter", n), which is updated in place, and of
// ("baton", n), which is taken and put back. A relay, (name, lap, true, true, true), hops
// between shards, and each is written before the last is taken.
type hotTuples struct {
	sums    map[int64]bool
	highest int64
	passes  int
	// lap is the number of the relay's one sure tuple.
	lap int
}

func (s *simulation) startHotTuples(t *world.Task, c *client) {
	s.hot.sums = map[int64]bool{}
	for _, name := range []string{"counter", "baton"} {
		c.insist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: encode(name, 0)})
	}
	c.insist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: relay(0)})
	s.actor(s.newClient(), s.runRelay)
	s.startOldestMatches(t, c)
	for range s.Rand.IntN(4) {
		c := s.newClient()
		s.actor(c, s.add)
		s.actor(c, s.passBaton)
		s.actor(c, s.watchHotTuples)
	}
}

func relay(lap int) []byte { return encode(fmt.Sprint("relay", lap%5), lap, true, true, true) }

func (s *simulation) runRelay(t *world.Task, c *client) {
	t.Sleep(0, 400*time.Millisecond) // a second hop would show a slow probe a match after all
	lap := s.hot.lap
	if reply := c.insist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: relay(lap + 1)}); reply.Code != "" {
		s.unexpected("an out of the relay", reply)
	}
	if reply := c.do(t, wire.Request{Op: wire.OpInp, Space: s.space, Pattern: relay(lap)}); reply.Count != 1 {
		s.unexpected("a take of the relay", reply)
	}
	s.hot.lap++
}

// watchHotTuples does not wait for its reads, so that they go on arriving at a node
// that is frozen or cut off.
func (s *simulation) watchHotTuples(_ *world.Task, c *client) {
	pattern, floor := encode("counter", tuple.Int), s.hot.highest
	if s.Chance(0.6) {
		pattern, floor = encode(tuple.String, tuple.Int, true, true, true), int64(s.hot.lap)
	}
	s.Spawn(func(t *world.Task) {
		reply := c.do(t, wire.Request{Op: wire.OpRdp, Space: s.space, Pattern: pattern})
		if tuples := decodeAll(reply.Tuples); len(tuples) != 1 || tuples[0][1].(int64) < floor {
			s.unexpected(fmt.Sprint("a probe for ", decodeAll(pattern), ", which had reached ", floor, ","), reply)
		}
	})
}

func (s *simulation) add(t *world.Task, c *client) {
	update := wire.Update{Kind: wire.Add, Pattern: encode("counter", tuple.Int), Field: 1, Operand: encode(1)}
	floor := s.hot.highest
	reply := c.start(wire.Request{Op: wire.OpUpdate, Space: s.space, Updates: []wire.Update{update}}, s.someTimeout()).wait(t)
	if reply.Code == string(errcode.Timeout) || reply.Code == string(errcode.DiskFull) {
		return
	}
	tuples := decodeAll(reply.Tuples)
	if len(tuples) != 1 || tuples[0][1].(int64) <= floor || s.hot.sums[tuples[0][1].(int64)] {
		s.unexpected(fmt.Sprint("an add to a counter that had reached ", floor), reply)
		return
	}
	sum := tuples[0][1].(int64)
	s.hot.sums[sum], s.hot.highest = true, max(s.hot.highest, sum)
}

func (s *simulation) passBaton(t *world.Task, c *client) {
	pattern := encode("baton", world.Pick(s.World, tuple.Int, tuple.Any))
	reply := c.start(wire.Request{Op: wire.OpIn, Space: s.space, Pattern: pattern}, s.someTimeout()).wait(t)
	if reply.Code == string(errcode.Timeout) {
		return
	}
	if tuples := decodeAll(reply.Tuples); len(tuples) != 1 || tuples[0][1] != int64(s.hot.passes) {
		s.unexpected(fmt.Sprint("a take of baton ", s.hot.passes), reply)
	}
	s.hot.passes++
	reply = c.insist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: encode("baton", s.hot.passes)})
	if reply.Code != "" {
		s.unexpected("putting the baton back", reply)
	}
}

func (s *simulation) auditHotTuples(t *world.Task, c *client) {
	s.expectOnly(t, c, "counter", len(s.hot.sums))
	s.expectOnly(t, c, "baton", s.hot.passes)
}

func (c *client) createSpace(t *world.Task, space admin.Space) admin.Space {
	if err := json.Unmarshal(c.admin(t, admin.CreateSpace, space), &space); err != nil {
		c.s.Failf("creating a space: %v", err)
	}
	return space
}

// churnSpaces checks that every node knows of a new space, and none serves a dropped one.
func (s *simulation) churnSpaces(t *world.Task, c *client) {
	space := c.createSpace(t, admin.Space{Name: s.newName()})
	if reply := s.anyClient().do(t, wire.Request{Op: wire.OpOut, Space: space.ID, Tuples: encode("x")}); reply.Code != "" && reply.Code != string(errcode.DiskFull) {
		s.unexpected("an out to a new space", reply)
	}
	c.admin(t, world.Pick(s.World, admin.DropSpace, admin.EmptySpace), space)
	request := wire.Request{Op: world.Pick(s.World, wire.OpRdp, wire.OpInp), Space: space.ID, Pattern: encode(tuple.String)}
	if reply := s.anyClient().do(t, request); reply.Code != string(errcode.NoSpace) {
		s.unexpected("a probe of a dropped space", reply)
	}
	t.Sleep(0, time.Second)
}
