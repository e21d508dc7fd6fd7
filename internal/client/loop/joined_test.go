package loop

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestOnlyFinishesWhoseOrderIsKeptAreJoined(t *testing.T) {
	row := func(values ...any) []byte {
		encoded, err := tuple.Append(nil, values...)
		require.NoError(t, err)
		return encoded
	}
	best := func(kind wire.UpdateKind, score int) []wire.Update {
		return []wire.Update{{Kind: kind, Pattern: row("best", tuple.Int), Field: 1, Operand: row("best", score), Initial: row("best", 0)}}
	}
	join := func(second ending) (request wire.Request, joined bool) {
		var s settlement
		s.add(&ending{claim: &claimed.Job{}, kind: wire.EndFinish, effects: claimed.Effects{Tuples: row("result", 1), Updates: best(wire.KeepMax, 1)}})
		second.claim = &claimed.Job{ID: wire.ClaimID{Secret: 1}}
		s.add(&second)
		joined = s.join(&request)
		return request, joined
	}
	request, joined := join(ending{kind: wire.EndFinish, effects: claimed.Effects{Tuples: row("other", 2), Updates: best(wire.KeepMax, 2)}})
	require.True(t, joined)
	require.Equal(t, []wire.Group{{Ending: wire.EndFinish, Claims: []uint64{0, 1}, TupleBytes: 17, Updates: 1}}, request.Groups)
	require.Equal(t, slices.Concat(row("best", 1), row("best", 2)), request.Updates[0].Operand)

	for why, effects := range map[string]claimed.Effects{
		"no update":                  {},
		"another update":             {Updates: best(wire.KeepMin, 2)},
		"a tuple that it could meet": {Tuples: slices.Concat(row("result", 2), row("best", 9)), Updates: best(wire.KeepMax, 2)},
		"a schedule":                 {Tuples: wire.Schedule{Priority: 1}.Before(row("result", 2)), Updates: best(wire.KeepMax, 2)},
	} {
		_, joined = join(ending{kind: wire.EndFinish, effects: effects})
		require.False(t, joined, why)
	}
	require.False(t, commute(nil, slices.Concat(best(wire.KeepMax, 1), best(wire.Add, 1))), "two updates of one tuple")
}
