package rig

import (
	"errors"
	"fmt"
	"os"

	"github.com/shardline/shardline/internal/protocol/admin"
)

func (r *Rig) add() *Node {
	n := r.newNode(r.spareHost())
	r.Members = append(r.Members, n)
	n.Start()
	r.Logf("added %v", n)
	return n
}

func (r *Rig) command(asked *Node, command string, about *Node, ref admin.NodeRef) {
	r.Logf("%s %v", command, about)
	r.await(command, func() error { return asked.Admin(command, ref) })
}

func byAddr(n *Node) admin.NodeRef { return admin.NodeRef{Addr: n.Addr()} }

func (r *Rig) byID(asked, n *Node) (ref admin.NodeRef) {
	r.await(fmt.Sprint("the ID of ", n), func() error {
		status, err := asked.Status()
		for _, listed := range status.Nodes {
			if listed.Addr == n.Addr() {
				ref.Node = listed.ID
				return nil
			}
		}
		return errors.Join(errors.New("it is not listed"), err)
	})
	return ref
}

func (r *Rig) awaitReplicas(asked, on *Node, some bool) {
	r.await(fmt.Sprintf("replicas to move (to %v: %t)", on, some), func() error {
		count, err := replicasOn(asked, on.Addr())
		if err == nil && (count > 0) != some {
			err = fmt.Errorf("it has %d", count)
		}
		return err
	})
}

// remove takes n out of the cluster, and destroys its data once no shard needs it.
func (r *Rig) remove(asked, n *Node, ref admin.NodeRef, meanwhile func()) {
	n.mayExit.Store(true)
	r.command(asked, admin.RemoveNode, n, ref)
	r.Members = r.Others(n)
	meanwhile()
	r.AwaitWhole()
	n.Kill()
	r.check(os.RemoveAll(n.path("")))
}

// perhapsStorm raises a storm half of the time, and mends what it broke.
func (r *Rig) perhapsStorm(lostDisks int) {
	if r.oneIn(2) {
		r.Logf("a storm breaks")
		r.stormAfterLosing(lostDisks, 0)
		r.undo()
	}
}

// addAndDrain may also raise a storm while replicas are on the move.
func addAndDrain(r *Rig, nodes []*Node) {
	r.awaitReplicas(nodes[1], r.add(), true)
	r.command(nodes[1], admin.DrainNode, nodes[0], byAddr(nodes[0]))
	r.perhapsStorm(0)
	r.awaitReplicas(nodes[1], nodes[0], false)
	r.remove(nodes[1], nodes[0], byAddr(nodes[0]), func() {})
}

// addedNodes is enough that some shards end up with none of their first replicas.
const addedNodes = 4

// growAndShrink adds several nodes at once, lets clients move to them, and drains them all at once.
// A storm may break during either change.
func growAndShrink(r *Rig, nodes []*Node) {
	added := make([]*Node, addedNodes)
	for i := range added {
		added[i] = r.add()
	}
	for _, n := range added {
		r.awaitReplicas(nodes[0], n, true)
	}
	r.perhapsStorm(0)
	r.AwaitWhole()
	r.hold()
	for _, n := range added {
		r.command(nodes[0], admin.DrainNode, n, byAddr(n))
	}
	r.perhapsStorm(0)
	for _, n := range added {
		r.awaitReplicas(nodes[0], n, false)
	}
	r.removeAll(nodes[0], added)
}

// removeAll is remove for several nodes, since the cluster is whole only once the last has gone.
func (r *Rig) removeAll(asked *Node, nodes []*Node) {
	if len(nodes) > 0 {
		r.remove(asked, nodes[0], byAddr(nodes[0]), func() { r.removeAll(asked, nodes[1:]) })
	}
}

// replace may also raise a storm while the dead node's replicas are rebuilt.
func replace(r *Rig, nodes []*Node) {
	dead := r.byID(nodes[1], nodes[0])
	nodes[0].Kill()
	r.add()
	r.remove(nodes[1], nodes[0], dead, func() { r.perhapsStorm(1) })
}

// stayDead waits until the cluster has rebuilt a dead node's replicas elsewhere, and
// then brings the node back.
func stayDead(r *Rig, nodes []*Node) {
	nodes[0].Kill()
	if len(nodes) > r.Replicas {
		r.awaitReplicas(nodes[1], nodes[0], false)
	}
}

func readdress(r *Rig, nodes []*Node) {
	nodes[0].Kill()
	nodes[0].host = r.spareHost()
	r.Logf("moved to %v", nodes[0])
}

func rollingRestart(r *Rig, nodes []*Node) {
	for _, n := range nodes {
		n.Stop()
		r.Mend()
	}
}
