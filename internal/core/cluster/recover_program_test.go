package cluster_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAnOlderProgramsRecoveryIsRefusedBeforeAnyNodePauses(t *testing.T) {
	r, left, _ := loseSecondCount(t, 2)
	for _, supports := range []uint32{0, wire.LatestVersion - 1} {
		older := r.recovery(left[0])
		ask := older.Ask
		older.Ask = func(addr, command string, request, reply any) error {
			require.Equal(t, admin.InspectNode, command)
			if addr == left[0].Addr() { // It answers as a node would that has yet to be upgraded.
				return ask(addr, command, request, reply)
			}
			if supports == 0 {
				return ask(addr, command, nil, reply)
			}
			return ask(addr, command, map[string]uint32{"supports": supports}, reply)
		}
		_, err := older.Run()
		require.ErrorContains(t, err, "this program is older")
	}
	require.ErrorContains(t, r.admin(left[0], admin.PauseNode, json.RawMessage(`{"ballot":1}`), nil), "this program is older")
	require.True(t, r.recover(left[0]).Needed)
}
