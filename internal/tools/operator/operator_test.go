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

func TestAFormerNodesAddressIsRefusedWhileASilentNodeMayHaveMovedThere(t *testing.T) {
	const former, other = "00000000000000a1", "00000000000000b2"
	for _, state := range []admin.MemberState{admin.Removed, admin.Replaced, admin.Draining} {
		t.Run(string(state), func(t *testing.T) {
			var otherIsUp bool
			o := Operator{Ask: func(command string, _, reply any) error {
				switch command {
				case admin.ListMembers:
					*reply.(*[]admin.Member) = []admin.Member{{ID: other, Addr: "b:7400", State: admin.Active, Replicas: 3}, {ID: former, Addr: "a:7400", State: state}}
				case admin.GetStatus:
					nodes := []admin.NodeStatus{{ID: other, Addr: "b:7400", Up: otherIsUp}}
					if state == admin.Draining {
						nodes = append(nodes, admin.NodeStatus{ID: former, Addr: "a:7400"})
					}
					*reply.(*admin.Status) = admin.Status{Nodes: nodes}
				}
				return nil
			}}
			require.ErrorContains(t, o.Remove("a:7400"), "b:7400")
			require.ErrorContains(t, o.Drain("a:7400"), "b:7400")
			require.NoError(t, o.Remove(former))
			otherIsUp = true
			require.NoError(t, o.Remove("a:7400"))
		})
	}
}

func TestAStatusFromANodeThatLagsDoesNotDecideWhoHasAnAddress(t *testing.T) {
	const old, successor, addr = "00000000000000a1", "00000000000000b2", "a:7400"
	newcomer := admin.Member{ID: successor, Addr: addr, State: admin.Active, Replicas: 3}
	for name, members := range map[string][]admin.Member{
		"the old node has moved": {{ID: old, Addr: "b:7400", State: admin.Active, Replicas: 3}},
		"another node has come":  {newcomer, {ID: old, Addr: addr, State: admin.Removed}},
	} {
		t.Run(name, func(t *testing.T) {
			o := Operator{Ask: func(command string, _, reply any) error {
				switch command {
				case admin.ListMembers:
					*reply.(*[]admin.Member) = members
				case admin.GetStatus:
					*reply.(*admin.Status) = admin.Status{Nodes: []admin.NodeStatus{{ID: old, Addr: addr}}}
				default:
					t.Fatalf("the operator gave the command %q", command)
				}
				return nil
			}}
			require.ErrorContains(t, o.Remove(addr), "try again")
			require.ErrorContains(t, o.Drain(addr), "try again")
		})
	}
}

func TestAnAddressIsNotFreedIfItsMachineHasJoinedAgainMeanwhile(t *testing.T) {
	const old, addr = "00000000000000a1", "a:7400"
	for name, c := range map[string]struct {
		retire   func(Operator, string) error
		replicas int
	}{
		"a removal that waits":         {Operator.Remove, 1},
		"a removal that need not wait": {Operator.Remove, 0},
		"a drain":                      {Operator.Drain, 1},
	} {
		t.Run(name, func(t *testing.T) {
			members := []admin.Member{{ID: old, Addr: addr, State: admin.Removed, Replicas: c.replicas}}
			o := Operator{Ask: func(command string, _, reply any) error {
				switch command {
				case admin.ListMembers:
					*reply.(*[]admin.Member) = members
				case admin.DrainNode, admin.RemoveNode:
					members = []admin.Member{{ID: "00000000000000b2", Addr: addr, State: admin.Active}, {ID: old, Addr: addr, State: admin.Removed}}
				}
				return nil
			}}
			err := c.retire(o, addr)
			require.ErrorAs(t, err, &UnfinishedError{})
			require.ErrorContains(t, err, "00000000000000b2")
			require.NoError(t, o.Remove(old), "an ID names one member, and not its machine")
		})
	}
}
