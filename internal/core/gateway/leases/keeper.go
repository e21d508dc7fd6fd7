// Package leases keeps claims alive while their workers are connected, and tells workers of the claims that they have lost.
package leases

import (
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Keeper keeps the claims of one gateway's clients alive. Its methods are called on the loop.
type Keeper struct {
	env     env.Env
	links   *link.Links
	cluster viewer
	// holdings are by shard, and lastConnection is the latest ID that one of their holders got.
	holdings       []*Holdings
	lastConnection uint64
	// listedClaims counts those that clients have brought, and that are yet to be reported.
	listedClaims int
}

type viewer interface{ View() *topology.View }

// New returns a keeper that holds no claim.
func New(e env.Env, links *link.Links, cluster viewer) *Keeper {
	return &Keeper{env: e, links: links, cluster: cluster}
}

// Conn is what a keeper needs of a client's connection.
type Conn interface {
	IsOpen() bool
	State() command.ConnectionState
	// BeingEnded returns the secrets of a shard's claims that the client's unanswered requests end.
	BeingEnded(shard uint32) []uint64
	TellLost([]wire.ClaimID)
}

// Holder is one connection, which may hold claims on any shard.
type Holder struct {
	Conn
	// id, number and hearsLosses are its Hello's Client, Number and Losses.
	id          uint64
	number      uint32
	hearsLosses bool
	// connection names it to shards, and is 0 until it holds a claim. holdings counts the shards on which it does.
	connection uint64
	holdings   int
}

// NewHolder returns the holder for a new connection.
func NewHolder(conn Conn, hello *wire.Hello) Holder {
	return Holder{Conn: conn, id: hello.Client, number: hello.Number, hearsLosses: hello.Losses}
}

// HoldsAny reports whether the connection has a claim that is not known to have ended.
func (c *Holder) HoldsAny() bool { return c.holdings > 0 }

// Connection is the ID by which shards know the holder, or 0 if it has held no claim.
func (c *Holder) Connection() uint64 { return c.connection }

// Unreported returns how many listed claims wait to be reported, and how many open connections wait for their turn at a shard.
func (g *Keeper) Unreported(shard uint32) (claims, connections int) {
	return g.listedClaims, len(g.On(shard).open)
}
