package rig

import (
	"os"
	"slices"
	"syscall"
	"time"
)

// movedFolder uses a copy of a stopped node's folder on another host. Then the original starts
// again, with its mirror, and meets only nodes that have missed what the copy acknowledged.
func movedFolder(r *Rig, nodes []*Node) {
	original := nodes[0]
	allies, rest := r.sides(nodes)
	if r.oneIn(2) {
		original.Stop()
	}
	original.Kill()
	twin := r.startCopy(original)
	r.sleep(time.Second + r.upTo(r.Hold))
	r.stalls.Outage()
	r.Network.Cut(Hosts(allies...), Hosts(append(rest, twin)...))
	r.sleep(time.Second + r.upTo(r.Hold))
	twin.Kill()
	r.restartSome(allies)
	r.Network.Cut(Hosts(original), Hosts(rest...))
	original.Start()
	r.sleep(2*time.Second + r.upTo(r.Hold))
}

// runningCopy lets a copy of a node's folder take over while the original is frozen, and
// then shows each of the two to different peers.
func runningCopy(r *Rig, nodes []*Node) {
	original := nodes[0]
	allies, rest := r.sides(nodes)
	original.Signal(syscall.SIGSTOP)
	r.sleep(r.Hold / 4)
	twin := r.startCopy(original)
	r.sleep(2*time.Second + r.upTo(r.Hold))
	r.stalls.Outage()
	r.Network.Cut(Hosts(append(allies, original)...), Hosts(append(rest, twin)...))
	r.restartSome(allies)
	original.Signal(syscall.SIGCONT)
	r.sleep(3*time.Second + r.upTo(r.Hold))
	r.Network.Heal()
	r.holdBriefly()
	twin.Kill()
}

// sides divides all but the first node into as many as make a majority with it, and the rest.
func (r *Rig) sides(nodes []*Node) (allies, rest []*Node) {
	split := 1 + r.Replicas/2
	return slices.Clip(nodes[1:split]), slices.Clip(nodes[split:])
}

func (r *Rig) restartSome(nodes []*Node) {
	for _, n := range nodes {
		if r.oneIn(2) {
			n.Kill()
			n.Start()
		}
	}
}

// startCopy runs a copy of n's folder, and perhaps of its mirror, on the spare host.
func (r *Rig) startCopy(n *Node) *Node {
	twin := r.newNode(r.spareHost())
	twin.ReplaceFolder(n.DataDir())
	withMirror := r.oneIn(2)
	if withMirror {
		r.check(os.CopyFS(twin.path("memory"), os.DirFS(n.path("memory"))))
	}
	r.Logf("%v runs a copy of the folder of %v (with its mirror: %t)", twin, n, withMirror)
	twin.Start()
	return twin
}
