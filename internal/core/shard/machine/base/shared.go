package base

import (
	"cmp"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// NumberedMessage is a message with its position in its outbox.
type NumberedMessage struct {
	Posted
	Position uint64
}

// RecordOverhead is about the size of a stored record without its tuples.
const RecordOverhead = 64

// Weight is about the size of the message's stored record.
func (p *Posted) Weight() int { return RecordOverhead + len(p.Message.Parcel) + len(p.Jobs) }

// KeptNotes returns what a requeue or a move to another space leaves of notes: the jobs' groups, and perhaps their saves.
func KeptNotes(notes []wire.Note, keepsSaves bool) (kept []wire.Note) {
	for _, note := range notes {
		fresh := note.Membership()
		if keepsSaves {
			fresh.Saved = note.Saved
		}
		if fresh.Group != 0 || fresh.Saved != nil {
			kept = append(kept, fresh)
		}
	}
	return kept
}

// ColdMark, a MessagePack true, comes before the stamp of an entry that may need the disk.
// It changes no outcome, and spares replicas looking through the other entries.
const ColdMark = 0xc3

// SplitEntry returns a log entry's stamp and its encoded commands.
func SplitEntry(entry []byte) (stamp uint64, commands []byte) {
	if entry[0] == ColdMark {
		entry = entry[1:]
	}
	stamp, commands, err := msgp.ReadUint64Bytes(entry)
	MustDecode(err)
	return stamp, commands
}

// DiskFull is the outcome of a write that this shard has no room for.
func (st *Common) DiskFull() command.Outcome { return command.DiskFullOn(st.ShardID) }

// Subtract lowers a count, and forgets it at zero.
func Subtract[K comparable](counts map[K]uint64, key K, amount uint64) {
	counts[key] -= amount
	if counts[key] == 0 {
		delete(counts, key)
	}
}

// Mismatch is the outcome of a request whose ID has been used for another.
func Mismatch() command.Outcome {
	return command.Refuse(errcode.New(errcode.IDMismatch, "this request ID was already used with other arguments"))
}

// HasJob reports whether a match may be among the jobs whose effects the message holds.
func (p *Posted) HasJob(pattern *tuple.Pattern) bool {
	for rest := p.Jobs; len(rest) > 0; _, rest = tuple.Cut(rest) {
		if pattern.Matches(rest) {
			return true
		}
	}
	return slices.ContainsFunc(p.Bags, func(bag string) bool { return pattern.Admits(store.BagKey(bag).Signature()) })
}

// FindPart returns a shard's place in a span, or the one where it belongs.
func FindPart(span *command.WideBag, shard uint32) (index int, found bool) {
	return slices.BinarySearchFunc(span.Parts, shard, func(part command.Listed, shard uint32) int { return cmp.Compare(part.Shard, shard) })
}
