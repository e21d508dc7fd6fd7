package command

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// These commands need cluster version 4, and Booking and FindTake need 5. See package leader/quota.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple CountOn Measure Size Booking Booked Rebooking Rebooked Total FindTake

// CountOn counts about so many more Bytes of the tuples that a space had before cluster version 4.
type CountOn struct {
	Space uint64
	Bytes uint32
}

// Measure is answered with the shard's Sizes, or with Missed until its leader enforces the quotas of that version of the Catalog.
// If it names one, a leader from release 0.6 on first books what it holds.
type Measure struct{ Catalog uint64 }

// Booking takes the place of Book, and is logged if it changes anything. Its Sizes have every space that the shard knows
// to have a quota, even an empty one. The answer's Body is a Booked. If a later Booking has come, the answer is Missed,
// and its Count is that one's Term.
type Booking struct {
	Shard uint32
	// Term is that of the shard's leader, and Serial counts its bookings.
	Term, Serial uint64
	Sizes        Sizes
}

// IsBefore reports whether another of the same shard replaces c.
func (c *Booking) IsBefore(other *Booking) bool {
	return c.Term < other.Term || c.Term == other.Term && c.Serial < other.Serial
}

// ChangesSince returns what the log needs of c after an earlier booking of the same spaces, or else c itself. Such
// changes need version 7. Their Sizes begin with the zero Size, and then have only those that differ.
func (c *Booking) ChangesSince(earlier *Booking) *Booking {
	if !slices.EqualFunc(c.Sizes, earlier.Sizes, func(a, b Size) bool { return a.Space == b.Space }) {
		return c
	}
	changes := &Booking{Shard: c.Shard, Term: c.Term, Serial: c.Serial, Sizes: Sizes{{}}}
	for i, size := range c.Sizes {
		if size != earlier.Sizes[i] {
			changes.Sizes = append(changes.Sizes, size)
		}
	}
	return changes
}

// Changes returns the sizes of a booking that has only those that differ.
func (c *Booking) Changes() (changes Sizes, hasOnlyChanges bool) {
	if len(c.Sizes) == 0 || c.Sizes[0] != (Size{}) {
		return nil, false
	}
	return c.Sizes[1:], true
}

// Find returns the place of a size among a Booking's, which are in the order of their spaces.
func (s Sizes) Find(space uint64) (at int, found bool) {
	inOrder := func(space uint64) uint64 { return space<<2 | space>>63 | space>>62&1<<1 } // NotesOn comes before UnderWayTo.
	return slices.BinarySearchFunc(s, inOrder(space), func(size Size, wanted uint64) int { return cmp.Compare(inOrder(size.Space), wanted) })
}

// With changes a Booking's sizes in place. A change adds or replaces a size, or takes it away if it IsPartial.
func (s Sizes) With(changes Sizes) Sizes {
	for _, size := range changes {
		switch at, found := s.Find(size.Space); {
		case found && size.IsPartial:
			s = slices.Delete(s, at, at+1)
		case found:
			s[at] = size
		case !size.IsPartial:
			s = slices.Insert(s, at, size)
		}
	}
	return s
}

// Rebooking changes the last booking, whose answer had Ledger as its Token and Version as its Count. Its Sizes
// are for With, and may leave out the spaces that are as they were. The answer's Body is a Rebooked. If the answer is None,
// a Booking must follow. It needs cluster version 7.
type Rebooking struct {
	Shard           uint32
	Term, Serial    uint64
	Sizes           Sizes
	Ledger, Version uint64
}

// Rebooked answers a Rebooking.
type Rebooked struct {
	// Spaces are those that it has listed, and those whose totals have changed. Each has three Totals, as in a Booking.
	Spaces []uint64
	Booked Booked
	// AgeMillis is that of all the totals that are left out.
	AgeMillis int64
}

// Booked answers a Booking.
type Booked struct {
	// Totals are in the order of its Sizes.
	Totals []Total
	// Silent are the shards that have not been heard lately.
	Silent []uint32
	// IsEarly says that some of those may only have had no time to book with a new leader.
	IsEarly bool
}

// Total is what the other shards have booked for one space.
type Total struct {
	Bytes, Ahead int64
	// IsPartial says that some shard has never booked for the space.
	IsPartial bool
	// Silent is the part of Bytes whose shards have not been heard lately. The rest was confirmed within AgeMillis.
	Silent, AgeMillis int64
}

// FindTake is answered with Done if the shard keeps a named take's tuples, and they have this SumOfRows. Otherwise it gets None.
type FindTake struct {
	Space uint64
	Name  string
	Sum   uint64
}

// AnyCopy is the Digest with which an Acknowledge finds a named claim or update, whose arguments it does not have.
const AnyCopy uint64 = 1<<64 - 1

// SumOfRows is a hash of a mixed batch's tuples. That of several batches is the sum of theirs.
func SumOfRows(batch []byte) (sum uint64) {
	for rest := tuple.Rows(batch); len(rest) > 0; {
		var row []byte
		row, rest = tuple.Cut(rest)
		sum += xxhash.Sum64(row)
	}
	return sum
}

// NotesOn is the Space of the second Size that a Booking has for each space. Its Bytes are what named takes keep. Its
// Ahead is the part of the first Size that has gone to other shards, which may have booked it too.
func NotesOn(space uint64) uint64 { return space | 1<<63 }

// UnderWayTo is the Space of the third Size. Its Bytes are the part of the first whose tuples are not known to be stored yet.
func UnderWayTo(space uint64) uint64 { return space | 1<<62 }

// OwnSpace is the space that one of a Booking's three sizes is for.
func (s Size) OwnSpace() uint64 { return s.Space &^ NotesOn(UnderWayTo(0)) }

// Sizes are of different spaces. As an answer, they are its Body.
type Sizes []Size

// Size is that of a space's tuples. IsPartial says that some may be left out.
type Size struct {
	Space     uint64
	Bytes     int64
	IsPartial bool
	// Ahead is the part of a booking that no write has asked for yet.
	// It is negative in the answer to a Measure if the shard has booked too little.
	Ahead int64
}

//revive:disable:exported

func (*CountOn) Kind() Kind   { return KindCountOn }
func (*Measure) Kind() Kind   { return KindMeasure }
func (*Booking) Kind() Kind   { return KindBooking }
func (*Rebooking) Kind() Kind { return KindRebooking }
func (*FindTake) Kind() Kind  { return KindFindTake }
