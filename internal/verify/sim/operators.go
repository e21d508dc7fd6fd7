package sim

import (
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/tools/operator"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// newOperator runs the code of the node commands. It asks any node each time, and gives up after timeout.
func (s *simulation) newOperator(t *world.Task, timeout time.Duration) operator.Operator {
	deadline := s.Now() + timeout
	return operator.Operator{
		Ask: func(command string, request, reply any) error {
			running := slices.DeleteFunc(s.shuffledServers(), func(v *server) bool { return v.Life() == nil })
			if len(running) == 0 {
				return errNoAnswer
			}
			return running[0].admin(t, command, request, reply)
		},
		Pause: func(admin.Member) error {
			t.Sleep(0, 20*time.Millisecond)
			if s.Now() > deadline {
				return context.DeadlineExceeded
			}
			return nil
		},
	}
}

// retireTwo sets two operators to work at once.
func (s *simulation) retireTwo(t *world.Task, v *server) {
	s.retire(t, v)
	s.retire(t, world.Pick(s.World, s.servers...))
}

// retire has an operator or two take a server out, and adds another if the rest would be too few.
func (s *simulation) retire(_ *world.Task, v *server) {
	if v.leaving || v.gone || v.lost() || v.node == nil || v.node.Cluster().View() == nil {
		return
	}
	v.leaving = true
	if stores := slices.DeleteFunc(s.members(), func(v *server) bool { return v.gatewayOnly }); len(stores) < s.shape.replicas {
		s.addServer(false).start()
	}
	for range 1 + s.Rand.IntN(2) {
		s.Spawn(v.takeOut)
	}
}

// takeOut tries the commands in any order. As soon as one succeeds, it destroys the machine, which
// does not count as a lost disk.
func (v *server) takeOut(t *world.Task) {
	s := v.s
	for removed := false; !removed; t.Sleep(0, 200*time.Millisecond) {
		o, id := s.newOperator(t, world.Pick(s.World, 50*time.Millisecond, time.Second, forever)), v.id
		command := world.Pick(s.World, "drain", "drain", "remove by address", "remove by ID")
		var err error
		switch command {
		case "drain":
			err = o.Drain(v.Addr())
		case "remove by address":
			err = o.Remove(v.Addr())
		default:
			err = o.Remove(catalog.MemberName(uint64(id)))
		}
		s.Logf("operator: %s, %s: %v", command, v.Addr(), err)
		if err != nil || id != v.id { // an earlier fault may yet make it start afresh
			continue
		}
		s.counts["operator: "+command]++
		s.release(id)
		v.PowerOff()
		v.gone, removed = true, command != "drain"
	}
}

// usurp moves a server, and starts an empty one at its old address before it is back.
func (s *simulation) usurp(t *world.Task, v *server) {
	if v.leaving || v.lost() || v.gatewayOnly || v.node == nil || len(s.members()) >= s.shape.nodes+3 {
		return
	}
	// It starts afresh once it has been replaced, but until then its disk is sound and must be kept in use.
	v.harmed, s.usurped = true, append(s.usurped, v.id)
	v.outage(t, func() {
		v.Kill()
		old := v.Addr()
		v.Move(s.newAddr())
		usurper := s.addServer(false)
		usurper.usurper = true
		usurper.Move(old)
		usurper.start()
	})
}
