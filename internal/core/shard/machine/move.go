package machine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A move is a take whose tuples are stored again by the same entry: in another bag of this shard, or
// in the outbox if their new space places them elsewhere. So each tuple moves exactly once, and
// a move that has been cut short can simply be asked for again.

// move stores a haul where it is to go. Tuples that leave their space keep only their groups and their saves.
func (m *Machine) move(from store.BagKey, to *command.Move, haul *command.Outcome) command.Outcome {
	outcome, priority := command.Outcome{Status: command.Done, Count: haul.Count}, from.Priority()
	if to.Priority != nil {
		priority = *to.Priority
	}
	if to.Space == from.Space() {
		m.noteRelocated(from, priority, m.insertHaul(from.At(priority), haul))
		return outcome
	}
	m.tallyMove(from, haul.Count)
	runs := m.place(from, to, haul)
	for _, shard := range slices.Sorted(maps.Keys(runs)) {
		for i := range runs[shard] {
			runs[shard][i].Schedule.Priority = priority
		}
		outcome.Receipts = m.storeOrPost(to.Space, &command.Parcel{Shard: shard, Runs: runs[shard]}, outcome.Receipts)
	}
	return outcome
}

// place splits a bag's haul by the tuples' shards in another space, and then by their groups.
func (m *Machine) place(from store.BagKey, to *command.Move, haul *command.Outcome) map[uint32][]command.Run {
	placement, signature := to.Placement(), from.Signature()
	fields, notes := tuple.Fields(haul.Tuples, nil), keptNotes(haul.Notes, true)
	if m.Version() < wire.Version5 {
		notes = nil
	}
	var shard uint32
	isKeyed := placement.KeyField(fields) != 0
	if !isKeyed {
		if shard = m.destination(&placement, signature); len(notes) == 0 {
			return map[uint32][]command.Run{shard: {{Count: uint32(haul.Count), Tuples: haul.Tuples}}}
		}
	}
	runs := map[uint32][]command.Run{}
	for index, rest := uint32(0), haul.Tuples; len(rest) > 0; index++ {
		var next command.Run
		if len(notes) > 0 && notes[0].Index == index {
			m.departures.add(from, &notes[0], -1) // The run takes the note along.
			if notes[0].Group != 0 {
				next = emptyRunOf(&notes[0], from.Space())
			}
			if saved := notes[0].Saved; saved != nil {
				next.Luggage = m.saves.Pack(from.Space(), saved)
			}
			notes = notes[1:]
		}
		if next.Tuples, rest = tuple.Cut(rest); isKeyed {
			fields = tuple.Fields(next.Tuples, fields)
			shard = placement.Shard(fields, signature)
		}
		runs[shard] = appendTuple(runs[shard], next)
	}
	return runs
}

// emptyRunOf returns a run for the members that have this note in a space.
func emptyRunOf(note *wire.Note, space uint64) command.Run {
	return command.Run{
		Schedule:   wire.Schedule{Member: true, AllowParked: note.AllowParked},
		FanIn:      command.FanIn{ID: note.Group, Shard: note.GroupShard},
		GroupSpace: cmp.Or(note.GroupSpace, space),
	}
}

// appendTuple joins a run's one tuple to the last run, unless that is of another group, or either has a save.
func appendTuple(runs []command.Run, one command.Run) []command.Run {
	if n := len(runs) - 1; n >= 0 && runs[n].FanIn == one.FanIn && runs[n].Schedule == one.Schedule && runs[n].Luggage == nil && one.Luggage == nil {
		runs[n].Count, runs[n].Tuples = runs[n].Count+1, append(runs[n].Tuples, one.Tuples...)
		return runs
	}
	one.Count, one.Tuples = 1, slices.Clip(one.Tuples)
	return append(runs, one)
}

// destination is where a move stores tuples that have no key: on this shard if their bag has an open part here, and otherwise at its home.
func (m *Machine) destination(to *tuple.Placement, signature tuple.Signature) uint32 {
	if m.IsOpen(to.Space, signature) {
		return m.shard
	}
	return to.Home(signature)
}

// MovedTo returns, for each shard, the last batch in its outbox that a move has sent to a space.
func (m *Machine) MovedTo(space uint64) (receipts []command.Receipt) {
	for _, shard := range m.Destinations() {
		box := m.outboxes[shard]
		for i := range slices.Backward(box.messages) {
			// The message of a finish has its jobs.
			posted := &box.messages[i]
			isBatch := !posted.Message.IsAnnouncement() || stageOf(&posted.Message) == command.Complete
			if posted.Message.Space == space && isBatch && len(posted.Jobs) == 0 && len(posted.Bags) == 0 {
				receipts = append(receipts, command.Receipt{Shard: shard, Position: box.delivered + uint64(i) + 1})
				break
			}
		}
	}
	return receipts
}
