package moves

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A move is a take whose tuples are stored again by the same entry: in another bag of this shard, or
// in the outbox if their new space places them elsewhere. So each tuple moves exactly once, and
// a move that has been cut short can simply be asked for again.

// State is what a shard keeps about the moves from it and to it.
type State struct {
	wiring

	// announced are the shipments from this shard, and expected those to it. heard is the last Serial of those.
	announced []AnnouncedRecord
	expected  []Expected
	heard     uint64
	// batches counts, for each space, those that have got another priority.
	batches    map[uint64]uint64
	relocating relocating
}

// Move stores a haul where it is to go. Tuples that leave their space keep only their groups and their saves.
func (st *State) Move(from store.BagKey, to *command.Move, haul command.Outcome) command.Outcome {
	outcome, priority := command.Outcome{Status: command.Done, Count: haul.Count}, from.Priority()
	if to.Priority != nil {
		priority = *to.Priority
	}
	if to.Space == from.Space() {
		st.noteRelocated(from, priority, st.kernel.InsertHaul(from.At(priority), &haul))
		return outcome
	}
	st.tallies.TallyMove(from, haul.Count)
	runs := st.place(from, to, &haul)
	for _, shard := range slices.Sorted(maps.Keys(runs)) {
		for i := range runs[shard] {
			runs[shard][i].Schedule.Priority = priority
		}
		outcome.Receipts = st.kernel.StoreOrPost(to.Space, &command.Parcel{Shard: shard, Runs: runs[shard]}, outcome.Receipts)
	}
	return outcome
}

// place splits a bag's haul by the tuples' shards in another space, and then by their groups.
func (st *State) place(from store.BagKey, to *command.Move, haul *command.Outcome) map[uint32][]command.Run {
	placement, signature := to.Placement(), from.Signature()
	fields, notes := tuple.Fields(haul.Tuples, nil), base.KeptNotes(haul.Notes, true)
	if st.Version() < wire.Version5 {
		notes = nil
	}
	var shard uint32
	isKeyed := placement.KeyField(fields) != 0
	if !isKeyed {
		if shard = st.destination(&placement, signature); len(notes) == 0 {
			return map[uint32][]command.Run{shard: {{Count: uint32(haul.Count), Tuples: haul.Tuples}}}
		}
	}
	runs := map[uint32][]command.Run{}
	for index, rest := uint32(0), haul.Tuples; len(rest) > 0; index++ {
		var next command.Run
		if len(notes) > 0 && notes[0].Index == index {
			st.groups.NoteDeparture(from, &notes[0], -1) // The run takes the note along.
			if notes[0].Group != 0 {
				next = emptyRunOf(&notes[0], from.Space())
			}
			if saved := notes[0].Saved; saved != nil {
				next.Luggage = st.kernel.PackLuggage(from.Space(), saved)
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
func (st *State) destination(to *tuple.Placement, signature tuple.Signature) uint32 {
	if st.spans.IsOpen(to.Space, signature) {
		return st.ShardID
	}
	return to.Home(signature)
}

// MovedTo returns, for each shard, the last batch in its outbox that a move has sent to a space.
func (st *State) MovedTo(space uint64) (receipts []command.Receipt) {
	for _, shard := range st.outbox.Destinations() {
		messages := st.outbox.Queued(shard)
		delivered, _ := st.outbox.Positions(shard)
		for i := range slices.Backward(messages) {
			// The message of a finish has its jobs.
			posted := &messages[i]
			isBatch := !posted.Message.IsAnnouncement() || StageOf(&posted.Message) == command.Complete
			if posted.Message.Space == space && isBatch && len(posted.Jobs) == 0 && len(posted.Bags) == 0 {
				receipts = append(receipts, command.Receipt{Shard: shard, Position: delivered + uint64(i) + 1})
				break
			}
		}
	}
	return receipts
}

// DropSpace forgets a space.
func (st *State) DropSpace(space uint64) {
	st.expected = slices.DeleteFunc(st.expected, func(e Expected) bool { return e.Space == space })
	delete(st.batches, space)
}

// Save returns this package's share of the ledger record.
func (st *State) Save() ([]AnnouncedRecord, []ExpectedRecord, []base.SpaceCounter) {
	return slices.Clone(st.announced), st.expectedRecords(), st.moveCounters()
}

// Load restores what Save returned.
func (st *State) Load(announced []AnnouncedRecord, expected []ExpectedRecord, batches []base.SpaceCounter) {
	st.announced = announced
	for _, record := range expected {
		st.expect(record)
	}
	st.loadMoveCounters(batches)
}
