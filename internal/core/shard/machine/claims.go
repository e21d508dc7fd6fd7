package machine

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/tallies"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Claim returns a claim in force, or nil.
func (m *Machine) Claim(secret uint64) *Claim { return m.claims.get(secret) }

// Claims yields the claims in force, in no fixed order.
func (m *Machine) Claims() iter.Seq[*Claim] { return m.claims.values() }

// ClaimsFrom yields the claims in force among those with count secrets from first on.
func (m *Machine) ClaimsFrom(first, count uint64) iter.Seq[*Claim] {
	return func(yield func(*Claim) bool) {
		for i := uint64(0); i < count; i++ {
			secret := first + i
			if m.claims.runs.Get(secret>>runBits) == nil {
				i += ^secret % (1 << runBits) // the rest of that run has ended too
			} else if claim := m.claims.get(secret); claim != nil && !yield(claim) {
				return
			}
		}
	}
}

// ClaimCount is how many claims are in force.
func (m *Machine) ClaimCount() int { return m.claims.count }

// Claimed is how many claims are in force from a bag, with all its priorities.
func (m *Machine) Claimed(bag store.BagKey) (count int) {
	for part := range m.EachPriority(bag) {
		if claimed := m.claims.bag(part); claimed != nil {
			count += claimed.count
		}
	}
	return count
}

// ClaimedBags yields the bags that have claims in force, in no fixed order.
func (m *Machine) ClaimedBags() iter.Seq[store.BagKey] { return maps.Keys(m.claims.bags) }

func (m *Machine) addClaims(bag store.BagKey, client uint64, lease *wire.Lease, haul *command.Outcome) {
	m.hasCopyable = m.hasCopyable || lease.SecondCopies
	m.Caps.NoteClaimed(bag)
	m.claims.add(haul.Secret, m.originOf(client), bag, lease, int(haul.Count), haul.Tuples)
	for _, note := range haul.Notes {
		claim := m.claims.get(haul.Secret + uint64(note.Index))
		note.Index = 0
		m.claims.setNote(claim, note)
		m.Groups.NoteDeparture(bag, &note, -1)
		m.saves.Taken(bag.Space(), &note, -1)
	}
	for _, some := range m.comebacks {
		for i := some.first; i < some.end; i++ {
			m.claims.get(haul.Secret + i).comebacks = some.times
		}
	}
}

func (m *Machine) removeClaim(claim *Claim) {
	if claim.run.lease.SecondCopies {
		m.unpair(claim)
	}
	m.endPutsOf(claim.Secret(), false)
	if claim.note != nil {
		m.Groups.NoteDeparture(claim.Bag(), claim.note, 1)
		m.saves.Taken(claim.Bag().Space(), claim.note, 1)
		if claim.note.Laters > 0 && m.OnLater != nil {
			m.OnLater(claim.Bag().Plain(), claim.Tuple, 0, 0)
		}
	}
	m.claims.remove(claim)
	m.unsave(claim)
	if claim.mark != 0 && m.OnMarkedEnd != nil {
		m.OnMarkedEnd(claim)
	}
}

// NewMark returns a mark that no claim has had.
func (m *Machine) NewMark() uint64 {
	m.claims.marks++
	return m.claims.marks
}

func (m *Machine) dropClaims(space uint64) {
	for key, bag := range m.claims.bags {
		if key.Space() == space {
			for _, claim := range slices.Collect(bag.all) {
				m.removeClaim(claim)
			}
		}
	}
	delete(m.claims.spaces, space)
	m.copies.DropSpace(space)
	maps.DeleteFunc(m.lengths, func(bag store.BagKey, _ *jobLengths) bool { return bag.Space() == space })
}

// hasMostClaims reports whether a space may claim no more on this shard. The home of a wide bag has over a million of
// its jobs, which may all be claimed, so only its leader's memory bounds those.
func (m *Machine) hasMostClaims(space uint64) bool {
	return m.claims.count >= limits.ShardClaims && m.Spans.Epoch(space) == 0 && (m.Version() < wire.Version2 || m.claims.totalIn(space).count >= limits.SpaceClaims)
}

