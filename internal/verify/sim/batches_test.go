package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// tupleOn returns a tuple that the shard holds.
func (s *simulation) tupleOn(shard uint32) []byte {
	placement := tuple.Placement{Space: s.space, Shards: uint32(s.shape.shards)}
	for i := 0; ; i++ {
		encoded := encode(fmt.Sprint("t", i))
		if fields := tuple.Fields(encoded, nil); placement.Shard(fields, tuple.AppendSignature(nil, fields)) == shard {
			return encoded
		}
	}
}

// A refusal promises that nothing changed, so one shard's must not speak for a whole batch.
func TestABatchThatOneShardRefusesHasAnUnknownOutcome(t *testing.T) {
	for refusing := range uint32(2) {
		for _, forgotten := range []bool{false, true} {
			var code string
			playOnSmallCluster(t, 1, 1, 2, func(s *simulation, task *world.Task, c *client) {
				refused, other := s.tupleOn(refusing), s.tupleOn(1-refusing)
				s.newClient().must(task, wire.Request{Op: wire.OpOut, Tuples: refused, Name: "used"})
				if forgotten { // the other shard has seen a later request of the batch's slot
					c.must(task, wire.Request{Op: wire.OpOut, Tuples: other})
					c.must(task, wire.Request{Op: wire.OpOut, Tuples: other})
					c.moveTo(s.servers[0])
					c.calls[0].request.Seq = 0
				}
				code = c.do(task, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: append(refused, other...), Name: "used"}).Code
			})
			require.EqualValues(t, errcode.OutcomeUnknown, code, "shard %d refuses; the other has forgotten: %v", refusing, forgotten)
		}
	}
}
