package rig

import (
	"os"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/verify/faultcheck/disk"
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
	r.spoilDisks(nodes, 1, 0, func(n *Node) {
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
	// A sync that has begun takes its whole time. The next fault must not meet it, or two nodes would be out at once.
	nodes[0].Set(Conditions{})
	r.sleep(syncDelay)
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

// fillingDisks takes every disk below its reserve, and then some or all of them to their last byte.
func fillingDisks(r *Rig, nodes []*Node) {
	r.stalls.Outage()
	for _, n := range nodes {
		n.Set(Conditions{Disk: disk.Condition{NearlyFull: true}})
		r.sleep(r.upTo(r.Hold / 4))
	}
	r.sleep(time.Second)
	filled := nodes[r.random.IntN(len(nodes)):]
	for _, n := range filled {
		n.FillDisk()
	}
	r.holdBriefly()
	for _, n := range filled {
		n.Kill()
	}
}

func damage(r *Rig, nodes []*Node) {
	r.spoilDisks(nodes, 1, 1, (*Node).Damage)
	r.Mend()
	// The damage may lie unnoticed in a file that is seldom read, which would make the
	// next lost disk a second one. So this disk is replaced too.
	r.holdBriefly()
	nodes[0].ReplaceFolder("")
}

func emptyFolder(r *Rig, nodes []*Node) {
	r.spoilDisks(nodes, 1, 1, func(n *Node) { n.ReplaceFolder("") })
}

func olderFolder(r *Rig, nodes []*Node) {
	older := r.copyFolders(nodes[0])
	r.spoilDisks(nodes, 1, 0, func(n *Node) { n.ReplaceFolder(older[n]) })
}

// folderReturns starts a node with an empty folder, as if its disk had not been mounted, and
// gives it its own back at any stage of its replacement.
func folderReturns(r *Rig, nodes []*Node) {
	r.spoilDisks(nodes, 1, 1, func(n *Node) {
		n.Kill()
		own, away := n.CopyFolder(), r.upTo(250*time.Millisecond<<r.random.IntN(5))
		n.ReplaceFolder("")
		n.Start()
		r.sleep(away)
		n.ReplaceFolder(own)
		r.Logf("%v has its folder back after %v", n, away)
	})
}

// twoDisks rolls back two disks at once, or rolls back one and empties another.
func twoDisks(r *Rig, nodes []*Node) {
	emptied := r.random.IntN(3) / 2
	older := r.copyFolders(nodes[emptied:2]...)
	r.Logf("%d of the two disks will be empty", emptied)
	r.spoilDisks(nodes, 2, emptied, func(n *Node) { n.ReplaceFolder(older[n]) })
}

func (r *Rig) copyFolders(nodes ...*Node) map[*Node]string {
	copies := map[*Node]string{}
	for _, n := range nodes {
		n.Kill()
		copies[n] = n.CopyFolder()
		r.Mend()
	}
	return copies
}

// spoilDisks lets spoil end the first count nodes and spoil their disks, of which some are
// lost for good. Half of the time, those nodes had been needed for a majority while as
// many others were cut off, and they come back with only those to talk to: if these elect
// a leader, committed data is lost.
func (r *Rig) spoilDisks(nodes []*Node, count, lost int, spoil func(*Node)) {
	victims, behind, rest, trap := nodes[:count], nodes[count:2*count], nodes[2*count:], r.oneIn(2)
	if trap {
		r.Logf("%v fall behind first", behind)
		r.Network.Cut(Hosts(behind...), Hosts(r.Others(behind...)...))
		r.sleep(time.Second + r.upTo(r.Hold))
		r.stalls.Outage()
	}
	for _, n := range victims {
		spoil(n)
		if r.oneIn(2) {
			r.Logf("the machine of %v restarts too", n)
			r.check(os.RemoveAll(n.path("memory")))
		}
		n.Set(Conditions{})
	}
	if trap {
		r.Network.Reset(Hosts(behind...), Hosts(nodes...))
		r.Network.Heal()
		r.Network.Cut(Hosts(r.Others(rest...)...), Hosts(rest...))
		for _, n := range victims {
			n.Start()
		}
		r.sleep(2*time.Second + r.upTo(r.Hold))
	} else if r.oneIn(2) {
		r.undo()
		r.Logf("a storm breaks while %v recover", victims)
		r.stormAfterLosing(lost, count-lost)
	}
}
