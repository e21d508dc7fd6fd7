package sim

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// Two machines are too small for a long job. Seven failed copies would give up a run whose worker has no record.
func TestFailedCopiesSpareTheRunOfAWorkerWithAGoodRecordForLonger(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		holder := l.straggle(func() {})
		small := []*client{l.provenWorker(l.other, "small"), l.provenWorker(l.other, "tiny")}
		for copies := range 12 {
			l.require(l.isInForce(holder), "a healthy run was given up too soon", l.openCalls)
			c := small[copies%2]
			second := l.requireCopy(l.claimOrCopy(c), 10*time.Minute)
			c.must(l.task, wire.Request{Op: wire.OpFail, Claim: &second})
			c.forget(heldJob{claim: second})
		}
		l.require(!l.isInForce(holder), "a bad job stays with a hung run", l.openCalls)
	})
}

// A long job's healthy copy looks just like a hung one until it ends.
func TestACopyThatIsSetAsideOutlastsARestartAndMayFinishFirst(t *testing.T) {
	playStragglers(t, func(l *leaseScript) {
		holder, healthy := l.straggle(func() {}), l.newClientAt(l.other)
		earlier := l.requireCopy(l.claimOrCopy(healthy), 20*time.Second)
		later := l.requireCopy(l.claimOrCopy(l.newClientAt(l.other)), 20*time.Second)
		l.pass(2 * time.Minute)
		l.restartNodes(0)
		l.require(l.isInForce(holder) && l.isInForce(earlier) && l.isInForce(later), "a further copy has stopped the earlier one", l.openCalls)
		l.require(l.claimed() == 1, "the job is not counted once", l.openCalls)
		healthy.must(l.task, wire.Request{Op: wire.OpFinish, Claim: &earlier})
		l.require(!l.isInForce(holder) && !l.isInForce(later) && l.claimed() == 0, "the job has outlasted its finish", l.openCalls)
	})
}
