package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

var resizeSeeds = flag.Uint64("resize-seeds", 6, "how many seeds change the number of replicas under faults")

// setReplicas insists until some node has taken the change.
func (s *simulation) setReplicas(t *world.Task, wanted int) {
	s.require(t.Await(mendTime, func() bool {
		var count admin.ReplicaCount
		v := s.shuffledServers()[0]
		isRead := v.ask(t, admin.GetReplicas, nil, &count)
		count.Replicas = wanted
		return isRead && v.ask(t, admin.SetReplicas, count, nil)
	}), "no node took the new number of replicas", s.openCalls)
}

// The check of copies allows for the lowest number that any group may be on its way to.
func TestTheNumberOfReplicasChangesUnderFaults(t *testing.T) {
	resize := mishap{"new number of replicas", func(s *simulation, t *world.Task, _ *server) {
		last := 8 - s.shape.replicas
		s.shape.replicas = 3
		isSet := false
		s.Spawn(func(t *world.Task) {
			for range s.Rand.IntN(3) {
				s.setReplicas(t, 3+s.Rand.IntN(3))
				t.Sleep(0, time.Second)
			}
			s.setReplicas(t, last)
			isSet = true
		})
		s.strike(t, 4*time.Second, passingFaults)
		t.Await(forever, func() bool { return isSet })
		s.require(t.Await(mendTime, func() bool {
			var count admin.ReplicaCount
			return s.shuffledServers()[0].ask(t, admin.GetReplicas, nil, &count) && count.Resizing == 0
		}), "the groups did not reach their number of replicas", s.openCalls)
		s.shape.replicas = last
	}}
	for seed := range *resizeSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			strikeDisksTwice(t, seed, shape{nodes: 5 + int(seed/2%2), replicas: 3 + 2*int(seed%2), shards: 4, logBytes: 16 << 10, rebuildAfter: time.Minute}, resize)
		})
	}
}

func TestFiveReplicasOutliveADeadNodeAndReboots(t *testing.T) {
	for name, c := range map[string]struct {
		reboots    int
		needsVouch bool
	}{"one reboot": {1, false}, "a power cut": {4, true}} {
		t.Run(name, func(t *testing.T) {
			_, err := perform(1, nil, func(s *simulation, task *world.Task) {
				s.shape = shape{nodes: 5, replicas: 3, shards: 8, logBytes: 1 << 20, rebuildAfter: time.Hour}
				s.startServers()
				s.mend(task)
				s.space = 1
				client := s.newClient()
				var tuples []byte
				for i := range 100 {
					tuples = append(tuples, encode(i)...)
				}
				client.must(task, wire.Request{Op: wire.OpOut, Tuples: tuples})
				s.setReplicas(task, 5)
				task.Sleep(time.Second, time.Second)
				s.shape.replicas = 5
				s.mend(task)

				for _, v := range s.servers[:1+c.reboots] {
					v.powerOff()
				}
				for _, v := range s.servers[1 : 1+c.reboots] {
					v.start()
				}
				isServing := func() bool {
					for _, v := range s.servers[1:] {
						if v.node == nil || !v.node.Cluster().Ready() {
							return false
						}
					}
					return true
				}
				if c.needsVouch {
					s.require(!task.Await(time.Minute, isServing), "the shards went on without the fifth voter or the operator", s.openCalls)
					for _, v := range s.servers[1:] {
						s.require(v.ask(task, admin.VouchNode, nil, nil), "a node did not take the operator's word", s.openCalls)
					}
				}
				s.require(task.Await(5*time.Second, isServing), "the shards did not return", s.openCalls)
				for i := range 100 {
					s.require(client.must(task, wire.Request{Op: wire.OpInp, Pattern: encode(i)}).Count == 1, "a tuple was lost", s.openCalls)
				}
			})
			require.NoError(t, err)
		})
	}
}
