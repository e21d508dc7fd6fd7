package command

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:replace Status with:uint8
//msgp:tuple Reserve Queue Hurry Decline Advance Home FindNotes

// Reserve waits for a free match and answers with its reservation's token. It sends Dry when
// it starts to wait.
type Reserve struct{ Query }

// Queue is a Reserve that stands for one taker of a directed pattern, and ends when that taker does.
// Once it has waited, no other take gets the match that it is offered.
type Queue struct{ Query }

// Hurry says that a taker which does not wait stands behind its node's Reserve of this pattern. The next free match is then that one's.
type Hurry struct{ Query }

// Decline gives up a reservation.
type Decline struct{ Token uint64 }

// Advance is the compare-and-set on a named open take's home shard. If the attempt in force
// is the request's, the next one goes to Shard, or with Ending set, there is no next one.
// From version 3, an Ending of Cancelled or Refused ends only the copies with this library ID.
type Advance struct {
	Request
	Shard  uint32
	Ending Status
}

// LeavesNameOpen reports whether c ends its request's copies, and not the name.
func (c *Advance) LeavesNameOpen() bool { return c.Ending == Cancelled || c.Ending == Refused }

// Home reads a named open take's record on its home shard.
type Home struct{ Request }

// FindNotes is Done if any stored job of the space has a note, as each member of a group has. Otherwise it gets None.
// It needs cluster version 5.
type FindNotes struct{ Space uint64 }

func (c *FindNotes) space() uint64 { return c.Space }

//revive:disable:exported

func (*Reserve) Kind() Kind   { return KindReserve }
func (*Queue) Kind() Kind     { return KindQueue }
func (*Hurry) Kind() Kind     { return KindHurry }
func (*Decline) Kind() Kind   { return KindDecline }
func (*Advance) Kind() Kind   { return KindAdvance }
func (*Home) Kind() Kind      { return KindHome }
func (*FindNotes) Kind() Kind { return KindFindNotes }
