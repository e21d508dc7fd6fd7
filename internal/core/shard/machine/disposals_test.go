package machine

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

func TestNoEntryDeletesAllTheStatesOfADroppedSpace(t *testing.T) {
	const jobs = 3 * valuesPerDisposal
	r, space := newScriptRig(t, variant{}), spaceNamed("main")
	do := func(verb string, args ...string) {
		scriptVerbs[verb](r, &step{verb: verb, args: args, options: map[string]string{"large": "yes"}})
	}
	for i := range jobs {
		name := fmt.Sprint("c", i)
		do("out", fmt.Sprintf("job(%d)", i))
		do("claim", name, "job(?)")
		do("save", name, "s")
	}
	m := r.shards[0]
	stateBytes := m.ValueBytes(command.StateSpace(space)) / jobs
	require.NotZero(t, stateBytes)
	left := func() uint64 { return m.ValueBytes(command.StateSpace(space)) / stateBytes }

	r.run(0, &command.Drop{Space: space})
	r.checkpoint()
	r.crash()
	m = r.shards[0]
	for before := uint64(jobs); before > 0; before = left() {
		require.LessOrEqual(t, before-left(), uint64(valuesPerDisposal))
		delivered, _ := m.Outboxes.Positions(0)
		r.run(0, m.Outboxes.Delivery(0, delivered, math.MaxInt))
		r.run(0, &command.Delivered{To: 0, Through: m.Outboxes.Received(0)})
		require.Equal(t, before-valuesPerDisposal, left())
	}
}
