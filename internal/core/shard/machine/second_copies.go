package machine

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/secondcopy"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/straggler"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A job may have several claims: its holder, and second copies that began later. Only the holder stands for the job. It has the
// note, and it alone is counted and listed. A copy has a lease and values of its own, and the oldest takes the holder's place if that
// ends first. So a job is finished, handed back or parked only through its last claim.
//
// A further copy sets the latest one aside. That may be healthy and about to end, so it goes on, and may still save or finish.
//
// A copy begins from the job's save. A save is stored if its run descends from the stored state, and otherwise ends that run's
// claim at no cost, so none waits for the other run. A stored save therefore ends all other copies. A copy's save overtakes the holder,
// which stays until its own next save, since it may be about to finish. models/saves.pml checks all this.
// second_copies_v6.go has what differs before version 7.

// claimCopy makes a further claim on a job.
func (m *Machine) claimCopy(c *command.ClaimCopy, _ *command.Pick) command.Outcome {
	holder, pair := m.ClaimIn(c.Space, c.Holder), m.copies.Of(c.Holder)
	if holder == nil || !holder.run.lease.SecondCopies || !c.Lease.SecondCopies || pair.Holder != c.Holder || pair.Copy != c.Replaces || m.hasMostClaims(c.Space) {
		return command.Outcome{Status: command.Missed}
	}
	isAllowed, ousts := holder.Saved().RefusalOf(c.Lease.Tag) == nil, c.Ousts && pair.HasSaved
	if m.Version() < wire.Version7 {
		isAllowed, ousts = weighCopyInVersion6(c, holder, pair)
	}
	if !isAllowed {
		return command.Outcome{Status: command.Missed}
	}
	if ousts {
		holder = m.copyOf(holder)
		m.promoteCopy(holder, m.holderOf(holder).Note())
	}
	replaces := false
	if m.Version() >= wire.Version7 {
		replaces = m.makeRoomForCopy(holder, c.Client)
	} else {
		m.endCopyOf(holder)
	}
	// The tuple is cloned, or the copy would keep its holder's whole batch in memory.
	outcome := command.Outcome{Status: command.Done, Count: 1, Secret: c.Secret, Tuples: bytes.Clone(holder.Tuple), Priority: holder.Bag().Priority()}
	m.claims.add(c.Secret, m.originOf(c.Client), holder.Bag(), &c.Lease, 1, outcome.Tuples)
	second := m.claims.get(c.Secret)
	second.comebacks = holder.comebacks
	m.claims.markAsCopy(second)
	movesOn := c.Ousts && pair.HasSaved
	if pair = m.pairOf(holder); ousts && !movesOn {
		pair.Ended++
	} else if replaces {
		pair.Replaced++
	}
	if pair.Copy, pair.Yields, pair.IsProven = c.Secret, c.Yields, c.IsProven; !pair.WasOvertaken {
		pair.KeptBefore = holder.keptValues()
	}
	m.copies.Put(pair)

	note := betweenClaims(holder.Note())
	if holder.client == c.Client { // A worker has replaced its own copy.
		m.endOtherCopies(second)
		m.promoteCopy(second, note)
	} else {
		note.IsSecondCopy = true
	}
	outcome.Notes = []wire.Note{note}
	return outcome
}

// makeRoomForCopy sets a job's latest copy aside, and reports whether it has done that or ended one. It ends one
// only if it is the same worker's, since two runs may share that worker's files, or if the job has as many as it may.
func (m *Machine) makeRoomForCopy(holder *Claim, client uint64) (hasMade bool) {
	for _, secret := range m.copies.Of(holder.Secret()).Copies() {
		if own := m.claims.get(secret); own.client == client {
			m.endUncounted(own)
			hasMade = true
		}
	}
	switch pair := m.copies.Of(holder.Secret()); {
	case pair.Copy == 0:
		return hasMade
	case len(pair.Earlier) < straggler.MostSetAside:
		pair.Copier = m.claims.get(pair.Copy).client
		pair.SetAside()
		m.copies.Put(pair)
	default:
		m.endUncounted(m.claims.get(pair.Copy))
	}
	return true
}

// keptValues counts those that the job's saves have kept.
func (c *Claim) keptValues() uint32 {
	if c.Saved() == nil {
		return 0
	}
	return c.Saved().Kept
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
	for secret := range m.copies.Copies() {
		m.claims.markAsCopy(m.claims.get(secret))
	}
}

