package machine

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A move is a take whose tuples are stored again by the same entry: in another bag of this shard, or
// in the outbox if their new space places them elsewhere. So each tuple moves exactly once, and
// a move that has been cut short can simply be asked for again.

// move stores a haul where it is to go. Only tuples that stay in their space keep their notes.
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
	runs := m.place(to, from.Signature(), haul)
	for _, shard := range slices.Sorted(maps.Keys(runs)) {
		runs[shard].Schedule.Priority = priority
		outcome.Receipts = m.storeOrPost(to.Space, &command.Parcel{Shard: shard, Runs: []command.Run{*runs[shard]}}, outcome.Receipts)
	}
	return outcome
}

// place splits a haul, whose tuples have one signature, by their shards in another space.
func (m *Machine) place(to *command.Move, signature tuple.Signature, haul *command.Outcome) map[uint32]*command.Run {
	placement := to.Placement()
	fields := tuple.Fields(haul.Tuples, nil)
	if placement.KeyField(fields) == 0 {
		return map[uint32]*command.Run{m.destination(&placement, signature): {Count: uint32(haul.Count), Tuples: haul.Tuples}}
	}
	runs := map[uint32]*command.Run{}
	for rest := haul.Tuples; len(rest) > 0; {
		var next []byte
		next, rest = tuple.Cut(rest)
		fields = tuple.Fields(next, fields)
		shard := placement.Shard(fields, signature)
		if runs[shard] == nil {
			runs[shard] = new(command.Run)
		}
		run := runs[shard]
		run.Count, run.Tuples = run.Count+1, append(run.Tuples, next...)
	}
	return runs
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
