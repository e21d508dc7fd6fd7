package rig

import (
	"os"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/faultcheck/disk"
)

// slowSyncs leaves more unsynced at any moment, for a power cut to find.
func (r *Rig) slowSyncs(nodes ...*Node) {
	for _, n := range nodes {
		n.Set(Conditions{Disk: disk.Condition{SyncDelay: 5*time.Millisecond + r.upTo(80*time.Millisecond)}})
	}
	r.sleep(200*time.Millisecond + r.upTo(200*time.Millisecond))
}

// powerOne is silent: nobody hears of it until the machine is back.
func powerOne(r *Rig, nodes []*Node) {
	r.slowSyncs(nodes[0])
	r.loseDisk(nodes, func(n *Node) {
		everyone := slices.Concat(Hosts(nodes[1:]...), r.clients)
		r.Network.Cut(Hosts(n), everyone)
		r.CutPower(n)
		r.hold()
		r.Network.Reset(Hosts(n), everyone)
	})
}

func powerAll(r *Rig, nodes []*Node) {
	r.slowSyncs(nodes...)
	r.stalls.Outage()
	r.CutPower(nodes...)
	if r.oneIn(3) { // and again while they recover
		for _, n := range nodes {
			n.Start()
		}
		r.sleep(r.upTo(time.Second))
		r.CutPower(nodes...)
	}
}

func slowDisk(r *Rig, nodes []*Node) {
	syncDelay := 50 * time.Millisecond << r.random.IntN(8)
	r.Logf("a sync takes %v", syncDelay)
	nodes[0].Set(Conditions{Disk: disk.Condition{SyncDelay: syncDelay}})
	r.hold()
}

// nearlyFull refuses outs, so a take that waits for one has no match for the time being.
func nearlyFull(r *Rig, nodes []*Node) {
	nodes[0].Set(Conditions{Disk: disk.Condition{NearlyFull: true}})
	r.sleep(time.Second)
	r.holdOutage()
}

// FillDisk fails n's writes with no warning. It may stop, but must start once there
// is room.
func (n *Node) FillDisk() {
	n.mayExit.Store(true)
	n.Set(Conditions{Disk: disk.Condition{Full: true}})
}

func fullDisk(r *Rig, nodes []*Node) {
	nodes[0].FillDisk()
	r.holdOutage()
	nodes[0].Kill()
}

func damage(r *Rig, nodes []*Node) {
	r.loseDisk(nodes, func(n *Node) {
		n.Kill()
		n.Damage()
	})
	r.Mend()
	// The damage may lie unnoticed in a file that is seldom read, which would make the
	// next lost disk a second one. So this disk is replaced too.
	r.holdBriefly()
	nodes[0].Kill()
	nodes[0].ReplaceFolder("")
}

func emptyFolder(r *Rig, nodes []*Node) {
	r.loseDisk(nodes, func(n *Node) {
		n.Kill()
		n.ReplaceFolder("")
	})
}

func olderFolder(r *Rig, nodes []*Node) {
	nodes[0].Kill()
	older := nodes[0].CopyFolder()
	r.Mend()
	r.loseDisk(nodes, func(n *Node) {
		n.Kill()
		n.ReplaceFolder(older)
	})
}

// loseDisk lets spoil end the first node and spoil its disk. Half of the time, that
// node had been needed for a majority while the second was cut off, and it comes back
// with only the second to talk to: if the two elect a leader, committed data is lost.
func (r *Rig) loseDisk(nodes []*Node, spoil func(*Node)) {
	victim, trap := nodes[0], r.oneIn(2)
	if trap {
		r.Logf("%v falls behind first", nodes[1])
		r.Network.Cut(Hosts(nodes[1]), Hosts(r.Others(nodes[1])...))
		r.sleep(time.Second + r.upTo(r.Hold))
		r.stalls.Outage()
	}
	spoil(victim)
	if r.oneIn(2) {
		r.Logf("the machine of %v restarts too", victim)
		r.check(os.RemoveAll(victim.path("memory")))
	}
	victim.Set(Conditions{})
	if trap {
		r.Network.Reset(Hosts(nodes[1]), Hosts(nodes...))
		r.Network.Heal()
		r.Network.Cut(Hosts(nodes[:2]...), Hosts(nodes[2:]...))
		victim.Start()
		r.sleep(2*time.Second + r.upTo(r.Hold))
	} else if r.oneIn(2) {
		r.undo()
		r.Logf("a storm breaks while %v recovers", victim)
		r.stormWithPower()
	}
}
