package machine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/saves"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// This file decides who may save, and what a save means for a job's tries. Package saves keeps the states.

// storeSaves runs the saves of the Settle's present request, and notes in its outcome what their runs must know.
func (m *Machine) storeSaves(s *settling, outcome *command.Outcome) {
	for ; s.save < len(s.Saves) && int(s.Saves[s.save].Request) <= len(s.runs); s.save++ {
		if save := &s.Saves[s.save]; int(save.Request) == len(s.runs) {
			if reason := m.storeSave(s.Space(), save, outcome); reason != 0 {
				outcome.Unsaved = append(outcome.Unsaved, command.Unsaved{Index: save.Index, Reason: reason})
			}
		}
	}
}

func (m *Machine) storeSave(space uint64, save *command.Save, outcome *command.Outcome) (refusal command.SaveRefusal) {
	claim := m.ClaimIn(space, save.Claim)
	if claim == nil {
		return command.SaveClaimLost
	}
	holder := m.holderOf(claim)
	if save.Refusal == command.SaveShadowed && m.Version() >= wire.Version7 && (!claim.IsCopy() || !m.wouldStopARun(claim)) {
		save = new(*save) // It is tentative, and stops no run.
		save.Refusal = 0
	}
	note := holder.Note()
	put, sealed := m.sealedPutsOf(save)
	isLow, isOvertaken := m.madeLastSave(claim) && save.Serial <= note.Saved.Serial, m.IsOvertaken(claim)
	switch {
	case m.Version() < wire.Version7 && isLow:
	case m.Version() < wire.Version7 && m.isShadowed(claim):
		refusal = command.SaveShadowed
	case isLow && save.Refusal != 0: // Its bytes may have been left out.
		refusal = save.Refusal
	case isLow && save.Serial == note.Saved.Serial && m.hasSameBytes(claim, save, put): // It is a repeat.
	case isLow:
		refusal, outcome.Serials = command.SaveHasLowSerial, append(outcome.Serials, note.Saved.Serial)
	case m.Version() >= wire.Version7 && (isOvertaken || m.HasCopy(claim)) && len(sealed) == 0 && m.hasSameBytes(claim, save, put):
		// Many programs save again what they have loaded, which must not stop the other run.
	case isOvertaken:
		m.noteGap(claim)
		m.endOvertaken(claim) // That dooms its put.
		return command.SaveOvertaken
	case note.Saved.RefusalOf(claim.Lease().Tag) != nil:
		refusal = command.SaveWrongTag
	case save.Refusal != 0:
		refusal = save.Refusal
	case save.Put != 0 && put == nil:
		refusal = command.SaveLacksValue
	case note.Saved != nil && int(note.Saved.Kept)+len(sealed) > limits.JobValues:
		refusal = command.SaveKeepsTooMany
	default:
		state := saves.State{Inline: save.State, Serial: save.Serial, RanMillis: save.RanMillis, Stamp: m.Stamp, Tag: claim.Lease().Tag}
		state.CountsRepeats = m.Version() >= wire.Version7
		if put != nil {
			state.Value = new(m.storeForSave(put))
		}
		for _, p := range sealed {
			state.Sealed = append(state.Sealed, m.storeForSave(p))
		}
		if m.shouldHandOn(claim) {
			outcome.HandOn = append(outcome.HandOn, save.Index)
		}
		next := withNewSave(&note)
		m.saves.Replace(space, note.Saved, next.Saved, &state)
		if m.beforeSave(claim, next); next.Saved.HasAdvanced {
			next.Failures -= next.Preemptions
			next.Losses, next.Interruptions, next.Preemptions = 0, 0, 0
		}
		m.keepNewNote(holder, next)
		return 0
	}
	if put != nil {
		m.deleteLive(put)
	}
	return refusal
}

// hasSameBytes reports whether a save has the state that its job has already, and its run could resume that.
func (m *Machine) hasSameBytes(claim *Claim, save *command.Save, put *putRecord) bool {
	switch saved := m.SaveOf(claim); {
	case saved == nil || save.Refusal != 0 || saved.RefusalOf(claim.Lease().Tag) != nil:
		return false
	case put != nil:
		return m.saves.Has(claim.Bag().Space(), saved, nil, &put.Value)
	case save.Put != 0: // An earlier copy of this save may have used the value up.
		return saved.IsPut() && saved.Home == m.shard && saved.Put == save.Put
	default:
		return m.saves.Has(claim.Bag().Space(), saved, save.State, nil)
	}
}

