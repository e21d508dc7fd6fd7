// Package operator takes nodes out of a cluster. Success from Drain or Remove means that the
// node's machine may be switched off and wiped at once: no group needs it, and none will again.
// A machine that has come up without its disk has had several members, so all those at its address count.
// The command line, the simulation and the fault check all run this code.
package operator

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// Operator is a connection to a cluster.
type Operator struct {
	// Ask runs a command of package admin on any node. reply may be nil.
	Ask func(command string, request, reply any) error
	// Pause is called between two looks at a node that is leaving. An error ends the wait.
	Pause func(leaving admin.Member) error
}

// UnfinishedError says that the node has been told to leave, but may still be needed.
type UnfinishedError struct{ Cause error }

func (e UnfinishedError) Error() string { return e.Cause.Error() }
func (e UnfinishedError) Unwrap() error { return e.Cause }

// Drain moves the replicas of the node at addr to others, and waits until it holds none.
func (o Operator) Drain(addr string) error {
	member, _, err := o.find(addr)
	switch {
	case err != nil:
		return err
	case member.State == admin.Replaced:
		return errReplaced(member)
	case member.State == admin.Removed && member.Replicas == 0:
		return fmt.Errorf("the node at %s has been removed already", addr)
	}
	if member, err = o.retire(member, admin.DrainNode); err != nil {
		return err
	} else if member.State == admin.Replaced {
		return UnfinishedError{errReplaced(member)}
	}
	return o.requireFree(addr, member.ID, admin.Active)
}

// Remove takes the node with this address or ID out of the cluster, and waits until others have
// all its replicas. An address is refused while its node is up and not drained.
func (o Operator) Remove(name string) error {
	member, up, err := o.find(name)
	switch {
	case err != nil:
		return err
	case up && member.State == admin.Replaced:
		return errReplaced(member)
	case up && isAddr(name) && (member.State == admin.Active || member.Replicas > 0):
		return fmt.Errorf("the node at %s is up and not drained; run `shardline node drain %[1]s` first, "+
			"or name it by its ID, %s", name, member.ID)
	}
	switch member, err = o.retire(member, admin.RemoveNode); {
	case err != nil:
		return err
	case member.succeeded:
		return UnfinishedError{errReplaced(member)}
	case isAddr(name):
		return o.requireFree(name, member.ID, admin.Active, admin.Draining)
	}
	return nil
}

// requireFree is the last step of a command that was given an address. The address was resolved at the command's
// start, and its machine may have joined as another member since. No other member there may hold replicas, or be in one of these states.
func (o Operator) requireFree(addr, retired string, inUse ...admin.MemberState) error {
	var members []admin.Member
	if err := o.Ask(admin.ListMembers, nil, &members); err != nil {
		return UnfinishedError{err}
	}
	for _, m := range members {
		if m.Addr == addr && m.ID != retired && (m.Replicas > 0 || slices.Contains(inUse, m.State)) {
			return UnfinishedError{fmt.Errorf("the machine at %s is still in the cluster, as node %s", addr, m.ID)}
		}
	}
	return nil
}

// machine is a member, whose Replicas include those of the other data folders that have run at its address.
type machine struct {
	admin.Member
	// succeeded is set if the member was replaced by one that has not been removed.
	succeeded bool
}

// machineOf leaves out a member that has moved to a dead one's address, since neither replaced the other.
func machineOf(member admin.Member, members []admin.Member) machine {
	m := machine{Member: member}
	for _, other := range members {
		switch {
		case other.Addr != member.Addr || other.ID == member.ID:
		case other.State == admin.Replaced, member.State == admin.Replaced && other.State == admin.Removed:
			m.Replicas += other.Replicas
		case member.State == admin.Replaced:
			m.succeeded = true
		}
	}
	return m
}

func errReplaced(member machine) error {
	if member.succeeded {
		return fmt.Errorf("another data folder has taken the place of node %s at %s; to free that machine, give its address", member.ID, member.Addr)
	}
	return fmt.Errorf("the node at %s is being replaced, and its machine may join again as a new node; "+
		"try again once `shardline status` lists that one", member.Addr)
}

func isAddr(name string) bool { return strings.Contains(name, ":") }

