package sim

import (
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// memberFaults cost one disk, at the worst moment for the group's members or for the operator.
var memberFaults = []mishap{
	{"replacement lost at its vote", (*simulation).loseReplacement},
	{"new node lost at its vote", (*simulation).loseNewNode},
	{"older disk, vouched for in haste", (*simulation).vouchHastily},
}

// loseReplacement wipes v's disk, and again just as it has taken over a vote. Only from cluster version 3 on
// is a group promised to outlive the second loss.
func (s *simulation) loseReplacement(t *world.Task, v *server) {
	if v.lost() {
		return
	}
	s.harm(t, v, v.Disk.Wipe)
	if v.lost() && v.awaitVote(t) {
		v.outage(t, func() {
			v.PowerOff()
			world.Pick(s.World, v.Disk.Wipe, v.loseMachine)()
		})
	}
}

// loseNewNode wipes a new node's disk just as it has taken over a vote from a node that is still there.
func (s *simulation) loseNewNode(t *world.Task, _ *server) {
	if len(s.members()) >= s.shape.nodes+3 {
		return
	}
	v := s.addServer(false)
	v.start()
	if v.awaitVote(t) {
		s.harm(t, v, v.Disk.Wipe)
	}
}

// awaitVote returns true while v votes in a group whose old voter has yet to go.
func (v *server) awaitVote(t *world.Task) bool {
	s := v.s
	if s.shape.replicas < 3 || v.gatewayOnly {
		return false
	}
	for end := s.Now() + 2*time.Second; s.Now() < end; t.Sleep(0, 2*time.Millisecond) {
		for group := uint32(0); v.node != nil && int(group) <= s.shape.shards; group++ {
			replica, _ := v.node.Cluster().Replica(group)
			if self, ok := replica.On(v.id); ok && !self.Learner && len(replica.Members) > s.shape.replicas {
				s.counts["successors caught at their vote"]++
				return !v.leaving && !v.gone
			}
		}
	}
	return false
}

// loseMachine takes a server away for good. The operator adds another, and removes whatever is listed at its address.
func (v *server) loseMachine() {
	s := v.s
	v.PowerOff()
	v.gone = true
	s.addServer(v.gatewayOnly).start()
	s.Spawn(func(t *world.Task) {
		t.Sleep(0, 5*time.Second)
		s.command(t, admin.RemoveNode, v)
	})
}
