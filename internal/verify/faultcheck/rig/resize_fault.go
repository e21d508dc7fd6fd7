package rig

import (
	"fmt"

	"github.com/shardline/shardline/internal/protocol/admin"
)

// varyReplicas goes from three replicas to five and back, or the other way. A storm may break during either change.
func varyReplicas(r *Rig, nodes []*Node) {
	const few, many = 3, 5
	var added []*Node
	for len(r.Members) < many {
		added = append(added, r.add())
	}
	r.AwaitWhole()
	usual, other := r.Replicas, many
	if usual >= many {
		other = few
	}
	for _, wanted := range []int{other, usual} {
		r.resize(nodes[0], wanted)
		r.hold()
	}
	for _, n := range added {
		r.command(nodes[0], admin.DrainNode, n, byAddr(n))
		r.awaitReplicas(nodes[0], n, false)
	}
	r.removeAll(nodes[0], added)
}

func (r *Rig) resize(asked *Node, wanted int) {
	r.Logf("changing to %d replicas", wanted)
	ask := asked.operator(0).Ask
	r.await(admin.SetReplicas, func() error {
		var count admin.ReplicaCount
		if err := ask(admin.GetReplicas, nil, &count); err != nil {
			return err
		}
		count.Replicas = wanted
		return ask(admin.SetReplicas, count, nil)
	})
	r.Replicas = min(r.Replicas, wanted) // The storm may reboot only what the smaller groups can bear.
	r.perhapsStorm(0)
	r.await("the new number of replicas", func() error {
		var count admin.ReplicaCount
		err := ask(admin.GetReplicas, nil, &count)
		if err == nil && count.Resizing > 0 {
			err = fmt.Errorf("%d groups have yet to reach it", count.Resizing)
		}
		return err
	})
	r.Replicas = wanted
	r.AwaitWhole()
}
