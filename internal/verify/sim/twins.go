package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// twinFaults run a copy of a node's folder on another machine. The original is the
// member again in the end, so its disk counts as one that went back in time.
var twinFaults = []mishap{
	{"moved folder comes back", (*simulation).moveAndComeBack},
	{"running copy", (*simulation).runCopy},
}

// moveAndComeBack stops v and uses copies of its folder in its place. Then v starts again, with
// its mirror, and meets only nodes that have missed what the last copy acknowledged.
func (s *simulation) moveAndComeBack(t *world.Task, v *server) {
	behind, ok := s.beginTwins(v)
	if !ok {
		return
	}
	v.outages++
	v.Kill()
	twin := s.takeOver(t, v)
	heal := s.Net.Isolate(behind...)
	t.Sleep(time.Second, 2*time.Second)
	twin.end()
	heal()
	heal = s.Net.Isolate(append(behind, v.Machine)...)
	v.outages--
	v.start()
	t.Sleep(time.Second, 3*time.Second)
	heal()
}

// runCopy lets a copy take over while v is silent, and then shows each to different peers.
func (s *simulation) runCopy(t *world.Task, v *server) {
	side, ok := s.beginTwins(v)
	if !ok {
		return
	}
	side = append(side, v.Machine)
	var wake func()
	switch life := v.Life(); {
	case life != nil && s.Chance(0.6):
		wake = life.Freeze()
	case s.Chance(0.5):
		wake = s.Net.Split([]*world.Machine{v.Machine}, slices.DeleteFunc(slices.Clone(s.Machines), func(m *world.Machine) bool {
			return slices.Contains(side, m)
		}))
	default:
		wake = func() {}
	}
	twin := s.takeOver(t, v)
	heal := s.Net.Isolate(side...)
	wake()
	t.Sleep(2*time.Second, 4*time.Second)
	heal()
	t.Sleep(0, 2*time.Second)
	twin.end()
}

// beginTwins counts v's disk as lost, if the promises allow that now. It returns as many other
// machines as make a majority with v.
func (s *simulation) beginTwins(v *server) (allies []*world.Machine, ok bool) {
	if s.disksToSpare() <= 0 || v.lost() || v.leaving || v.node == nil || v.node.Cluster().View() == nil {
		return nil, false
	}
	s.nemesis.lost, v.mayBeOlder, v.restored = append(s.nemesis.lost, v), true, false
	for _, other := range s.shuffledServers() {
		if other != v && !other.gone && !other.gatewayOnly && len(allies) < s.shape.replicas/2 {
			allies = append(allies, other.Machine)
		}
	}
	return allies, true
}

// takeOver starts a copy of v's folder, and perhaps replaces that with a copy of the copy. Other
// nodes may restart before it returns the one that runs.
func (s *simulation) takeOver(t *world.Task, v *server) *server {
	twin := s.startCopy(v)
	t.Sleep(1500*time.Millisecond, 2500*time.Millisecond)
	for s.Chance(0.25) {
		twin.end()
		twin = s.startCopy(twin)
		t.Sleep(0, 2*time.Second)
	}
	for _, other := range s.servers {
		if other != v && s.Chance(0.4) {
			other.Kill()
			other.start()
			t.Sleep(0, 300*time.Millisecond)
		}
	}
	return twin
}

// startCopy runs a copy of v's folder, and perhaps of its mirror, on a new machine. No other
// fault but those of the network strikes it.
func (s *simulation) startCopy(v *server) *server {
	twin := s.addServer(v.gatewayOnly)
	s.servers, s.twins = s.servers[:len(s.servers)-1], append(s.twins, twin)
	twin.copyOf = cmp.Or(v.copyOf, v.id)
	twin.Disk.Restore(v.Disk.Backup())
	if s.Chance(0.5) {
		twin.CopyMemory(v.Machine, memoryDir)
	}
	s.Logf("%s runs a copy of the folder of %s", twin.Addr(), v.Addr())
	s.counts["copies started"]++
	twin.start()
	return twin
}

// end destroys a copy. One that has started afresh is a member of its own, which the operator then removes.
func (v *server) end() {
	v.gone = true
	v.Kill()
	if v.id != 0 && v.id != v.copyOf {
		v.s.removedCopies = append(v.s.removedCopies, v.id)
		v.s.Spawn(func(t *world.Task) { v.s.command(t, admin.RemoveNode, v) })
	}
}
