package command

import (
	"math"

	"github.com/shardline/shardline/internal/protocol/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Decision Pick BagSpans SearchHint Span
//msgp:ignore Logged

// Logged is a command as a log entry holds it.
type Logged struct {
	Command Command
	Decision
}

// Decision is what a leader has chosen for a command. Replicas only obey it.
type Decision struct {
	Pick *Pick
	// DiskFull refuses the requests that would store something.
	DiskFull    bool
	SearchHints []SearchHint
	// Deferred is how many of a Settle's last requests stay undecided, because the Pick has no
	// job for them although one may be free. For an Update, a Try or a Resolve, see LimitGrowth.
	Deferred uint32
}

// LimitGrowth leaves clients' updates undecided if they would grow by more than so many bytes in all. It needs cluster version 5.
func (d *Decision) LimitGrowth(bytes int64) { d.Deferred = uint32(min(bytes+1, math.MaxUint32)) }

// GrowthLimit undoes LimitGrowth.
func (d *Decision) GrowthLimit() (bytes int64, isLimited bool) {
	return int64(d.Deferred) - 1, d.Deferred > 0
}

// MostGrowth is what an update counts for if it grows.
func MostGrowth(u *wire.Update) int64 { return int64(max(len(u.Operand), len(u.Initial))) }

func (d *Decision) isEmpty() bool {
	return d.Pick == nil && !d.DiskFull && len(d.SearchHints) == 0 && d.Deferred == 0
}

// Pick names the tuples that the leader found for a Take, Settle or Update. If all of them are gone
// when it is applied, the first match at or after From is taken instead.
type Pick struct {
	Signature []byte `msg:",zerocopy"`
	Spans     []Span
	From      uint64
	// Bytes is the size of the tuples.
	Bytes uint32
	// Secret is that of the first claim. The others count up from it. In a move, it is the number of the shipment, or 0 if it is none.
	Secret uint64
	// Priority is that of the tuples' bag.
	Priority uint8
	// More are a Take's tuples in further bags of that priority. Nothing is taken in their place.
	More []BagSpans
}

// BagSpans names tuples of one bag.
type BagSpans struct {
	Signature []byte `msg:",zerocopy"`
	Spans     []Span
}

// SearchHint is what the leader saw of the matches of an update in one bag: before
// number Next there is only First, or none if that is 0. Tuples never change, so this stays
// true, and only shortens the search.
type SearchHint struct {
	Space       uint64
	Pattern     []byte `msg:",zerocopy"`
	First, Next uint64
	// Priority is that of the bag that was searched.
	Priority uint8
}

// Span is the sequence numbers from First up to, and not including, End.
type Span struct{ First, End uint64 }
