package rig

import (
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/verify/faultcheck/disk"
	"github.com/shardline/shardline/internal/verify/faultcheck/network"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// A fault gets the members in random order, and picks its victims from the front. It
// starts with a cluster that is whole. When it returns, every network link, disk and
// clock is mended, and members that are down are started.
type fault func(r *Rig, nodes []*Node)

var faults = map[string]fault{
	"kill":             kill,
	"kill-two":         killTwo,
	"kill-all":         killAll,
	"freeze":           freeze,
	"thaw-alone":       thawAlone,
	"failovers":        failovers,
	"storm":            storm,
	"clock":            jumpClocks,
	"backups":          backups,
	"isolate":          isolate,
	"split":            split,
	"one-way":          oneWay,
	"partial":          partial,
	"delay":            delay,
	"slow-links":       slowLinks,
	"slow-node":        slowNode,
	"starve":           starve,
	"greedy-clients":   greedyClients,
	"overload":         overload,
	"cut-gateway":      cutGateway,
	"cut-clients":      cutClients,
	"drop-replies":     dropReplies,
	"late-retries":     lateRetries,
	"late-requests":    lateRequests,
	"power-one":        powerOne,
	"power-all":        powerAll,
	"slow-disk":        slowDisk,
	"nearly-full":      nearlyFull,
	"full-disk":        fullDisk,
	"filling-disks":    fillingDisks,
	"damage":           damage,
	"damaged-stores":   damagedStores,
	"failed-calls":     failedCalls,
	"failed-manifests": failedManifests,
	"empty-folder":     emptyFolder,
	"older-folder":     olderFolder,
	"folder-returns":   folderReturns,
	"two-disks":        twoDisks,
	"recover":          recoverWithoutOne,
	"moved-folder":     movedFolder,
	"running-copy":     runningCopy,
	"add-and-drain":    addAndDrain,
	"grow-and-shrink":  growAndShrink,
	"hasty-operators":  hastyOperators,
	"usurp":            usurp,
	"replace":          replace,
	"stay-dead":        stayDead,
	"readdress":        readdress,
	"rolling-restart":  rollingRestart,
	"vary-replicas":    varyReplicas,
}

// needReplicas has the faults that the promises cover only with this many replicas.
var needReplicas = map[string]int{"two-disks": 5}

// Faults lists the names that Inject takes.
func Faults() []string { return slices.Sorted(maps.Keys(faults)) }

// Inject deals the named faults in random order, round after round, until done says
// that enough rounds have been completed or the verdict has failed. It leaves out those
// that need more replicas.
func (r *Rig) Inject(names []string, done func(rounds int) bool) error {
	for _, name := range names {
		if faults[name] == nil {
			return fmt.Errorf("no fault %q; there are %v", name, Faults())
		}
	}
	tooFew := func(name string) bool { return r.Replicas < needReplicas[name] }
	if len(names) == 1 && tooFew(names[0]) {
		return fmt.Errorf("the fault %s needs %d replicas", names[0], needReplicas[names[0]])
	}
	names = slices.DeleteFunc(slices.Clone(names), tooFew)
	for rounds := 0; len(names) > 0; rounds++ {
		for _, i := range r.random.Perm(len(names)) {
			r.sleep(r.Hold / 4)
			if done(rounds) || len(r.Broken()) > 0 || r.ctx.Err() != nil {
				return nil
			}
			nodes := r.shuffled()
			r.Logf("fault %s, with victims from %v", names[i], nodes[:3])
			r.Add("fault "+names[i], 1)
			r.stalls.Disturb()
			faults[names[i]](r, nodes)
			r.Logf("mending")
			r.Mend()
		}
	}
	return nil
}

// Mend undoes every fault and waits until the cluster is whole.
func (r *Rig) Mend() {
	r.undo()
	r.AwaitWhole()
}

func (r *Rig) undo() {
	r.Network.Heal()
	for _, n := range r.Members {
		n.Set(Conditions{})
		n.Signal(syscall.SIGCONT)
		n.Start()
	}
	r.ClocksMended(time.Second) // nodes read their conditions many times a second
	r.stalls.Disturb()
}

func (r *Rig) oneIn(n int) bool { return r.random.IntN(n) == 0 }

func (r *Rig) upTo(d time.Duration) time.Duration { return time.Duration(r.random.Int64N(int64(d))) }

// hold lets a fault last. Now and then it outlasts the bound on liveness, so that the
// cluster has to recover while the fault is still there.
func (r *Rig) hold() {
	if r.oneIn(6) {
		r.sleep(verdict.Bound + time.Second)
	} else {
		r.holdBriefly()
	}
}

func (r *Rig) holdBriefly() { r.sleep(r.Hold/2 + r.upTo(r.Hold)) }

// holdOutage lets a fault last that leaves some shard or client with no majority.
func (r *Rig) holdOutage() {
	r.stalls.Outage()
	r.holdBriefly()
}

func kill(r *Rig, nodes []*Node) {
	nodes[0].Kill()
	r.hold()
}

func killTwo(r *Rig, nodes []*Node) {
	nodes[0].Kill()
	r.sleep(r.upTo(r.Hold))
	nodes[1].Kill()
	r.holdOutage()
}

func killAll(r *Rig, nodes []*Node) {
	r.stalls.Outage()
	for _, n := range nodes {
		n.Kill()
	}
}

func freeze(r *Rig, nodes []*Node) {
	nodes[0].Signal(syscall.SIGSTOP)
	r.hold()
}

// thawAlone wakes a leader that has been replaced, where it hears clients but not its
// successors, and then gives it all that its peers sent meanwhile.
func thawAlone(r *Rig, nodes []*Node) {
	r.Network.Cut(Hosts(nodes[0]), Hosts(nodes[1:]...))
	nodes[0].Signal(syscall.SIGSTOP)
	r.sleep(2*time.Second + r.upTo(r.Hold))
	nodes[0].Signal(syscall.SIGCONT)
	r.stalls.Disturb()
	r.sleep(r.Hold / 2)
}

// failovers moves leaders again and again, without letting the cluster settle.
func failovers(r *Rig, nodes []*Node) {
	for _, n := range nodes[:3] {
		r.stalls.Disturb()
		if r.oneIn(3) {
			n.Signal(syscall.SIGSTOP)
			r.sleep(r.upTo(2 * r.Hold))
			n.Signal(syscall.SIGCONT)
		} else {
			n.Kill()
			r.sleep(r.upTo(r.Hold / 2))
			n.Start()
		}
		r.sleep(r.upTo(r.Hold / 2))
	}
}

// storm piles faults on each other, of every kind that leaves synced data alone.
func storm(r *Rig, _ []*Node) { r.storm(func(n *Node) { r.CutPower(n) }) }

// stormAfterLosing is a storm while some disks are gone for good, and others are in doubt.
// With a replica gone, one that reboots needs a majority that has not, or else the
// operator. So only as many machines lose power as leave such a majority.
func (r *Rig) stormAfterLosing(lost, inDoubt int) {
	mayReboot := r.Members
	if lost > 0 {
		mayReboot = r.shuffled()[:max(0, (r.Replicas-1)/2-lost-inDoubt)]
		r.CutPower(mayReboot...)
	}
	r.storm(func(n *Node) {
		if slices.Contains(mayReboot, n) {
			r.CutPower(n)
		}
		n.Kill()
	})
}

func (r *Rig) storm(crash func(*Node)) {
	r.stalls.Outage()
	for end := r.Now() + r.Hold + r.upTo(3*r.Hold); r.Now() < end && r.ctx.Err() == nil; r.sleep(r.upTo(250 * time.Millisecond)) {
		nodes := r.shuffled()
		n, others := nodes[0], slices.Concat(Hosts(nodes[1:]...), r.clients)
		some := others[r.random.IntN(len(others)):]
		switch r.random.IntN(14) {
		case 0:
			n.Kill()
		case 1:
			crash(n)
		case 2:
			n.Signal(syscall.SIGSTOP)
		case 3:
			r.Network.Set(Hosts(n), some, cut)
		case 4:
			r.Network.Set(some, Hosts(n), cut)
		case 5:
			r.Network.Set(Hosts(n), some, network.State{Delay: r.upTo(300 * time.Millisecond)})
		case 6:
			r.Network.Reset(Hosts(n), some)
		case 7:
			n.Set(Conditions{Disk: disk.Condition{SyncDelay: r.upTo(300 * time.Millisecond)}})
		case 8:
			r.Network.Heal()
		default:
			for _, n := range nodes[:2] {
				n.Signal(syscall.SIGCONT)
				n.Start()
			}
		}
	}
}

// jumpClocks sets some clocks wrong by anything from a second to years, and forces new
// leaders to be chosen meanwhile.
func jumpClocks(r *Rig, nodes []*Node) {
	r.ClocksWrong()
	for _, n := range nodes[:1+r.random.IntN(len(nodes))] {
		offset := time.Second << r.random.IntN(29)
		if r.oneIn(2) {
			offset = -offset
		}
		r.Logf("the clock of %v is off by %v", n, offset)
		n.Set(Conditions{ClockOffset: offset})
	}
	r.sleep(r.Hold / 2)
	restarted := nodes[r.random.IntN(len(nodes))]
	restarted.Kill()
	restarted.Start()
	r.holdBriefly()
}
