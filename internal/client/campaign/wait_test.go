package campaign

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAWaitCountsOnlyIfJobsMayBeParked(t *testing.T) {
	for lack, want := range map[wire.Lack][]wire.Op{wire.LacksParked: {wire.OpWait}, wire.LacksOtherNumbers: {wire.OpWait, wire.OpCount}} {
		var ops []wire.Op
		_, err := Wait(wire.Request{Op: wire.OpWait}, func(r *wire.Request) (wire.Reply, error) {
			ops = append(ops, r.Op)
			return wire.Reply{Lacks: lack}, nil
		})
		require.NoError(t, err)
		require.Equal(t, want, ops)
	}
}