// retire gives the command, and waits until the catalog says that no group needs the member. From then
// on none does. It goes by ID, so that the node that was checked is the one that leaves.
func (o Operator) retire(member machine, command string) (machine, error) {
	give := func() error { return o.Ask(command, admin.NodeRef{Node: member.ID}, nil) }
	obeys := func() bool {
		return member.State != admin.Active && (command == admin.DrainNode || member.State != admin.Draining)
	}
	err := give()
	if err != nil || member.State != admin.Active && member.Replicas == 0 {
		return member, err
	}
	for {
		var members []admin.Member
		err = o.Ask(admin.ListMembers, nil, &members)
		if i := slices.IndexFunc(members, func(m admin.Member) bool { return m.ID == member.ID }); i >= 0 {
			member = machineOf(members[i], members)
			switch {
			case !obeys(): // it was replaced, and has got its place back
				err = give()
			case member.Replicas == 0:
				return member, nil
			}
		}
		if err == nil || !errcode.From(err).Code.Refusal() {
			err = o.Pause(member.Member)
		}
		if err != nil {
			return member, UnfinishedError{err}
		}
	}
}

// find returns the member with this address or ID, and whether it answers. A node that has left is found too.
func (o Operator) find(name string) (member machine, up bool, err error) {
	var members []admin.Member
	var status admin.Status
	if err = o.Ask(admin.ListMembers, nil, &members); err != nil {
		return member, false, err
	}
	if err = o.Ask(admin.GetStatus, nil, &status); err != nil {
		return member, false, err
	}
	if disagreeOn(name, members, status.Nodes) {
		return member, false, fmt.Errorf("the nodes do not yet agree on which of them has the address %s; try again", name)
	}
	// A status knows of a node's new address sooner than the catalog does.
	nodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(node admin.NodeStatus) bool { return node.Addr != name && node.ID != name })
	if len(nodes) > 1 {
		return member, false, errShared(name, nodes)
	}
	named := func(m admin.Member) bool { return m.Addr == name || m.ID == name }
	if len(nodes) == 1 {
		named = func(m admin.Member) bool { return m.ID == nodes[0].ID }
	}
	silent := slices.IndexFunc(status.Nodes, func(node admin.NodeStatus) bool {
		return !node.Up && slices.ContainsFunc(members, func(m admin.Member) bool { return m.ID == node.ID && m.Replicas > 0 })
	})
	switch i := slices.IndexFunc(members, named); {
	case i >= 0:
		// The name may be the address that the node has just left, so its ID decides whether it is up.
		up = slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.ID == members[i].ID && node.Up })
		member = machineOf(members[i], members)
		if hasLeft := member.State != admin.Active && member.Replicas == 0; hasLeft && !up && isAddr(name) && silent >= 0 {
			err = fmt.Errorf("node %s at %s holds nothing any more, but the node that is listed at %s does not answer, and may have moved there since; "+
				"name the one that you mean by that address or ID", member.ID, name, status.Nodes[silent].Addr)
		}
		return member, up, err
	case isAddr(name):
		return member, false, fmt.Errorf("no node has the address %.300q; `shardline status` lists them", name)
	default:
		return member, false, fmt.Errorf("%.64q is neither a node's host:port nor its ID; `shardline status --json` lists them", name)
	}
}

// disagreeOn reports whether a status comes from a copy of the catalog that has another node at addr than members has.
// It may be from a node that lags, and shows a silent node, unless that was replaced, where that copy has it.
func disagreeOn(addr string, members []admin.Member, nodes []admin.NodeStatus) bool {
	return slices.ContainsFunc(members, func(m admin.Member) bool {
		i := slices.IndexFunc(nodes, func(node admin.NodeStatus) bool { return node.ID == m.ID })
		if i < 0 {
			return m.Addr == addr && (m.State == admin.Active || m.State == admin.Draining)
		}
		return !nodes[i].Up && nodes[i].Addr == addr && m.Addr != addr && m.State != admin.Replaced
	})
}

func errShared(addr string, nodes []admin.NodeStatus) error {
	choices := ""
	for _, node := range nodes {
		condition := "not answering"
		if node.Up {
			condition = "up"
		}
		choices += fmt.Sprintf("\n  shardline node remove %s   # %s", node.ID, condition)
	}
	return fmt.Errorf("%d nodes have the address %s; name one by its ID:%s", len(nodes), addr, choices)
}