// copyOf returns a claim that is a copy, or else its job's oldest copy, or nil.
func (m *Machine) copyOf(claim *Claim) *Claim {
	if !claim.run.lease.SecondCopies {
		return nil
	}
	if claim.IsCopy() {
		return claim
	}
	if copies := m.copies.Of(claim.Secret()).Copies(); len(copies) > 0 {
		return m.claims.get(copies[0])
	}
	return nil
}

// HasCopy reports whether a claim's job has several.
func (m *Machine) HasCopy(claim *Claim) bool { return m.copyOf(claim) != nil }

// holderOf returns the claim that stands for a claim's job.
func (m *Machine) holderOf(claim *Claim) *Claim {
	if claim.IsCopy() {
		return m.claims.get(m.copies.Of(claim.Secret()).Holder)
	}
	return claim
}

// unpair is for a claim that is being removed. A holder takes its copies with it.
func (m *Machine) unpair(claim *Claim) {
	if pair := m.copies.Of(claim.Secret()); claim.IsCopy() {
		pair.WasOvertaken = pair.IsOvertaken() && m.Version() >= wire.Version7
		if pair.Copy == claim.Secret() { // The others were counted when they were set aside.
			pair.Ended, pair.Copier, pair.EndedAt = pair.Ended+1, claim.client, m.Stamp
		}
		pair.Drop(claim.Secret())
		m.copies.Put(pair)
		return
	}
	m.endCopyOf(claim)
	m.copies.Delete(claim.Secret())
}

// endCopyOf ends all the copies of a holder's job.
func (m *Machine) endCopyOf(holder *Claim) {
	for second := m.copyOf(holder); second != nil; second = m.copyOf(holder) {
		m.removeClaim(second)
	}
}

// endOtherCopies ends all the copies of a claim's job but that claim, and counts none of them as fruitless.
func (m *Machine) endOtherCopies(claim *Claim) {
	for _, secret := range m.copies.Of(claim.Secret()).Copies() {
		if secret != claim.Secret() {
			m.endUncounted(m.claims.get(secret))
		}
	}
}

// promoteCopy ends a holder's claim, and has its oldest copy stand for the job, with this note. No other can have made the last save.
func (m *Machine) promoteCopy(second *Claim, note wire.Note) {
	holder, pair := m.holderOf(second), m.copies.Of(second.Secret())
	m.copies.Delete(pair.Holder)
	m.claims.promote(second)
	if !pair.MadeLastSave(second.Secret()) {
		note = betweenClaims(note)
	}
	if note != (wire.Note{}) {
		m.claims.setNote(second, note)
		m.unsave(second)
		m.Groups.NoteDeparture(second.Bag(), &note, -1)
		m.saves.Taken(second.Bag().Space(), &note, -1)
	}
	m.removeClaim(holder)
	pair.Drop(second.Secret())
	if pair.Holder, pair.WasOvertaken, pair.HasFailed = second.Secret(), false, false; len(pair.Copies()) > 0 {
		pair.KeptBefore = second.keptValues()
	}
	m.copies.Put(pair)
}

// otherClaims returns the other claims on a claim's job, oldest first.
func (m *Machine) otherClaims(claim *Claim) (others []*Claim) {
	if !m.HasCopy(claim) {
		return nil
	}
	pair := m.copies.Of(claim.Secret())
	for _, secret := range slices.Concat([]uint64{pair.Holder}, pair.Copies()) {
		if secret != claim.Secret() {
			others = append(others, m.claims.get(secret))
		}
	}
	return others
}

// endOtherClaim leaves a claim alone on its job, which is about to end or go back.
func (m *Machine) endOtherClaim(claim *Claim) {
	if claim.IsCopy() {
		m.endOtherCopies(claim)
		m.promoteCopy(claim, m.holderOf(claim).Note())
	} else {
		m.endCopyOf(claim)
	}
}

// takeBackOtherClaim lets a take-back of any claim bring the job back.
func (m *Machine) takeBackOtherClaim(claim *Claim) {
	for _, other := range m.otherClaims(claim) {
		m.takenBack.add(other.Secret())
	}
	m.endOtherClaim(claim)
}

// returnJob ends a claim that its worker hands on through no fault of the run. A copy that has saved
// does not count among the job's fruitless ones, each of which doubles the wait for the next.
func (m *Machine) returnJob(claim *Claim, delayMillis uint64) {
	switch {
	case !claim.IsCopy() || !m.madeLastSave(claim):
	case m.Version() >= wire.Version7:
		m.endUncounted(claim)
		return
	default:
		m.endOtherClaim(claim)
	}
	m.handBackAhead(claim, claim.Note(), delayMillis)
}

