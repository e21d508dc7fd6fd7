package kernel

import (
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Rooms is all that the kernel asks of the features around it. Package gateway implements it.
type Rooms interface {
	// OperationFor returns a new operation for a request. isDirected says that its pattern has one shard. It runs off the loop.
	OperationFor(r *wire.Request, isDirected bool, view *topology.View) Operation
	// Prepared returns a request that has passed the check, or another that must run first. It runs off the loop.
	Prepared(*Preparer, *Request) (*Request, error)
	// IsAwaited reports whether takers or readers already wait for a pattern.
	IsAwaited(QueryKey) bool
	Connected(*wire.Hello)
	Closed(*Client)
	// HearSlotReport takes a ping that says how busy a worker's slots are, and calls answer once with the reply's body.
	HearSlotReport(c *Client, r *wire.Request, answer func(body []byte))
	// FinishedUnbilled is told of each finish by a client that is not billed.
	FinishedUnbilled(c *Client, space uint64)
	ClaimReader
}

// ClaimReader makes the reads that come with claimed jobs.
type ClaimReader interface {
	// ReadFor returns the request that takes over the slot and makes the reads. It then sends the reply, which the caller
	// must fill in first. Passing the reply here would move all replies to the heap.
	ReadFor(claimed *Request) (next *Request, reply *wire.Reply)
}

// An operation implements the following interfaces only if they apply to it.

// Setting is an operation that would undo later choices if it started after its client has given up.
// It is then cancelled in place of its start.
type Setting interface{ IsSetting() }

// Offerer is an operation that makes offers, which its client accepts by repeating the request.
type Offerer interface {
	// Accepts takes in a repeat of the request, and reports whether that has accepted the offer.
	Accepts(repeated *wire.Request) bool
}

// HomeWrite is a take or an update that is sent to its pattern's one shard.
type HomeWrite interface {
	// IsClosable reports whether one Close on that shard decides it.
	IsClosable() bool
	// RecordsAtHome reports whether that shard will record its outcome.
	RecordsAtHome() bool
}

// OpenRequest is an operation that any one of several shards can serve.
type OpenRequest interface{ IsOpenRequest() }

// Shipper is a take that may move its tuples to another space.
type Shipper interface {
	// AwaitArrivals is called in place of the reply "none" to such a move.
	AwaitArrivals()
}

// ClaimEnder is an operation that ends claims.
type ClaimEnder interface {
	// AppendEnding appends the secrets of those on one shard.
	AppendEnding(secrets []uint64, shard uint32) []uint64
}
