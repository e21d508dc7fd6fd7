package sim

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	longLease   = 10 * time.Second
	electionGap = 4 * time.Second
)

// expectEndAmidElections replaces the claim's leader again and again. The claim must last its time,
// and at most that much again: each election costs its own length, the grace and a step or two.
func (l *leaseScript) expectEndAmidElections(claim wire.ClaimID, due time.Duration) {
	began := l.Now()
	for next := began + electionGap; l.claimed() > 0 && l.Now()-began <= 2*due; l.pass(100 * time.Millisecond) {
		if l.Now() >= next {
			l.replaceLeader(claim.Shard)
			next += electionGap
		}
	}
	if lasted := l.Now() - began; lasted < due-300*time.Millisecond || lasted > 2*due {
		l.Failf("the claim lasted %v, and not %v to %v", lasted, due, 2*due)
	}
}

func TestElectionsDoNotKeepAClaimAlive(t *testing.T) {
	t.Parallel()
	millis := uint64(longLease.Milliseconds())
	for name, script := range map[string]func(*leaseScript){
		"the worker dies": func(l *leaseScript) {
			claim := l.claim(wire.Lease{Millis: millis})
			l.worker.die()
			l.expectEndAmidElections(claim, longLease)
		},
		"its gateway dies": func(l *leaseScript) {
			claim := l.claim(wire.Lease{Millis: millis / 2})
			l.first.Kill()
			l.expectEndAmidElections(claim, limits.LostGatewayLeases*longLease/2)
		},
		"nobody renews it": func(l *leaseScript) {
			l.expectEndAmidElections(l.claim(wire.Lease{Millis: millis, Detached: true}), longLease)
		},
		"the worker hangs": func(l *leaseScript) {
			l.expectEndAmidElections(l.claim(wire.Lease{MaxAgeMillis: millis}), longLease)
		},
	} {
		t.Run(name, func(t *testing.T) { playLeaseScript(t, 3, script) })
	}
}

func TestASignOfLifeJustBeforeAnElectionCountsInFull(t *testing.T) {
	t.Parallel()
	millis := uint64(longLease.Milliseconds())
	t.Run("renewal", func(t *testing.T) {
		playLeaseScript(t, 3, func(l *leaseScript) {
			claim := l.claim(wire.Lease{Millis: millis, Detached: true})
			l.pass(longLease * 8 / 10)
			l.worker.must(l.task, wire.Request{Op: wire.OpRenew, Claim: &claim})
			l.replaceLeader(claim.Shard)
			l.expectEndBetween(longLease, 2*longLease)
		})
	})
	t.Run("return", func(t *testing.T) {
		playLeaseScript(t, 3, func(l *leaseScript) {
			claim := l.claim(wire.Lease{Millis: millis / 5})
			l.first.Kill()
			l.pass(longLease)
			l.worker.moveTo(l.other)
			l.pass(time.Second)
			l.other.Kill()
			l.replaceLeader(claim.Shard)
			l.expectEndBetween(limits.LostGatewayLeases*longLease/5, 2*longLease)
		})
	})
}
