package rig

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/verify/faultcheck/disk"
)

// failedCalls fails each kind of disk call in turn, on one node or on all.
func failedCalls(r *Rig, nodes []*Node) {
	if r.oneIn(2) {
		nodes = nodes[:1]
	}
	calls := slices.Sorted(maps.Keys(disk.Calls))
	var steps []disk.Failures
	for _, i := range r.random.Perm(len(calls)) {
		steps = append(steps, disk.Failures{Call: calls[i], Chance: []float64{0.05, 0.3, 1}[r.random.IntN(3)]})
	}
	r.failCalls(nodes, r.Hold/2, steps...)
}

// failedManifests is a quota that runs out on a file system which all nodes share.
func failedManifests(r *Rig, nodes []*Node) {
	r.failCalls(nodes, 3*time.Second, disk.Failures{Call: "sync", Path: "MANIFEST", Chance: 1})
}

// failCalls applies each step for a while. A node may stop meanwhile, and is then started again
// for the next step. In the end all are killed or lose power, which must lose nothing.
func (r *Rig) failCalls(nodes []*Node, each time.Duration, steps ...disk.Failures) {
	r.stalls.Outage()
	for _, failures := range steps {
		r.Logf("%+v on %v", failures, nodes)
		for _, n := range nodes {
			n.mayExit.Store(true)
			n.Set(Conditions{Disk: disk.Condition{Failures: failures}})
			n.startUnsound()
		}
		r.sleep(each)
	}
	if len(nodes) > 1 && r.oneIn(2) {
		r.CutPower(nodes...)
	}
	for _, n := range nodes {
		n.Kill()
	}
}

// damagedStores spoils a file in the stores of as many nodes as leave every shard one sound copy.
func damagedStores(r *Rig, nodes []*Node) {
	victims := nodes[:r.Replicas-1]
	r.stalls.Outage()
	for _, n := range victims {
		n.Kill()
		what, err := disk.Damage(n.storeDir(), r.random, func(name string) bool { return strings.Contains(name, "staging") })
		r.check(errors.Join(err, os.RemoveAll(n.path(UndoFolder))))
		r.Logf("%s", what)
	}
	r.Mend()
	// The damage may lie unnoticed in a table that is seldom read, and would then add to the
	// next fault's. So these stores are lost altogether, which is the worst case too.
	r.holdBriefly()
	r.stalls.Outage()
	for _, n := range victims {
		n.Kill()
		r.check(errors.Join(os.RemoveAll(n.storeDir()), os.RemoveAll(n.path(UndoFolder))))
	}
}

func (n *Node) storeDir() string { return filepath.Join(n.DataDir(), "data", "store") }
