package machine

import "github.com/shardline/shardline/internal/protocol/wire"

// A run whose tag conflicts with that of its job's save may neither read nor replace the save. Its first failure parks the job
// with that save, and the requeue says what becomes of it. A worker loop fails such a job without running it.

// parkForTag is failTry for such a run, and costs no try.
func (m *Machine) parkForTag(claim *Claim) (isConflict, parked bool) {
	note := claim.Note()
	refusal := note.Saved.RefusalOf(claim.Lease().Tag)
	if refusal == nil {
		return false, false
	}
	note.Error, note.Saved = refusal.Message, note.Saved.WithConsent(wire.ConsentAsked)
	return true, m.park(claim, note)
}

// giveConsent follows the requeue of these jobs.
func giveConsent(notes []wire.Note) {
	for i, note := range notes {
		if note.Saved != nil && note.Saved.Consent == wire.ConsentAsked {
			notes[i].Saved = note.Saved.WithConsent(wire.ConsentGiven)
		}
	}
}
