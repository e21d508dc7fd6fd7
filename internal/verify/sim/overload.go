package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// flood is the ledger of the requests that overload the cluster. The takes have time-outs, so they are given up
// while they are held back, on their way, or done. outs are listed by their tuples' numbers.
type flood struct {
	client      *client
	outs, takes []*call
	// hasPiledUp is set once a flood has met another. Only then can the takes fill a gateway's memory, and be refused.
	hasPiledUp bool
}

func floodFields(kind, number any) []any { return []any{kind, number, 0.5, 0.5, 0.5, 0.5, 0.5} }

func floodTuple(kind, number any) []byte { return encode(floodFields(kind, number)...) }

// overload sends more requests at once than a gateway lets through, while the victim's turns are long and it leaves some clients unread.
func (s *simulation) overload(t *world.Task, v *server) {
	f := &s.flood
	f.hasPiledUp = f.hasPiledUp || slices.ContainsFunc(f.takes, (*call).open)
	if f.client == nil {
		f.client = s.newClient()
	}
	freeSlots := limits.Slots
	for _, c := range f.client.calls {
		if c.open() {
			freeSlots--
		}
	}
	for range min(threshold.Of(1200, 60), freeSlots/2) {
		s.addToFlood()
	}
	for _, c := range s.clients {
		if conn := c.conn; conn != nil && conn.welcomed && conn.server == v && s.Chance(0.3) {
			conn.holdBack(s.Between(0, 2*leaveAfter))
		}
	}
	for range 20 {
		turn := s.Between(10*time.Millisecond, 80*time.Millisecond)
		if life, n := v.Life(), v.node; life != nil {
			life.Post(func() { n.NoteTurn(turn) })
			s.After(turn, life.Freeze())
		}
		t.Sleep(turn+time.Millisecond, turn+2*time.Millisecond)
	}
}

func (s *simulation) addToFlood() {
	f := &s.flood
	patience := func() time.Duration {
		return s.Between(0, world.Pick(s.World, 5*time.Millisecond, 100*time.Millisecond, time.Second))
	}
	out := wire.Request{Op: wire.OpOut, Space: s.space, Tuples: floodTuple("flood", len(f.outs))}
	take := wire.Request{Op: wire.OpIn, Space: s.space, Pattern: floodTuple("flood", tuple.Int)}
	if s.Chance(0.05) {
		take.Pattern = floodTuple(tuple.String, tuple.Int)
	}
	if s.Chance(0.05) {
		take.Name = s.newName()
	}
	f.outs, f.takes = append(f.outs, f.client.start(out, forever)), append(f.takes, f.client.start(take, patience()))
}

// auditFlood checks that each stored tuple exists once, and that no request which timed out has changed anything.
func (s *simulation) auditFlood(t *world.Task, c *client) {
	f := &s.flood
	if f.client == nil {
		return
	}
	found := c.scan(t, floodFields("flood", tuple.Int)...)
	for _, take := range f.takes {
		switch code := errcode.Code(take.wait(t).Code); {
		case code == "":
			found = append(found, decodeAll(take.reply.Tuples)...)
		case code == errcode.Timeout, code == errcode.DiskFull, code == errcode.Overloaded && f.hasPiledUp:
			s.counts["takes given up in a flood"]++
		default:
			s.unexpected("a take in a flood", take.reply)
		}
	}
	copies := make([]int, len(f.outs))
	for _, values := range found {
		copies[values[1].(int64)]++
	}
	for number, out := range f.outs {
		code, wanted := out.wait(t).Code, 0
		switch errcode.Code(code) {
		case "":
			wanted = 1
		case errcode.DiskFull:
		default:
			s.unexpected("an out in a flood", out.reply)
		}
		s.require(copies[number] == wanted, "an overload has lost or doubled a tuple", func() string {
			return fmt.Sprintf("number %d exists %d times after the answer %q", number, copies[number], code)
		})
	}
}

// clearFlood audits the floods so far, and removes what they have left.
func (s *simulation) clearFlood(t *world.Task, c *client) {
	s.auditFlood(t, c)
	s.flood.outs, s.flood.takes = nil, nil
	take := wire.Request{Op: wire.OpInp, Space: s.space, Pattern: floodTuple("flood", tuple.Int), Max: limits.BatchTuples}
	for c.do(t, take).Count > 0 {
		s.counts["batches cleared after a flood"]++
	}
}
