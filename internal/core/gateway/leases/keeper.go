package gateway

import (
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// leaseKeeper keeps the claims of one gateway's clients alive. Its methods are called on the loop.
type leaseKeeper struct {
	env     env.Env
	links   *link.Links
	cluster viewer
	// holdings are by shard, and lastConnection is the latest ID that one of their holders got.
	holdings       []*holdings
	lastConnection uint64
	// listedClaims counts those that clients have brought, and that are yet to be reported.
	listedClaims int
}

type viewer interface{ View() *topology.View }

func newLeaseKeeper(e env.Env, links *link.Links, cluster viewer) *leaseKeeper {
	return &leaseKeeper{env: e, links: links, cluster: cluster}
}

// holderConn is what a keeper needs of a client's connection.
type holderConn interface {
	isOpen() bool
	state() command.ConnectionState
	// beingEnded returns the secrets of a shard's claims that the client's unanswered requests end.
	beingEnded(shard uint32) []uint64
	tellLost([]wire.ClaimID)
}

// holder is one connection, which may hold claims on any shard.
type holder struct {
	holderConn
	// id, number and hearsLosses are its Hello's Client, Number and Losses.
	id          uint64
	number      uint32
	hearsLosses bool
	// connection names it to shards, and is 0 until it holds a claim. holdings counts the shards on which it does.
	connection uint64
	holdings   int
}

func newHolder(conn holderConn, hello *wire.Hello) holder {
	return holder{holderConn: conn, id: hello.Client, number: hello.Number, hearsLosses: hello.Losses}
}

// holdsAny reports whether the connection has a claim that is not known to have ended.
func (c *holder) holdsAny() bool { return c.holdings > 0 }

// Connection is the ID by which shards know the holder, or 0 if it has held no claim.
func (c *holder) Connection() uint64 { return c.connection }

// unreported returns how many listed claims wait to be reported, and how many open connections wait for their turn at a shard.
func (g *leaseKeeper) unreported(shard uint32) (claims, connections int) {
	return g.listedClaims, len(g.holdingsOn(shard).open)
}
