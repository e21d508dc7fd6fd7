package command

import "github.com/shardline/shardline/internal/protocol/wire"

//msgp:tuple Settle Settlement Group Share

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
	// Parcels are the effects on this shard, and Letters those on others.
	Parcels []Parcel
	Letters []Letter
	// Shares say whose the effects are, in the order of the groups. A lone group needs none.
	Shares []Share
	// The next jobs match Pattern, and are claimed under Lease.
	Pattern []byte `msg:",zerocopy"`
	Lease   wire.Lease
	// WantStock asks for Answer.Stock.
	WantStock bool
	// WantNotice asks for a Dry notice if the answer must wait for other shards. See Answer.Noticed.
	WantNotice bool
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
}

// Share gives a group the next tuples and updates of one parcel.
type Share struct {
	Group uint32
	// Parcel is an index in the Settle's Parcels if Local is set, and in its Letters if not.
	Parcel          uint32
	Local           bool
	Tuples, Updates uint32
}

// SettleOne returns the Settle of a request that ends one claim.
func SettleOne(r Request, ending wire.Ending, claim uint64, reason string) *Settle {
	one := &struct {
		Settle
		requests [1]Settlement
		groups   [1]Group
		claims   [1]uint64
	}{requests: [1]Settlement{{Request: r, Groups: 1, Whole: true}}, groups: [1]Group{{ending, 1, reason}}, claims: [1]uint64{claim}}
	one.Requests, one.Groups, one.Claims = one.requests[:], one.groups[:], one.claims[:]
	return &one.Settle
}

// Space is that of all the requests.
func (c *Settle) Space() uint64 { return c.Requests[0].Space }

// HasEffects reports whether any group stores or updates a tuple.
func (c *Settle) HasEffects() bool { return len(c.Parcels)+len(c.Letters) > 0 }
