package machine

import (
	"bytes"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/secondcopy"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/straggler"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A job may have two claims: its holder, and a second copy that began later. Only the holder stands for the job. It has the
// note, and it alone is counted and listed. The copy has a lease and values of its own, and takes the holder's place if that
// ends first. So a job is finished, handed back or parked only through its last claim.
//
// A copy begins from the job's save, and only the copy may save while it runs, so each stored state descends from the one before.
// Once it has saved, the holder may still finish, but can never save again. models/saves.pml checks all this.

// claimCopy makes a second claim on a job, in place of the one that it may have.
func (m *Machine) claimCopy(c *command.ClaimCopy, _ *command.Pick) command.Outcome {
	holder, pair := m.ClaimIn(c.Space, c.Holder), m.copies.Of(c.Holder)
	if holder == nil || !holder.run.lease.SecondCopies || !c.Lease.SecondCopies || wire.TagsConflict(holder.run.lease.Tag, c.Lease.Tag) ||
		pair.Holder != c.Holder || pair.Copy != c.Replaces || pair.IsOutOfTries || m.hasMostClaims(c.Space) {
		return command.Outcome{Status: command.Missed}
	}
	if pair.HasSaved || c.Ousts && pair.Copy != 0 { // The earlier copy is the better run, or the one that the new one descends from.
		holder = m.copyOf(holder)
		m.promoteCopy(holder, m.holderOf(holder).Note())
	}
	m.endCopyOf(holder)
	// The tuple is cloned, or the copy would keep its holder's whole batch in memory.
	outcome := command.Outcome{Status: command.Done, Count: 1, Secret: c.Secret, Tuples: bytes.Clone(holder.Tuple), Priority: holder.Bag().Priority()}
	m.claims.add(c.Secret, m.originOf(c.Client), holder.Bag(), &c.Lease, 1, outcome.Tuples)
	second := m.claims.get(c.Secret)
	second.comebacks = holder.comebacks
	m.claims.markAsCopy(second)
	isPromoted, movesOn := holder.Secret() != c.Holder, c.Ousts && pair.HasSaved
	if pair = m.pairOf(holder); isPromoted && !movesOn {
		pair.Ended++
	}
	if pair.Copy, pair.Yields, pair.KeptBefore = c.Secret, c.Yields, 0; holder.Saved() != nil {
		pair.KeptBefore = holder.Saved().Kept
	}
	m.copies.Put(pair)

	note := betweenClaims(holder.Note())
	if holder.client == c.Client { // A worker has replaced its own copy.
		m.promoteCopy(second, note)
	} else {
		note.IsSecondCopy = true
	}
	outcome.Notes = []wire.Note{note}
	return outcome
}

// pairOf returns a holder's pair. A job that has come back from its bag goes on with the count in its note.
func (m *Machine) pairOf(holder *Claim) secondcopy.Pair {
	pair := m.copies.Of(holder.Secret())
	if holder.note != nil && holder.note.Copies > pair.Ended {
		pair.Ended, pair.EndedAt = holder.note.Copies, holder.Stamp()
	}
	return pair
}

func (m *Machine) loadCopies() {
	m.copies = secondcopy.Load(m.store)
	for pair := range m.copies.Pairs() {
		m.claims.markAsCopy(m.claims.get(pair.Copy))
	}
}

// copyOf returns the second claim on a claim's job, which may be that claim itself, or nil.
func (m *Machine) copyOf(claim *Claim) *Claim {
	if !claim.run.lease.SecondCopies {
		return nil
	}
	if secret := m.copies.Of(claim.Secret()).Copy; secret != 0 {
		return m.claims.get(secret)
	}
	return nil
}

// HasCopy reports whether a claim's job has two.
func (m *Machine) HasCopy(claim *Claim) bool { return m.copyOf(claim) != nil }

// holderOf returns the claim that stands for a claim's job.
func (m *Machine) holderOf(claim *Claim) *Claim {
	if claim.IsCopy() {
		return m.claims.get(m.copies.Of(claim.Secret()).Holder)
	}
	return claim
}

// unpair is for a claim that is being removed. A holder takes its copy with it.
func (m *Machine) unpair(claim *Claim) {
	if pair := m.copies.Of(claim.Secret()); claim.IsCopy() {
		pair.Copy, pair.HasSaved, pair.Ended, pair.Copier, pair.EndedAt = 0, false, pair.Ended+1, claim.client, m.Stamp
		m.copies.Put(pair)
		return
	}
	m.endCopyOf(claim)
	m.copies.Delete(claim.Secret())
}

func (m *Machine) endCopyOf(holder *Claim) {
	if second := m.copyOf(holder); second != nil {
		m.removeClaim(second)
	}
}

// promoteCopy ends a holder's claim, and has its copy stand for the job, with this note.
func (m *Machine) promoteCopy(second *Claim, note wire.Note) {
	holder, pair := m.holderOf(second), m.copies.Of(second.Secret())
	m.copies.Delete(pair.Holder)
	m.claims.promote(second)
	if !pair.HasSaved {
		note = betweenClaims(note)
	}
	if note != (wire.Note{}) {
		m.claims.setNote(second, note)
		m.unsave(second)
		m.Groups.NoteDeparture(second.Bag(), &note, -1)
		m.saves.Taken(second.Bag().Space(), &note, -1)
	}
	m.removeClaim(holder)
	pair.Holder, pair.Copy, pair.HasSaved = pair.Copy, 0, false
	m.copies.Put(pair)
}

// otherClaim returns the other claim on a claim's job, or nil.
func (m *Machine) otherClaim(claim *Claim) *Claim {
	if claim.IsCopy() {
		return m.holderOf(claim)
	}
	return m.copyOf(claim)
}

// endOtherClaim leaves a claim alone on its job, which is about to end or go back.
func (m *Machine) endOtherClaim(claim *Claim) {
	if claim.IsCopy() {
		m.promoteCopy(claim, m.holderOf(claim).Note())
	} else {
		m.endCopyOf(claim)
	}
}

// takeBackOtherClaim lets a take-back of either claim bring the job back.
func (m *Machine) takeBackOtherClaim(claim *Claim) {
	if other := m.otherClaim(claim); other != nil {
		m.takenBack.add(other.Secret())
		m.endOtherClaim(claim)
	}
}

// keepProgress is for a claim that its worker hands on through no fault of the run. A copy that has saved first takes its holder's
// place. It would otherwise count among the job's fruitless copies, each of which doubles the wait for the next.
func (m *Machine) keepProgress(claim *Claim) {
	if claim.IsCopy() && m.madeLastSave(claim) {
		m.endOtherClaim(claim)
	}
}

// endsOneOfTwo ends a claim without a result, and reports true, if its job has another. note is what that
// ending makes of the job's note, and has an Error if it is the last try. A copy's ending costs
// the job nothing. If the copy has saved, the job goes back with that state, from which its holder does not descend.
func (m *Machine) endsOneOfTwo(claim *Claim, note wire.Note, isLastTry bool) bool {
	second := m.copyOf(claim)
	switch second {
	case nil:
		return false
	case claim:
		holder, hasSaved := m.holderOf(second), m.madeLastSave(second)
		if m.removeClaim(second); hasSaved {
			kept := holder.Note()
			kept.Copies = m.copies.Of(holder.Secret()).Ended // Otherwise such copies could stop every later holder at once.
			m.handBackAhead(holder, kept, 0)
		}
	default:
		m.promoteCopy(second, note)
		if pair := m.copies.Of(second.Secret()); isLastTry {
			pair.IsOutOfTries = true
			m.copies.Put(pair)
		}
	}
	return true
}

// IsOvertaken reports whether a claim's job has a copy that has saved since. That holds until the claim ends.
func (m *Machine) IsOvertaken(claim *Claim) bool {
	return !claim.IsCopy() && m.HasCopy(claim) && m.copies.Of(claim.Secret()).HasSaved
}

// giveWay ends a run that can no longer begin. It would otherwise fail, which costs a try and may drop the copy's state.
func (m *Machine) giveWay(c *command.GiveWay, _ *command.Decision) command.Outcome {
	if claim := m.ClaimIn(c.Space, c.Claim); claim != nil && m.IsOvertaken(claim) {
		m.promoteCopy(m.copyOf(claim), claim.Note())
	}
	return command.ClaimLost()
}

// isOutOfTries reports whether an earlier holder has failed the last try of a claim's job.
func (m *Machine) isOutOfTries(claim *Claim) bool {
	return claim.run.lease.SecondCopies && m.copies.Of(claim.Secret()).IsOutOfTries
}

// SaveOf returns the last save of a claim's job, or nil.
func (m *Machine) SaveOf(claim *Claim) *wire.Saved { return m.holderOf(claim).Saved() }

// madeLastSave reports whether the job's last save, and so its serial, is this claim's.
func (m *Machine) madeLastSave(claim *Claim) bool {
	if !m.HasCopy(claim) {
		return claim.HasSaved()
	}
	return m.holderOf(claim).HasSaved() && m.copies.Of(claim.Secret()).HasSaved == claim.IsCopy()
}

// maySave reports whether a claim is the youngest on its job, or has only a copy that yields to it.
func (m *Machine) maySave(claim *Claim) bool {
	if !m.HasCopy(claim) || claim.IsCopy() {
		return true
	}
	pair := m.copies.Of(claim.Secret())
	return pair.Yields && !pair.HasSaved
}

// beforeSave notes which of a job's claims is about to store a save in this note. A holder's save ends its copy.
func (m *Machine) beforeSave(claim *Claim, note *wire.Note) {
	if !claim.run.lease.SecondCopies {
		return
	}
	gap := m.describe(claim, m.ownTimeSince).Silence
	m.noteInRecords(claim.Bag(), func(r *straggler.Record) { r.Saved(gap) })
	if !claim.IsCopy() {
		m.endCopyOf(claim)
	}
	before := m.copies.Of(claim.Secret())
	pair := before
	if pair.HasSaved = claim.IsCopy(); pair.IsOutOfTries && note.Preemptions > 0 && note.Saved.HasAdvanced { // The save takes those tries back.
		pair.IsOutOfTries, note.Error = false, ""
	}
	if pair != before {
		m.copies.Put(pair)
	}
}

// winJob comes just before a claim's finish. It ends the job's other claim, if any, and records the run's times for the search for stragglers.
func (m *Machine) winJob(claim *Claim) {
	if !claim.run.lease.SecondCopies {
		return
	}
	run := m.describe(claim, m.ownTimeSince)
	var other *straggler.Job
	if loser := m.otherClaim(claim); loser != nil {
		other = new(m.describe(loser, m.ownTimeSince))
		m.outrun.add(loser.Secret())
		if pair := m.copies.Of(claim.Secret()); pair.HasSaved && !claim.IsCopy() {
			m.saves.DropKept(claim.Bag().Space(), claim.Saved(), pair.KeptBefore)
		}
		m.endOtherClaim(claim)
	}
	m.noteInRecords(claim.Bag(), func(r *straggler.Record) {
		if r.Finish(&run); other != nil {
			r.Outrun(other, &run)
		}
	})
}

func (m *Machine) noteInRecords(bag store.BagKey, change func(*straggler.Record)) {
	m.copies.Note(bag, m.Tallies.FinishedIn(bag.Plain()) > 1, change)
}

// ownTimeSince leaves out the shard's outages and the clock's jumps. Otherwise one outage would make a bag's jobs seem long for the rest of its campaign.
func (m *Machine) ownTimeSince(stamp uint64) uint64 { return m.copies.TimeBetween(stamp, m.Stamp) }

// MayTimeJobs reports false if no claim in force allows second copies.
func (m *Machine) MayTimeJobs() bool { return m.hasCopyable && m.claims.count > 0 }

// describe returns the times of one run.
func (m *Machine) describe(claim *Claim, since func(stamp uint64) uint64) straggler.Job {
	const mostRanMillis = 1 << 40 // The run time is a client's word, and sums of it must not overflow.
	age := since(claim.Stamp())
	run := straggler.Job{Holder: claim.Secret(), Worker: claim.client, Age: age, Spent: age, Silence: age}
	if saved := m.SaveOf(claim); saved != nil {
		run.Silence = min(age, since(saved.Stamp))
		run.Spent = min(saved.RanMillis, mostRanMillis) + run.Silence
	}
	return run
}

// DescribeRun returns what a survey needs to know of a holder's job.
func (m *Machine) DescribeRun(holder *Claim, now uint64) straggler.Job {
	since := func(stamp uint64) uint64 { return now - min(now, stamp) }
	job, pair := m.describe(holder, since), m.pairOf(holder)
	job.Ended, job.Copier, job.Since = pair.Ended, pair.Copier, since(pair.EndedAt)
	if second := m.copyOf(holder); second != nil {
		job.Copy, job.Copier, job.Since = second.Secret(), second.client, second.Age(now)
		job.Silence = m.describe(second, since).Silence
	}
	return job
}

// JobRecords returns those of the finished jobs that a pattern may match.
func (m *Machine) JobRecords(space uint64, pattern *tuple.Pattern) []*straggler.Record {
	return m.copies.Records(space, pattern)
}

// WasOutrun reports whether this replica remembers that a claim has ended because its job's other run finished.
func (m *Machine) WasOutrun(secret uint64) bool { return m.outrun.has(secret) }
