package leases

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
)

// Nearly every claim stays with the connection that won it, at a gateway that is heard, until its worker ends it. A timer
// would never be looked at. So such a claim only bears the mark of that connection, its keeper. It gets its timer, with the
// attachment that the mark stands for, when a call names it or its gateway falls silent. A worker that plainly moves to
// another connection takes its claims' marks along, since a restart of one node moves a large share of all claims.

// keeper is an open connection, for as long as any claim bears its mark.
type keeper struct {
	keeperName
	reporter *reporter
	key      command.ConnectionKey
	mark     uint64
	claims   int
}

// keeperName tells a connection's two keepers apart. With hasMoved, its claims have come from earlier connections in this
// term. The key is then their latest, although the entry that says so may not have been applied yet.
type keeperName struct {
	connection uint64
	hasMoved   bool
}

type keepers struct {
	byMark map[uint64]*keeper
	// timed is the mark of the claims that have timers. Those of earlier terms mean nothing.
	timed uint64
	// walk looks for the claims of silent gateways, and may be nil. With isWalkDue, one must begin.
	walk      *machine.ClaimWalk
	isWalkDue bool
}

// keep reports whether a mark will do for a claim of an open connection, and then leaves it on the claim. If the claim has
// come with its worker from an earlier connection, its new standing joins assign. last is the keeper of the holding's earlier claims, or nil.
func (l *Leader) keep(claim *machine.Claim, r *reporter, h *command.Holding, last **keeper, assign *command.Assign) bool {
	ks, key, standing := &l.keepers, h.Key(claim.Client()), claim.Standing()
	if h.State != command.ConnectionOpen || claim.Mark() == ks.timed || claim.Usage() != (command.Usage{}) || !needsNoTimerYet(claim.Lease()) ||
		standing.SparedUntil != 0 {
		return false
	}
	former := ks.byMark[claim.Mark()]
	if former != nil && former.hasMoved {
		standing.Latest = former.key
	}
	name := keeperName{connection: h.Connection}
	switch latest := standing.Latest; {
	case h.Source == command.ClaimKnown && (latest == command.FirstConnection || latest == key):
		if former != nil {
			return false
		}
	case key.Follows(latest) && !latest.HasEnded() && (former == nil || key.Follows(former.key)):
		name.hasMoved = true
	default:
		return false
	}
	k := *last
	if k == nil || k.claims == 0 || k.keeperName != name { // A keeper ends with its last claim, which may have got a timer since.
		if k = r.keepers[name]; k == nil {
			k = &keeper{keeperName: name, reporter: r, key: key, mark: l.Machine.NewMark()}
			r.keepers[name], ks.byMark[k.mark] = k, k
		}
		*last = k
	}
	if k.key != key { // Another client has won the claim.
		return false
	}
	if name.hasMoved {
		l.MarkedEnded(claim)
		assign.Add(command.Standing{Latest: key}, claim.Secret())
	}
	k.claims++
	claim.SetMark(k.mark)
	return true
}

// hasLeft reports whether a claim's keeper is a later connection than the holding's, whose end then means nothing.
func (ks *keepers) hasLeft(claim *machine.Claim, h *command.Holding) bool {
	k := ks.byMark[claim.Mark()]
	return k != nil && k.hasMoved && k.key.Follows(h.Key(claim.Client()))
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
			delete(k.reporter.keepers, k.keeperName)
		}
	}
	return k
}

// MarkedEnded takes a claim that has ended with a mark, or is about to get another.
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
		if k.hasMoved {
			t.standing.Latest = k.key
		}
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
