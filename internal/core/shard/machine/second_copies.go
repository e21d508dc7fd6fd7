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
// ends first. So a job is finished, handed back or parked only through its last claim. models/saves.pml checks this.

// claimCopy makes a second claim on a job, in place of the one that it may have.
func (m *Machine) claimCopy(c *command.ClaimCopy, _ *command.Pick) command.Outcome {
	holder, pair := m.ClaimIn(c.Space, c.Holder), m.copies.Of(c.Holder)
	if holder == nil || !holder.run.lease.SecondCopies || !c.Lease.SecondCopies ||
		pair.Holder != c.Holder || pair.Copy != c.Replaces || pair.IsOutOfTries || m.hasMostClaims(c.Space) {
		return command.Outcome{Status: command.Missed}
	}
	if earlier := m.copyOf(holder); earlier != nil {
		m.removeClaim(earlier)
	}
	// The tuple is cloned, or the copy would keep its holder's whole batch in memory.
	outcome := command.Outcome{Status: command.Done, Count: 1, Secret: c.Secret, Tuples: bytes.Clone(holder.Tuple), Priority: holder.Bag().Priority()}
	m.claims.add(c.Secret, m.originOf(c.Client), holder.Bag(), &c.Lease, 1, outcome.Tuples)
	second := m.claims.get(c.Secret)
	second.comebacks = holder.comebacks
	m.claims.markAsCopy(second)
	pair = m.copies.Of(holder.Secret())
	pair.Copy = c.Secret
	m.copies.Put(pair)

	note := holder.Note()
	note.IsSecondCopy = true
	outcome.Notes = []wire.Note{note}
	return outcome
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
	if second := m.copyOf(claim); second != nil {
		m.removeClaim(second)
	}
	m.copies.Delete(claim.Secret())
}

// promoteCopy ends a holder's claim, and has its copy stand for the job, with this note.
func (m *Machine) promoteCopy(second *Claim, note wire.Note) {
	holder, pair := m.holderOf(second), m.copies.Of(second.Secret())
	m.copies.Delete(pair.Holder)
	m.claims.promote(second)
	if note != (wire.Note{}) {
		m.claims.setNote(second, betweenClaims(note))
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

// endOneOfTwo removes one of a job's two claims, and leaves the job's note as it is.
func (m *Machine) endOneOfTwo(claim *Claim) { m.endsOneOfTwo(claim, claim.Note(), false) }

// takeBackOtherClaim lets a take-back of either claim bring the job back.
func (m *Machine) takeBackOtherClaim(claim *Claim) {
	if other := m.otherClaim(claim); other != nil {
		m.takenBack.add(other.Secret())
		m.endOneOfTwo(other)
	}
}

// endsOneOfTwo ends a claim without a result, and reports true, if its job has another. note is what that
// ending makes of the job's note, and has an Error if it is the last try. A copy's ending costs the job nothing.
func (m *Machine) endsOneOfTwo(claim *Claim, note wire.Note, isLastTry bool) bool {
	second := m.copyOf(claim)
	switch second {
	case nil:
		return false
	case claim:
		m.removeClaim(second)
	default:
		m.promoteCopy(second, note)
		if pair := m.copies.Of(second.Secret()); isLastTry {
			pair.IsOutOfTries = true
			m.copies.Put(pair)
		}
	}
	return true
}

// isOutOfTries reports whether an earlier holder has failed the last try of a claim's job.
func (m *Machine) isOutOfTries(claim *Claim) bool {
	return claim.run.lease.SecondCopies && m.copies.Of(claim.Secret()).IsOutOfTries
}

// winJob comes just before a claim's finish.
func (m *Machine) winJob(claim *Claim) {
	if !claim.run.lease.SecondCopies {
		return
	}
	run := m.describe(claim, m.Stamp)
	var other *straggler.Job
	if loser := m.otherClaim(claim); loser != nil {
		other = new(m.describe(loser, m.Stamp))
		m.outrun.add(loser.Secret())
		m.endOneOfTwo(loser)
	}
	m.noteInRecords(claim.Bag(), func(r *straggler.Record) {
		if r.Finish(&run); other != nil {
			r.Outrun(other)
		}
	})
}

func (m *Machine) noteInRecords(bag store.BagKey, change func(*straggler.Record)) {
	m.copies.Note(bag, m.Tallies.FinishedIn(bag.Plain()) > 1, change)
}

// describe returns the times of one run.
func (m *Machine) describe(claim *Claim, now uint64) straggler.Job {
	age := claim.Age(now)
	return straggler.Job{Holder: claim.Secret(), Worker: claim.client, Age: age, Spent: age, Silence: age}
}

// DescribeRun returns what a survey needs to know of a holder's job.
func (m *Machine) DescribeRun(holder *Claim, now uint64) straggler.Job {
	job, pair := m.describe(holder, now), m.copies.Of(holder.Secret())
	job.Ended, job.Copier, job.Since = pair.Ended, pair.Copier, now-min(now, pair.EndedAt)
	if second := m.copyOf(holder); second != nil {
		job.Copy, job.Copier, job.Since = second.Secret(), second.client, second.Age(now)
		job.Silence = m.describe(second, now).Silence
	}
	return job
}

// JobRecords returns those of the finished jobs that a pattern may match.
func (m *Machine) JobRecords(space uint64, pattern *tuple.Pattern) []*straggler.Record {
	return m.copies.Records(space, pattern)
}

// WasOutrun reports whether this replica remembers that a claim has ended because its job's other run finished.
func (m *Machine) WasOutrun(secret uint64) bool { return m.outrun.has(secret) }