// sealedPutsOf returns the state that a save names, or nil, and its claim's other sealed values that are no states.
func (m *Machine) sealedPutsOf(save *command.Save) (state *putRecord, others []*putRecord) {
	for _, serial := range m.puts.ofClaims[save.Claim] {
		switch p := m.puts.all[serial]; {
		case !p.isSealed():
		case !command.IsStateSpace(p.Space):
			others = append(others, p)
		case serial == save.Put:
			state = p
		}
	}
	// A replica that has started again lists a claim's values in another order.
	slices.SortFunc(others, func(a, b *putRecord) int { return cmp.Compare(a.Value.Serial, b.Value.Serial) })
	return state, others
}

func (m *Machine) storeForSave(p *putRecord) command.OwnedValue {
	m.removePut(p)
	m.storeValue(p)
	return command.OwnedValue{Space: p.Space, Value: p.Value}
}

// replaceNote changes the note of a claim in force. The old one stays as it is, since a checkpoint may be reading it.
func (m *Machine) replaceNote(claim *Claim, note wire.Note) { m.keepNewNote(claim, &note) }

func (m *Machine) keepNewNote(claim *Claim, note *wire.Note) {
	m.claims.keepNote(claim, note)
	m.storeNewNote(claim)
}

// Saved is the job's last save, or nil.
func (c *Claim) Saved() *wire.Saved {
	if c.note == nil {
		return nil
	}
	return c.note.Saved
}

// RunTime is how far a claim's job has come: the run time that its save embodies, and the claim's time since.
func (c *Claim) RunTime(now uint64) uint64 {
	saved := c.Saved()
	if saved == nil {
		return c.Age(now)
	}
	const mostRanMillis = 1 << 40 // The run time is a client's word.
	return min(saved.RanMillis, mostRanMillis) + min(c.Age(now), now-min(now, saved.Stamp))
}

// WaitingRunTimes returns those of a bag's waiting jobs that have saves.
func (m *Machine) WaitingRunTimes(bag store.BagKey) command.Histogram { return m.saves.Waiting(bag) }

// HasSaved reports whether the job's last save was made under this claim.
func (c *Claim) HasSaved() bool { return c.Saved() != nil && c.Saved().Serial > 0 }

// hasAdvanced reports whether a save under this claim has changed the job's state. Many programs save again what they have loaded.
func (c *Claim) hasAdvanced() bool { return c.Saved() != nil && c.Saved().HasAdvanced }

// betweenClaims returns a note without what only holds for one claim: the serial of its last save, and whether it has advanced.
func betweenClaims(note wire.Note) wire.Note {
	if note.Saved != nil && note.Saved.Serial > 0 {
		note.Saved = new(*note.Saved)
		note.Saved.Serial, note.Saved.HasAdvanced = 0, false
	}
	return note
}

// hideSaves is for the notes of a take or a scan. Those may be many more than a claim's, and would not fit in an answer with their saves.
func hideSaves(notes []wire.Note) {
	for i := range notes {
		notes[i].Saved = nil
	}
}

// hideUnlessParked hides the save in a page's last note. Pages of parked jobs are short.
func hideUnlessParked(bag store.BagKey, page *command.Outcome) {
	if bag.Area() != wire.Parked {
		hideSaves(page.Notes[len(page.Notes)-1:])
	}
}

// failPreempted is fail for a run that was stopped from outside. The job's next save takes that failure back.
func (m *Machine) failPreempted(claim *Claim, reason string, delayMillis uint64) (parked bool) {
	if m.Version() >= wire.Version7 && (claim.IsCopy() || m.IsOvertaken(claim)) {
		m.handBackAhead(claim, claim.Note(), 0)
		return false
	}
	if m.Version() >= wire.Version6 {
		note := claim.Note()
		note.Preemptions++
		m.replaceNote(claim, note)
	}
	return m.fail(claim, reason, delayMillis)
}