func (m *Machine) endUncounted(second *Claim) {
	before := m.copies.Of(second.Secret())
	m.removeClaim(second)
	pair := m.copies.Of(before.Holder)
	pair.Ended = before.Ended
	m.copies.Put(pair)
}

// endsOneOfTwo ends a claim without a result, and reports true, if its job has another. note is what that
// ending makes of the job's note. A copy's ending costs the job nothing.
func (m *Machine) endsOneOfTwo(claim *Claim, note wire.Note) bool {
	switch second := m.copyOf(claim); {
	case second == nil:
		return false
	case second != claim:
		m.promoteCopy(second, note)
	case m.Version() < wire.Version7 && m.madeLastSave(second):
		m.endBoth(second)
	default:
		m.removeClaim(second)
	}
	return true
}

// A holder that stays silent while copy after copy fails may be hung, with a job that can only be parked. It may as well be healthy
// and long, beside a broken machine. So it is given up only when two have failed since the last save, and so many have ended
// by themselves, with doubling waits that its successor inherits. The fewer are enough only if its worker has no good record.
// The copy's must also have finished a job, and not have had the last copy too, since its failures may all have one cause in its machine.
const patienceWithProven, patienceWithUnproven = 6, 11

// answersForFailure returns the claim whose try a failed run uses up. If there is none, it ends that run's claim and returns nil.
func (m *Machine) answersForFailure(claim *Claim) *Claim {
	if m.IsOvertaken(claim) { // Its failure says nothing of the state that the job has now.
		m.endOvertaken(claim)
		return nil
	}
	if !claim.IsCopy() {
		return claim
	}
	holder := m.holderOf(claim)
	pair, patience := m.copies.Of(holder.Secret()), uint32(patienceWithUnproven)
	if pair.Copy != claim.Secret() {
		m.removeClaim(claim)
		return nil
	}
	if pair.IsProven && pair.Copier != claim.client {
		patience = patienceWithProven
	}
	hadFailed := pair.HasFailed
	pair.HasFailed = true
	m.copies.Put(pair)
	if m.removeClaim(claim); pair.Ended < patience || !hadFailed {
		return nil
	}
	m.endCopyOf(holder) // Those that are set aside have been as silent.
	note := m.noteWithCopies(holder)
	note.Copies-- // Its successor outlasts two more failures, and so has twice its time.
	m.replaceNote(holder, note)
	// Each such round costs one try. The worker whose copies have failed is idle, and mostly pays it with the job's next run.
	if earlierRounds := pair.Ended - patience; note.Failures >= earlierRounds {
		m.handBackAhead(holder, note, 0)
		return nil
	}
	return holder
}

// noteWithCopies is for a holder that copies have stopped. They could otherwise stop every later holder as soon.
func (m *Machine) noteWithCopies(holder *Claim) wire.Note {
	note := holder.Note()
	note.Copies = m.copies.Of(holder.Secret()).Ended
	return note
}

// IsOvertaken reports whether a claim's run no longer descends from its job's save, since a copy has saved. That holds until the claim ends.
func (m *Machine) IsOvertaken(claim *Claim) bool {
	return claim.run.lease.SecondCopies && !claim.IsCopy() && m.copies.Of(claim.Secret()).IsOvertaken()
}

// endOvertaken ends such a claim at no cost. Its copy takes its place, or else the job goes to the front of its bag.
func (m *Machine) endOvertaken(holder *Claim) {
	pair := m.copies.Of(holder.Secret())
	pair.Ended = max(pair.Ended, pair.Replaced) + 1
	m.copies.Put(pair)
	m.overtaken.add(holder.Secret())
	m.handBackAhead(holder, m.noteWithCopies(holder), 0)
}

// giveWay ends a run that can no longer begin, since the state that its claim names has been replaced.
func (m *Machine) giveWay(c *command.GiveWay, _ *command.Decision) command.Outcome {
	if claim := m.ClaimIn(c.Space, c.Claim); claim != nil && m.IsOvertaken(claim) {
		m.handBackAhead(claim, claim.Note(), 0)
	}
	return command.ClaimLost()
}

// SaveOf returns the last save of a claim's job, or nil.
func (m *Machine) SaveOf(claim *Claim) *wire.Saved { return m.holderOf(claim).Saved() }

