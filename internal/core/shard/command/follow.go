package command

import "github.com/shardline/shardline/internal/protocol/errcode"

// These serve a client's `watch`, and need cluster version 4. See journal/requests/watch.md.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple BeginTenure Follow FollowNumbers Followed Instant Position Seen

// Follow waits for matches that an encoded Position has not seen, and is answered with up to Max of them and about Bytes.
// After a while it may be answered with none, if the position has moved on. It is Missed if At has another leader's tenure.
//
// With a Max of 0, it only asks for the present instant. That is refused unless At is zero or in the shard's past.
type Follow struct {
	Query
	At         Instant
	Position   []byte `msg:",zerocopy"`
	Max, Bytes uint32
}

// FollowNumbers is a Follow that takes both ints and floats in the wildcards that have a bit in Numbers. It needs cluster version 5.
type FollowNumbers struct {
	Follow
	Numbers uint64
}

// Followed comes with the answer to a Follow.
type Followed struct {
	At Instant
	// Position is past the answer's tuples, and Runs has their numbers. Both are encoded.
	Position []byte `msg:",zerocopy"`
	Runs     []byte `msg:",zerocopy"`
}

// BeginTenure has a random ID. A leader logs it before it serves a Follow, and every later leader of the shard logs one first of all.
type BeginTenure struct{ ID uint64 }

// Instant names a state of a shard, by the ID of the last BeginTenure and the entries since.
type Instant struct{ Tenure, Entries uint64 }

// Position is what one reader has seen of one shard.
type Position struct {
	// Moves counts the changes of priority that the position has followed.
	Moves uint64
	// Bags are in order of their keys. Nothing that another bag has now has been seen.
	Bags []Seen
}

// Seen is some numbers of one bag. Key is its priority, and its signature unless that is the pattern's own.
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
	"the cursor is from another cluster, or has seen writes that a restore or recovery has lost, or is too old; watch again without it")

//revive:disable:exported

func (*Follow) Kind() Kind        { return KindFollow }
func (*FollowNumbers) Kind() Kind { return KindFollowNumbers }
func (*BeginTenure) Kind() Kind   { return KindBeginTenure }