// dropLuggage deletes the saves that travel with moved jobs, whose new space has been dropped.
func (m *Machine) dropLuggage(message *command.Message) {
	if message.IsPacked() {
		return
	}
	for _, run := range m.OpenMessage(message).Runs {
		if run.Luggage != nil {
			m.saves.Discard(run.Luggage)
		}
	}
}

// luggageBytes bounds the saves that one batch of a move takes to another space.
const luggageBytes = limits.BatchBytes

// boundLuggage shortens a batch that moves to another space, so that its jobs' saves take about luggageBytes at most.
// The move's next step takes the rest.
func (m *Machine) boundLuggage(c *command.Take, pick *command.Pick) {
	if !m.HasNotesIn(c.Space) {
		return
	}
	room := luggageBytes
	cut := func(signature []byte, spans []command.Span) []command.Span {
		bag := m.Bag(c.Space, c.Area.At(pick.Priority), signature)
		for i, span := range spans {
			var seen command.Outcome
			m.visitNotes(bag, span, &seen, func(note storedNote) {
				if room > 0 {
					room, span.End = room-saves.LuggageBytes(seen.Notes[len(seen.Notes)-1].Saved), note.Number+1
				}
			})
			if room <= 0 {
				return append(spans[:i:i], span)
			}
		}
		return spans
	}
	pick.Spans = cut(pick.Signature, pick.Spans)
	more := pick.More
	for pick.More = nil; room > 0 && len(more) > 0; more = more[1:] {
		pick.More = append(pick.More, command.BagSpans{Signature: more[0].Signature, Spans: cut(more[0].Signature, more[0].Spans)})
	}
}

// storeWithLuggage stores a job that has come from another space with its save.
func (m *Machine) storeWithLuggage(bag store.BagKey, run *command.Run) {
	var note wire.Note
	if run.FanIn.ID != 0 {
		note = m.Groups.AdmitMembers(bag, run)
	}
	note.Saved = m.saves.Unpack(bag.Space(), run.Luggage)
	m.putNote(bag, m.insert(bag, 1, run.Tuples), note)
}

// endSaves deletes the saves of the jobs that the present command has ended.
func (m *Machine) endSaves(finished []*Claim) {
	for _, claim := range finished {
		if saved := claim.Saved(); saved != nil {
			m.saves.Finished(claim.Bag().Space(), saved)
		}
	}
	m.saves.EndCommand(m.Dropped)
}

func (m *Machine) dispose(message *command.Message) {
	values, err := message.Disposal()
	base.MustDecode(err)
	valuesOfSaves{m}.DeleteValues(values)
}

// valuesOfSaves is the machine as a saves.Shard.
type valuesOfSaves struct{ *Machine }

func (m valuesOfSaves) NewSerial() uint64 {
	m.nextSerial()
	return m.puts.lastSerial
}

func (m valuesOfSaves) CountBytes(space uint64, change int64) {
	if change != 0 {
		m.setValueBytes(space, m.ValueBytes(space)+uint64(change))
	}
}

// valuesPerDisposal keeps a message quick to apply.
const valuesPerDisposal = 256

func (m valuesOfSaves) DeleteValues(values []command.OwnedValue) {
	if len(values) == 0 {
		return
	}
	// Many values go through the outbox even if they are this shard's own, so that each entry deletes only some.
	elsewhere, areMany := map[uint32]command.Disposal{}, len(values) > valuesPerDisposal && m.Version() >= wire.Version7
	for _, v := range values {
		if home := v.Value.Shard; home != m.shard || areMany {
			elsewhere[home] = append(elsewhere[home], v)
		} else if p := m.liveValue(v.Space, v.Value.Serial); p != nil && m.isSameValue(&p.Value, &v.Value) {
			m.deleteLive(p)
		}
	}
	for _, home := range slices.Sorted(maps.Keys(elsewhere)) {
		for some := range slices.Chunk(elsewhere[home], valuesPerDisposal) {
			m.Outboxes.PostUnawaited(base.Posted{Message: some.Message(home)})
		}
	}
}
