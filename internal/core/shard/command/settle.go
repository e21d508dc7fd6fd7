package command

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/protocol/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Settle Settlement Group
//msgp:ignore Share settleMemory

// Settle ends claims, stores the effects of those that finish, and claims the next jobs. It
// holds one request with any groups, or several requests that are each Whole. A Packer builds it.
//
// Each request has its own record, so a retry may come in another Settle. Each has its own
// outcome too: see Answer.OutcomeOf. The answer comes once all the accepted effects are stored.
type Settle struct {
	// Requests are in one space. Groups and Claims are theirs, in order.
	Requests []Settlement
	Groups   []Group
	Claims   []uint64
	// Local are the effects on this shard, and Messages those on others. For an exception, see Message.Beside.
	Local, Messages []Message
	// Shares are encoded, since they are read only when a group is refused. See EachShare.
	Shares []byte `msg:",zerocopy"`
	// The next jobs match Pattern, and are claimed under Lease.
	Pattern []byte `msg:",zerocopy"`
	Lease   wire.Lease
	// WantStock asks for Answer.Stock.
	WantStock bool
	// WantNotice asks for a Dry notice as soon as the next claims count as made. See Answer.Noticed.
	WantNotice bool
	// Saves are in the order of their requests. Each is stored before its request's groups end.
	Saves Saves `msg:"-"`
}

// Settlement is one request of a Settle.
type Settlement struct {
	Request
	// Groups is how many of the Settle's groups are this request's.
	Groups uint32
	// Max is how many jobs the request claims at most.
	Max uint32
	// Whole marks a request of one group, which is refused with that group and then claims
	// nothing. Its outcome has Changed if a failure parked the job.
	Whole bool
}

// Group is claims that end together, or are refused together.
type Group struct {
	Ending wire.Ending
	// Claims is how many of the Settle's claims are this group's.
	Claims uint32
	// Error is why the jobs failed.
	Error string
	// DelayMillis is how long jobs that go back to their bag are delayed first.
	DelayMillis uint64
}

// Share gives a group the next tuples and updates of one parcel.
type Share struct {
	Group uint32
	// Parcel is an index in the Settle's Local if Local is set, and in its Messages if not.
	Parcel          uint32
	Local           bool
	Tuples, Updates uint32
}

// append encodes a share as four varints.
func (s Share) append(dst []byte) []byte {
	place := s.Parcel << 1
	if s.Local {
		place |= 1
	}
	for _, n := range [...]uint32{s.Group, place, s.Tuples, s.Updates} {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}

// EachShare yields whose the effects are, in the order of the groups. A lone group has them all, and no share.
func (c *Settle) EachShare(yield func(Share) bool) {
	for rest := c.Shares; len(rest) > 0; {
		var numbers [4]uint32
		for i := range numbers {
			n, size := binary.Uvarint(rest)
			numbers[i], rest = uint32(n), rest[size:]
		}
		if !yield(Share{numbers[0], numbers[1] >> 1, numbers[1]&1 != 0, numbers[2], numbers[3]}) {
			return
		}
	}
}

// settleMemory lets the Settle of one finish make do with one allocation.
type settleMemory struct {
	settle          Settle
	requests        [1]Settlement
	groups          [1]Group
	claims          [1]uint64
	local, messages [1]Message
}

func newSettle() *Settle {
	m := new(settleMemory)
	m.settle = Settle{Requests: m.requests[:0], Groups: m.groups[:0], Claims: m.claims[:0], Local: m.local[:0], Messages: m.messages[:0]}
	return &m.settle
}

// SettleOne returns the Settle of a request that ends one claim.
func SettleOne(r Request, ending wire.Ending, claim uint64, reason string) *Settle {
	c := newSettle()
	c.Requests = append(c.Requests, Settlement{Request: r, Groups: 1, Whole: true})
	c.Groups, c.Claims = append(c.Groups, Group{Ending: ending, Claims: 1, Error: reason}), append(c.Claims, claim)
	return c
}

// Space is that of all the requests.
func (c *Settle) Space() uint64 { return c.Requests[0].Space }

// HasEffects reports whether any group stores or updates a tuple.
func (c *Settle) HasEffects() bool { return len(c.Local)+len(c.Messages) > 0 }

func (c *Settle) space() uint64 { return c.Space() }

//revive:disable:exported

func (*Settle) Kind() Kind { return KindSettle }
