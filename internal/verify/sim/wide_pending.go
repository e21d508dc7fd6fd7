package sim

import (
	"fmt"
	"io"
	"time"

	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// RunPendingUpdates is RunWide for finishes that update several rows of one table.
func RunPendingUpdates(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, func(s *simulation, t *world.Task) {
		s.playWide(t, []wideWorkload{repeating((*simulation).updateRowsInOrder, 3)})
	})
}

// updateRowsInOrder has a finish raise rows that are anywhere or nowhere yet, while another client reads them backwards.
func (s *simulation) updateRowsInOrder(t *world.Task, c *client) {
	must := func(t *world.Task, c *client, request wire.Request) *wire.Reply {
		request.Space = s.space
		return c.mustInsist(t, request)
	}
	row := func(key int, value any) []byte { return encode("row", int64(c.id), key, value) }
	s.widen(t, row(0, 0))
	updates := make([]wire.Update, 2+s.Rand.IntN(4))
	for key := range updates {
		if updates[key] = rule.Update(wire.Add, 3, tuple.Fields(row(key, 1), nil)); s.Chance(0.7) {
			must(t, c, wire.Request{Op: wire.OpOut, Tuples: row(key, 0)})
		}
	}
	job := encode(fmt.Sprint("rowing ", s.Rand.IntN(4)), int64(c.id))
	must(t, c, wire.Request{Op: wire.OpOut, Tuples: job})
	claim := must(t, c, wire.Request{Op: wire.OpClaim, Pattern: job, Lease: &wire.Lease{Millis: uint64(forever.Milliseconds()), Detached: true}}).Claims[0]
	c.forget(heldJob{claim: claim})

	reader, isFinished := s.newClient(), false
	s.atOnce(t, 20*time.Millisecond, func(t *world.Task) {
		must(t, c, wire.Request{Op: wire.OpFinish, Claim: &claim, Updates: updates})
		isFinished = true
	}, func(t *world.Task) {
		for isLast := false; !isLast; t.Sleep(0, 5*time.Millisecond) {
			isLast = isFinished
			for key, mustBeRaised := len(updates)-1, isLast; key >= 0; key-- {
				isRaised := len(must(t, reader, wire.Request{Op: wire.OpRdp, Pattern: row(key, 1)}).Tuples) > 0
				s.require(isRaised || !mustBeRaised, "the updates of a finish ran out of order, or after its answer", func() string { return fmt.Sprint("row ", key) })
				mustBeRaised = isRaised
			}
		}
	})
	s.dismiss([]*client{reader})
	for key := range updates {
		if reply := must(t, c, wire.Request{Op: wire.OpInp, Pattern: row(key, tuple.Int), Max: 2}); string(reply.Tuples) != string(row(key, 1)) {
			s.unexpected("the take of a raised row", reply)
		}
	}
	s.counts["finishes with several rows"]++
}
