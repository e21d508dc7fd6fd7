package gateway

import (
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// rooms is all that the kernel asks of the features around it. Package gateway implements it.
type rooms interface {
	// operationFor returns a new operation for a request. isDirected says that its pattern has one shard. It runs off the loop.
	operationFor(r *wire.Request, isDirected bool, view *topology.View) operation
	// prepared returns a request that has passed the check, or another that must run first. It runs off the loop.
	prepared(*preparer, *Request) (*Request, error)
	// isAwaited reports whether takers or readers already wait for a pattern.
	isAwaited(queryKey) bool
	connected(*wire.Hello)
	closed(*Client)
	// hearSlotReport takes a ping that says how busy a worker's slots are.
	hearSlotReport(*Client, *wire.Request)
	claimReader
}

// claimReader makes the reads that come with claimed jobs.
type claimReader interface {
	// readFor returns the request that takes over the slot and makes the reads. It then sends the reply, which the caller
	// must fill in first. Passing the reply here would move all replies to the heap.
	readFor(claimed *Request) (next *Request, reply *wire.Reply)
}

// An operation implements the following interfaces only if they apply to it.

// setting is an operation that would undo later choices if it started after its client has given up.
// It is then cancelled in place of its start.
type setting interface{ isSetting() }

// offerer is an operation that makes offers, which its client accepts by repeating the request.
type offerer interface {
	// accepts takes in a repeat of the request, and reports whether that has accepted the offer.
	accepts(repeated *wire.Request) bool
}

// homeWrite is a take or an update that is sent to its pattern's one shard.
type homeWrite interface {
	// isClosable reports whether one Close on that shard decides it.
	isClosable() bool
	// recordsAtHome reports whether that shard will record its outcome.
	recordsAtHome() bool
}

// openRequest is an operation that any one of several shards can serve.
type openRequest interface{ isOpenRequest() }

// shipper is a take that may move its tuples to another space.
type shipper interface {
	// awaitArrivals is called in place of the reply "none" to such a move.
	awaitArrivals()
}

// claimEnder is an operation that ends claims.
type claimEnder interface {
	// appendEnding appends the secrets of those on one shard.
	appendEnding(secrets []uint64, shard uint32) []uint64
}