// ClaimedBytes is about the memory that the claims hold, with their jobs, notes and timers. Replicas may differ in it.
func (m *Machine) ClaimedBytes() int { return m.claims.bytes }

// ClaimedBytesIn is ClaimedBytes for one space.
func (m *Machine) ClaimedBytesIn(space uint64) int { return m.claims.totalIn(space).bytes }

// ClaimedBagCount is how many bags have claims in force.
func (m *Machine) ClaimedBagCount() int { return len(m.claims.bags) }

// ClaimIn returns a claim that is in force in a space, or nil.
func (m *Machine) ClaimIn(space, secret uint64) *Claim {
	if claim := m.claims.get(secret); claim != nil && claim.Bag().Space() == space {
		return claim
	}
	return nil
}

func (m *Machine) renew(c *command.Renew) command.Outcome {
	claim := m.ClaimIn(c.Space, c.Claim)
	if claim == nil {
		return command.ClaimLost()
	}
	claim.usage.LeaseLeft = 0
	if c.Alone {
		m.unshare(claim)
	}
	return command.Outcome{Status: command.Done}
}

func (m *Machine) elapse(c *command.Elapse) {
	for i, secret := range c.Claims {
		if claim := m.claims.get(secret); claim != nil {
			claim.usage = c.Usages[i]
		}
	}
}

// SpareClock is the latest that an Assign has had.
func (m *Machine) SpareClock() uint32 { return m.ledger.spareClock }

func (m *Machine) assign(c *command.Assign) {
	m.ledger.spareClock = max(m.ledger.spareClock, c.SpareClock)
	for _, assigned := range c.Assignments {
		for _, secret := range assigned.Claims {
			if claim := m.claims.get(secret); claim != nil {
				claim.standing = assigned.Standing
				m.unsave(claim)
			}
		}
	}
}

func (m *Machine) unshare(claim *Claim) {
	claim.alone = true
	m.unsave(claim)
}

func (m *Machine) expire(charged, orphans []uint64) {
	const reason = "the claim ran out: its worker died, was cut off or took too long"
	for _, secret := range charged {
		if claim := m.claims.get(secret); claim != nil {
			m.fail(claim, reason, 0)
		}
	}
	for _, secret := range orphans {
		switch claim := m.claims.get(secret); {
		case claim == nil:
		case claim.Lease().Shared, claim.hasAdvanced(): // Any of the worker's jobs may have killed it, or this one has advanced.
			note := claim.Note()
			note.Losses++
			m.handBackAhead(claim, note, 0)
		default:
			m.failPreempted(claim, reason, 0)
		}
	}
}

// stateMayBeCause ends the error of a job that is parked with a state from which its last run did not advance.
const stateMayBeCause = "\nthe job keeps its saved progress; if that is what makes it fail, 'parked requeue --afresh' starts it over"

// fail counts a failed try and reports whether that parked the job.
func (m *Machine) fail(claim *Claim, reason string, delayMillis uint64) (parked bool) {
	return m.failTry(claim, reason, delayMillis, cmp.Or(claim.Lease().Tries, limits.DefaultTries))
}

