package command

import (
	"cmp"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// These serve a client's `watch`, and need cluster version 4. See journal/watch.md.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Follow Followed Instant Position Seen

// Follow waits for matches that an encoded Position has not seen, and is answered with up to Max of them and about Bytes.
// After a while it may be answered with none, if the position has moved on. With a Max of 0, it asks at once for a first position.
type Follow struct {
	Query
	Position   []byte `msg:",zerocopy"`
	Max, Bytes uint32
}

// Followed comes with the answer to a Follow.
type Followed struct {
	At Instant
	// Position is past the answer's tuples, and Runs has their numbers. Both are encoded.
	Position []byte `msg:",zerocopy"`
	Runs     []byte `msg:",zerocopy"`
}

// Instant names a state of a shard, by its leader's term and the entries that this has applied.
type Instant struct{ Term, Entries uint64 }

// IsBefore reports whether i is an earlier state than another of the same shard.
func (i Instant) IsBefore(other Instant) bool {
	return cmp.Or(cmp.Compare(i.Term, other.Term), cmp.Compare(i.Entries, other.Entries)) < 0
}

// Position is what one reader has seen of one shard.
type Position struct {
	// Loss is the shard's last accepted loss, and Moves counts the changes of priority that the position has followed.
	Loss, Moves uint64
	// Bags are in order of their keys. Nothing that another bag has now has been seen.
	Bags []Seen
}

// Seen is some numbers of one bag. Key is its priority, and its signature unless the pattern has only one.
type Seen struct {
	Key   string
	Spans []Span
}

// Runs are the numbers of a page's tuples, in the page's order.
type Runs []Seen

// ErrWatchCursor refuses a cursor that no node has given out for the pattern.
var ErrWatchCursor = errcode.New(errcode.Invalid, "the cursor does not come from a watch of this pattern")

// ErrOtherHistory refuses a cursor whose numbers may stand for other tuples now.
var ErrOtherHistory = errcode.New(errcode.ScanLost,
	"the cursor is from another cluster, or from before this one was restored, recovered or moved to other folders; watch again without it")

//revive:disable:exported

func (*Follow) Kind() Kind { return KindFollow }
