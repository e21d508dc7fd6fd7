package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
)

func TestALiveNodeIsNotRemovedByEitherOfItsAddresses(t *testing.T) {
	const id, oldAddr, newAddr = "00000000000000a1", "old:7400", "new:7400"
	moved := Operator{Ask: func(command string, _, reply any) error {
		switch command {
		case admin.ListMembers:
			*reply.(*[]admin.Member) = []admin.Member{{ID: id, Addr: oldAddr, State: admin.Active, Replicas: 3}}
		case admin.GetStatus:
			*reply.(*admin.Status) = admin.Status{Nodes: []admin.NodeStatus{{ID: id, Addr: newAddr, Up: true}}}
		default:
			t.Fatalf("the operator gave the command %q", command)
		}
		return nil
	}}
	for _, addr := range []string{oldAddr, newAddr} {
		require.ErrorContains(t, moved.Remove(addr), "is up and not drained", addr)
	}
}
