package machine

import "github.com/shardline/shardline/internal/protocol/wire"

// A run whose tag conflicts with that of its job's save may neither read nor replace the save. Its first failure parks the job
// with that save, and the requeue says what becomes of it. A worker loop fails such a job without running it.

// parkForTag parks the job of such a run, at no cost of a try. For any other run it does nothing.
func (m *Machine) parkForTag(claim *Claim) (isConflict, parked bool) {
	note := claim.Note()
	refusal := note.Saved.RefusalOf(claim.Lease().Tag)
	if refusal == nil {
		return false, false
	}
	note.Error, note.Saved = refusal.Message, note.Saved.WithConsent(wire.ConsentAsked)
	return true, m.park(claim, note)
}

// giveConsent lets a run with any tag resume those of the requeued jobs that were parked for a conflict of tags.
func giveConsent(notes []wire.Note) {
	for i, note := range notes {
		if note.Saved != nil && note.Saved.Consent == wire.ConsentAsked {
			notes[i].Saved = note.Saved.WithConsent(wire.ConsentGiven)
		}
	}
}
