package main

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

// upgradeTo is the program to which the nodes are upgraded during a run, if any.
var upgradeTo = os.Getenv("SHARDLINE_UPGRADE_TO")

// program is what a node runs. The spare is upgraded last.
func (c *Cluster) program(n *Node) string {
	if n.isUpgraded {
		return upgradeTo
	}
	return binary
}

// upgrade brings the share of new nodes up to the share of the run that is over. The last fifth has only new ones.
func (f *Fault) upgrade(done float64) {
	for i, n := range f.all {
		if upgradeTo == "" || n.isUpgraded || done < 0.8*float64(i)/float64(len(f.all)-1) {
			continue
		}
		f.phase("upgrade", majority)
		f.end(syscall.SIGTERM, n)
		n.isUpgraded = true
		f.launch(n)
		say("upgraded %s", n.name)
		f.repair(f.all)
		if i == len(f.all)-1 { // The next fault meets the change of version.
			f.spare.isUpgraded = true
			go func() {
				if !poll(time.Minute, func() bool {
					time.Sleep(time.Second)
					return f.hasNewestVersion(n)
				}) {
					f.violate("repairs-itself", "the cluster's version stayed")
				}
				time.Sleep(bound)
				f.isOld.Store(false)
			}()
		}
	}
}

// hasNewestVersion reports whether the cluster's version is the highest that any of its nodes can follow.
func (c *Cluster) hasNewestVersion(n *Node) bool {
	type node struct{ Supports int }
	var status struct {
		Version int `json:"cluster_version"`
		Nodes   []node
	}
	return c.get(n, "/v1/status", &status) && status.Version > 0 &&
		slices.ContainsFunc(status.Nodes, func(m node) bool { return m.Supports == status.Version }) &&
		!slices.ContainsFunc(status.Nodes, func(m node) bool { return m.Supports > status.Version })
}

// recoverWithout runs the command, after a few runs that are killed. The absent nodes then return, and are emptied.
func (f *Fault) recoverWithout(absent []*Node, comeBack func()) {
	args := []string{"recover", "--accept-loss", "--timeout", "3s", "--addr", without(f.all, absent...)[0].addr}
	began, wasOld := f.recoveries.steps.Add(1), f.isOld.Load()
	defer f.recoveries.steps.Add(1) // Until they are emptied, the absent nodes may answer for the old branch.
	for range f.rng.IntN(3) {
		f.cli(T(3000+f.rng.IntN(300))*time.Millisecond, args...) // It has just stopped waiting for the absent nodes.
	}
	code, out := f.cli(2*time.Minute, args...)
	if say("recover: exit %d: %q", code, out[max(0, len(out)-300):]); code != 0 {
		f.violate("no-failed-request", "recover: exit %d: %s", code, out)
	}
	comeBack()
	if len(f.all)-len(absent) > f.Replicas/2 {
		f.hold()
	} else {
		f.sleep(2000, 3000)
	}
	f.kill(absent...)
	filter()
	for _, n := range absent {
		wipe(n.data())
	}
	if strings.Contains(out, "goes on in a new branch") && !wasOld {
		f.recoveries.lastCertain.Store(began)
	}
	f.launch(absent...)
}

// recoverOne gives up a dead node while another has rebooted, and so cannot be vouched for. Nothing may be lost.
func recoverOne(f *Fault) {
	f.mark(outage)
	f.kill(f.few[0], f.rest[0])
	wipe(f.rest[0].mirror())
	f.launch(f.rest[0])
	f.recoverWithout(f.few[:1], func() { f.launch(f.few[0]) })
}

// estrange cuts two nodes from each other, so that a shard's third replica has every confirmed write.
func (f *Fault) estrange() []*Node {
	filter(cut(f.few[:1], f.rest[:1]))
	f.hold()
	f.mark(outage)
	return []*Node{f.few[0], f.rest[0]}
}

// recoverTwo gives up two dead nodes.
func recoverTwo(f *Fault) {
	absent := f.estrange()
	f.kill(absent...)
	filter()
	f.recoverWithout(absent, func() {})
}

// recoverCut gives up two nodes that still run. They then reach everybody again, but for each other.
func recoverCut(f *Fault) {
	absent := f.estrange()
	filter("ip saddr "+ips(absent)+" drop", "ip daddr "+ips(absent)+" drop")
	f.recoverWithout(absent, func() { filter(cut(absent[:1], absent[1:])) })
}
