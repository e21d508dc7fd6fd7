package leases

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
)

// Nearly every claim stays with the connection that won it, at a gateway that is heard, until its worker ends it. A timer
// would never be looked at. So such a claim only bears the mark of that connection, its keeper. It gets its timer, with the
// attachment that the mark stands for, when a call names it or its gateway falls silent.

// keeper is an open connection, for as long as any claim bears its mark.
type keeper struct {
	reporter   *reporter
	connection uint64
	key        command.ConnectionKey
	mark       uint64
	claims     int
}

type keepers struct {
	byMark map[uint64]*keeper
	// timed is the mark of the claims that have timers. Those of earlier terms mean nothing.
	timed uint64
	// walk looks for the claims of silent gateways, and may be nil. With isWalkDue, one must begin.
	walk      *machine.ClaimWalk
	isWalkDue bool
}

// keep reports whether a mark will do for a claim of an open connection, and then leaves it on the claim.
// last is the keeper of the holding's earlier claims, or nil.
func (l *Leader) keep(claim *machine.Claim, r *reporter, h *command.Holding, last **keeper) bool {
	ks, key, standing := &l.keepers, h.Key(claim.Client()), claim.Standing()
	isLatest := standing == command.Standing{} || standing == command.Standing{Latest: key}
	if h.State != command.ConnectionOpen || h.Source != command.ClaimKnown || !isLatest || claim.Usage() != (command.Usage{}) ||
		!needsNoTimerYet(claim.Lease()) || ks.knows(claim) {
		return false
	}
	k := *last
	if k == nil || k.claims == 0 { // A keeper ends with its last claim, which may have got a timer since.
		if k = r.keepers[h.Connection]; k == nil {
			k = &keeper{reporter: r, connection: h.Connection, key: key, mark: l.Machine.NewMark()}
			r.keepers[h.Connection], ks.byMark[k.mark] = k, k
		}
		*last = k
	}
	if k.key != key { // Another client has won the claim.
		return false
	}
	k.claims++
	claim.SetMark(k.mark)
	return true
}

// knows reports whether a claim has a timer or a keeper.
func (ks *keepers) knows(claim *machine.Claim) bool {
	return claim.Mark() == ks.timed || claim.Mark() != 0 && ks.byMark[claim.Mark()] != nil
}

// release returns the keeper that a claim is about to leave, or nil.
func (ks *keepers) release(claim *machine.Claim) *keeper {
	k := ks.byMark[claim.Mark()]
	if k != nil {
		if k.claims--; k.claims == 0 {
			delete(ks.byMark, k.mark)
			delete(k.reporter.keepers, k.connection)
		}
	}
	return k
}

// MarkedEnded takes a claim that has ended with a mark.
func (l *Leader) MarkedEnded(claim *machine.Claim) {
	if claim.Mark() == l.keepers.timed {
		l.dropTimer(claim.Secret())
	} else if k := l.keepers.release(claim); k != nil {
		k.reporter.ended = append(k.reporter.ended, k.connection, claim.Secret())
	}
}

// takeOverFromKeeper gives a new timer what its claim's mark has stood for.
func (l *Leader) takeOverFromKeeper(t *timer) {
	k := l.keepers.release(t.claim)
	if t.claim.SetMark(l.keepers.timed); k != nil {
		t.attach(k.reporter, k.connection, k.key)
		l.restartTimer(t, k.reporter.heardAt+k.reporter.excused)
	}
}

// timeClaimsOfSilent gives timers to the claims whose keepers' gateways have fallen silent.
func (l *Leader) timeClaimsOfSilent(budget *int) {
	ks := &l.keepers
	if ks.walk == nil && ks.isWalkDue {
		ks.isWalkDue = false
		ks.walk = l.Machine.WalkClaims(anyBag, func(claim *machine.Claim) {
			if k := ks.byMark[claim.Mark()]; k != nil && k.reporter.isSilent {
				l.timerOf(claim.Secret())
			}
		})
	}
	stepClaimWalk(&ks.walk, budget)
}
