package machine

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/secondcopy"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// These rules hold before version 7, for old logs and beside nodes of release 0.6. Only the
// youngest claim on a job may save there, and the job is parked only when its last claim ends.

// weighCopyInVersion6 says whether a job may get a copy, and whether that replaces its holder.
func weighCopyInVersion6(c *command.ClaimCopy, holder *Claim, pair secondcopy.Pair) (isAllowed, ousts bool) {
	return !wire.TagsConflict(holder.run.lease.Tag, c.Lease.Tag) && !pair.IsOutOfTries, pair.HasSaved || c.Ousts && pair.Copy != 0
}

// isShadowed reports whether a claim has a copy that does not yield to it.
func (m *Machine) isShadowed(claim *Claim) bool {
	return m.shouldHandOn(claim) || m.IsOvertaken(claim)
}

// endBoth is for a copy that ends after it has saved. The job goes back with that state.
func (m *Machine) endBoth(second *Claim) {
	holder := m.holderOf(second)
	m.removeClaim(second)
	m.handBackAhead(holder, m.noteWithCopies(holder), 0)
}

// outlastsLastTry is endsOneOfTwo for a claim that would park its job.
func (m *Machine) outlastsLastTry(claim *Claim, note wire.Note) bool {
	second := m.copyOf(claim)
	if m.endsOneOfTwo(claim, note) && second != claim {
		pair := m.copies.Of(second.Secret())
		pair.IsOutOfTries = true
		m.copies.Put(pair)
	}
	return second != nil
}

// isOutOfTries reports whether an earlier holder has failed the last try of a claim's job. That may outlast an upgrade.
func (m *Machine) isOutOfTries(claim *Claim) bool {
	return claim.run.lease.SecondCopies && m.copies.Of(claim.Secret()).IsOutOfTries
}
