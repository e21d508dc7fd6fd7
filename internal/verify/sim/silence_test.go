package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// keepBusy has a client on each server work for a while, since idle nodes are not timed.
func (l *leaseScript) keepBusy() {
	var clients []*client
	for _, v := range l.servers[:3] {
		clients = append(clients, l.newClientAt(v))
	}
	for i := range 30 {
		for _, c := range clients {
			c.must(l.task, wire.Request{Op: wire.OpOut, Tuples: encode(i)})
		}
		l.pass(100 * time.Millisecond)
	}
}

// moveRecorder is the connection of a client that notes when it is sent elsewhere.
type moveRecorder struct{ moved *bool }

func (m moveRecorder) Reply(_ *wire.Request, reply *wire.Reply) { *m.moved = *m.moved || reply.Move }

func TestALeaderThatIsCutOffCostsAWaitingTakerLittleTime(t *testing.T) {
	t.Parallel()
	playLeaseScript(t, 3, func(l *leaseScript) {
		job := encode("open", 1, 1)
		l.observer.must(l.task, wire.Request{Op: wire.OpOut, Tuples: job})
		claim := l.worker.must(l.task, wire.Request{Op: wire.OpClaim, Pattern: job, Lease: &wire.Lease{Millis: 1000}}).Claims[0]
		l.worker.must(l.task, wire.Request{Op: wire.OpFinish, Claim: &claim})
		l.keepBusy()
		lost := l.leaderOf(claim.Shard)
		l.suspendTaker(lost, openJob)
		l.observer.moveTo(l.servers[(slices.Index(l.servers, lost)+1)%3])
		l.worker.moveTo(l.servers[(slices.Index(l.servers, lost)+2)%3])
		take := l.worker.start(wire.Request{Op: wire.OpIn, Space: l.space, Pattern: openJob}, time.Minute)
		l.keepBusy()

		l.Net.Isolate(lost.Machine)
		began, moved := l.Now(), false
		l.startOn(lost, moveRecorder{&moved}, encode("absent", tuple.Int))
		l.observer.must(l.task, wire.Request{Op: wire.OpOut, Tuples: job})
		reply := take.wait(l.task)
		l.task.Await(time.Second, func() bool { return moved })
		if reply.Count != 1 || l.Now()-began > 400*time.Millisecond {
			l.Failf("after %v the taker had %d tuples, and the lost node's client was moved: %v", l.Now()-began, reply.Count, moved)
		}
	})
}