// madeLastSave reports whether the job's last save, and so its serial, is this claim's.
func (m *Machine) madeLastSave(claim *Claim) bool {
	if claim.IsCopy() {
		return m.holderOf(claim).HasSaved() && m.copies.Of(claim.Secret()).MadeLastSave(claim.Secret())
	}
	return claim.HasSaved() && !m.IsOvertaken(claim)
}

// shouldHandOn reports whether a claim that is about to save has a copy that was made to relieve it.
func (m *Machine) shouldHandOn(claim *Claim) bool {
	if claim.IsCopy() || !m.HasCopy(claim) {
		return false
	}
	pair := m.copies.Of(claim.Secret())
	return pair.Copy != 0 && !pair.Yields
}

// wouldStopARun reports whether a copy's save would overtake its holder, or end another copy.
func (m *Machine) wouldStopARun(second *Claim) bool {
	pair := m.copies.Of(second.Secret())
	return !pair.IsOvertaken() || len(pair.Copies()) > 1
}

// noteGap records how long a run has gone without a save.
func (m *Machine) noteGap(claim *Claim) {
	gap := m.describe(claim, m.ownTimeSince).Silence
	m.noteInRecords(claim.Bag(), func(r *straggler.Record) { r.Saved(gap) })
}

// beforeSave notes which of a job's claims is about to store a save in this note. That ends all other copies.
func (m *Machine) beforeSave(claim *Claim, note *wire.Note) {
	if !claim.run.lease.SecondCopies {
		return
	}
	if m.noteGap(claim); m.Version() >= wire.Version7 {
		m.endOtherCopies(claim)
	} else if !claim.IsCopy() {
		m.endCopyOf(claim)
	}
	before := m.copies.Of(claim.Secret())
	pair := before
	if len(pair.Earlier) > 0 { // This copy was set aside.
		pair.Copy, pair.Earlier, pair.Saver, pair.Yields, pair.IsProven = claim.Secret(), nil, 0, true, false
	}
	pair.HasFailed = false
	if pair.HasSaved = claim.IsCopy(); pair.IsOutOfTries && note.Preemptions > 0 && note.Saved.HasAdvanced { // The save takes those tries back.
		pair.IsOutOfTries, note.Error = false, ""
	}
	if pair.HasSaved != before.HasSaved || before.HasFailed || pair.IsOutOfTries != before.IsOutOfTries {
		m.copies.Put(pair)
	}
}

// winJob comes just before a claim's finish. It ends the job's other claims, and records the run's times for the search for stragglers.
func (m *Machine) winJob(claim *Claim) {
	if !claim.run.lease.SecondCopies {
		return
	}
	run := m.describe(claim, m.ownTimeSince)
	if m.IsOvertaken(claim) {
		m.saves.DropKept(claim.Bag().Space(), claim.Saved(), m.copies.Of(claim.Secret()).KeptBefore)
	}
	var losers []straggler.Job
	for _, loser := range m.otherClaims(claim) {
		losers = append(losers, m.describe(loser, m.ownTimeSince))
		m.outrun.add(loser.Secret())
	}
	if len(losers) > 0 {
		m.endOtherClaim(claim)
	}
	m.noteInRecords(claim.Bag(), func(r *straggler.Record) {
		r.Finish(&run)
		for i := range losers {
			r.Outrun(&losers[i], &run)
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
	job.HasLostWorker = pair.WasOvertaken
	job.HasRoom = m.Version() >= wire.Version7 && len(pair.Earlier) < straggler.MostSetAside
	for _, secret := range pair.Earlier {
		job.EarlierCopiers = append(job.EarlierCopiers, m.claims.get(secret).client)
	}
	if pair.Copy != 0 {
		second := m.claims.get(pair.Copy)
		job.Copy, job.Copier, job.Since = second.Secret(), second.client, second.Age(now)
		if job.Silence = m.describe(second, since).Silence; m.Version() >= wire.Version7 {
			job.Ended = pair.Replaced
		}
	}
	return job
}

// JobRecords returns those of the finished jobs that a pattern may match.
func (m *Machine) JobRecords(space uint64, pattern *tuple.Pattern) []*straggler.Record {
	return m.copies.Records(space, pattern)
}

// WasOutrun reports whether this replica remembers that a claim has ended because its job's other run finished.
func (m *Machine) WasOutrun(secret uint64) bool { return m.outrun.has(secret) }

// WasOvertaken is WasOutrun for a claim whose job's other run has saved first.
func (m *Machine) WasOvertaken(secret uint64) bool { return m.overtaken.has(secret) }
