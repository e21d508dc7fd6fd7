package sim

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAWaitOutlastsAJobThatCirclesThroughItsStages(t *testing.T) {
	t.Parallel()
	names := []string{"rough", "smooth", "fine"}
	var stages wire.Templates
	for _, name := range names {
		stages = append(stages, encode(name, tuple.Int, 7))
	}
	playLeaseScript(t, 3, func(l *leaseScript) {
		l.worker.must(l.task, wire.Request{Op: wire.OpOut, Tuples: encode(names[0], 0, 7)})
		var waits []*call
		const turns = 300
		for turn := range turns {
			waiter := l.newClientAt(l.servers[turn%len(l.servers)])
			waits = append(waits, waiter.start(wire.Request{Op: wire.OpWait, Space: l.space, Pattern: stages[0], After: stages[1:]}, time.Minute))
			claim := l.worker.must(l.task, wire.Request{Op: wire.OpClaim, Pattern: stages[turn%len(stages)]}).Claims[0]
			for _, wait := range waits {
				if wait.reply != nil {
					l.Failf("a wait ended in turn %d with %+v", turn, wait.reply)
				}
			}
			finish := wire.Request{Op: wire.OpFinish, Claim: &claim}
			if turn < turns-1 {
				finish.Tuples = encode(names[(turn+1)%len(names)], turn, 7)
			}
			l.worker.must(l.task, finish)
		}
		for _, wait := range waits {
			if reply := wait.wait(l.task); reply.Code != "" {
				l.Failf("a wait ended with %+v", reply)
			}
		}
	})
}