// failTry is fail for a job that has so many tries.
func (m *Machine) failTry(claim *Claim, reason string, delayMillis uint64, tries uint32) (parked bool) {
	if m.Version() >= wire.Version7 {
		if claim = m.answersForFailure(claim); claim == nil {
			return false
		}
	}
	if isConflict, parked := m.parkForTag(claim); isConflict {
		return parked
	}
	if m.OnFail != nil && !claim.IsCopy() {
		m.OnFail(claim.Bag().Plain(), reason)
	}
	note := claim.Note()
	note.Failures++
	if note.Failures >= tries || m.isOutOfTries(claim) {
		note.Error = reason // only a parked job's error is ever shown
		if m.Version() >= wire.Version7 && note.Saved != nil && !claim.hasAdvanced() {
			note.Error += stateMayBeCause
		}
		return m.park(claim, note)
	}
	// Release 0.6 drops the state once, before the last try.
	if m.Version() < wire.Version7 && note.Failures+1 == tries && note.Saved != nil && !claim.hasAdvanced() && !note.HasStartedOver {
		m.endCopyOf(claim)
		note.Saved, note.HasStartedOver = nil, true
	}
	note.Error = ""
	m.handBackAhead(claim, note, delayMillis)
	return false
}

// park ends both claims of a job. Before version 7, it reports false if the job runs on under the other.
func (m *Machine) park(claim *Claim, note wire.Note) bool {
	if m.Version() >= wire.Version7 {
		m.endCopyOf(claim)
	} else if m.outlastsLastTry(claim, note) {
		return false
	}
	if note.AllowParked {
		note = note.WithoutGroup()
	}
	m.handBack(claim, claim.Bag().In(wire.Parked), note, 0, 0)
	return true
}

// interrupt ends the claim of a job that was stopped. That may be a shutdown, or a time limit which
// the job will meet every time, so only the first few are free.
func (m *Machine) interrupt(claim *Claim, reason string, delayMillis uint64) (parked bool) {
	note := claim.Note()
	if note.Interruptions >= limits.FreeInterruptions {
		return m.failPreempted(claim, reason, delayMillis)
	}
	note.Interruptions++
	m.handBack(claim, claim.Bag(), note, delayMillis, 0)
	return false
}

// handBackForLater ends the claim of a job that has asked to run again after a delay. That never costs a try.
func (m *Machine) handBackForLater(claim *Claim, delayMillis uint64) {
	bag, job, note := claim.Bag().Plain(), claim.Tuple, claim.Note()
	isOnlyRun := m.copyOf(claim) == nil
	note.Laters++
	if m.handBackAhead(claim, note, delayMillis); isOnlyRun && m.OnLater != nil {
		m.OnLater(bag, job, note.Laters, delayMillis)
	}
}

// handBack ends a claim, and stores a new tuple with the same fields. If comebacks is above 0, that tuple is
// served ahead of its bag, for that many times in a row.
func (m *Machine) handBack(claim *Claim, bag store.BagKey, note wire.Note, delayMillis uint64, comebacks uint8) {
	if m.endsOneOfTwo(claim, note) {
		return
	}
	if m.isOutOfTries(claim) && bag.Area() != wire.Parked {
		m.park(claim, note)
		return
	}
	m.removeClaim(claim)
	var seq uint64
	if delayMillis > 0 {
		bag, seq = m.Delays.Insert(bag, 1, claim.Tuple, delayMillis, comebacks)
	} else {
		seq = m.insert(bag, 1, claim.Tuple)
		if comebacks > 0 {
			if m.Version() >= wire.Version7 {
				comebacks = m.Returned.Join(bag, seq, comebacks)
			}
			m.Returned.Mark(bag, seq, seq+1, comebacks)
		}
	}
	if note != (wire.Note{}) {
		m.putNote(bag, seq, betweenClaims(note))
	}
}

// mostComebacks is how many times in a row a job goes ahead of its bag. The next time it goes
// to the back, so that jobs which keep coming back cannot starve the others.
const mostComebacks = 16

// handBackAhead ends a claim, and has its job served before the rest of its bag.
func (m *Machine) handBackAhead(claim *Claim, note wire.Note, delayMillis uint64) {
	var comebacks uint8
	if m.Version() >= wire.Version2 && claim.comebacks < mostComebacks && len(claim.Bag()) <= tallies.KeyBytes {
		comebacks = claim.comebacks + 1
	}
	m.handBack(claim, claim.Bag(), note, delayMillis, comebacks)
}
