package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func TestANodeThatIsCutOffSendsAwayAWorkerThatOnlyHoldsAJob(t *testing.T) {
	t.Parallel()
	playLeaseScriptFrom(t, wire.LatestVersion, 3, func(l *leaseScript) {
		l.worker.machine = "worker"
		l.worker.moveTo(l.servers[1])
		l.worker.must(l.task, wire.Request{Op: wire.OpClaim, Pattern: anyJob, Lease: &wire.Lease{}})
		l.pass(5 * time.Second)
		l.worker.advisedTo = ""
		l.pass(5 * time.Second)
		if l.worker.advisedTo != "" {
			l.Failf("a healthy node has sent its worker to %s", l.worker.advisedTo)
		}
		l.Net.Split([]*world.Machine{l.servers[1].Machine}, []*world.Machine{l.servers[0].Machine, l.servers[2].Machine, l.first.Machine, l.other.Machine})
		l.task.Await(5*time.Second, func() bool { return l.worker.advisedTo != "" })
		if to := l.worker.advisedTo; !slices.Contains([]string{l.servers[0].Addr(), l.servers[2].Addr()}, to) {
			l.Failf("the worker was sent to %q, and not to another replica of its job's shard", to)
		}
	})
}
