// Package command is what a node asks of a shard's leader, and what the leader
// answers. The commands that change a shard are also its log entries, so their
// encoding is part of the stored format.
//
// Decoded messages point into the bytes that they came from.
package command

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Request Query
//msgp:ignore Command

// Command is one call to a leader, or one command of a log entry. It is a pointer to one of
// the types that kinds.go lists.
type Command interface {
	Kind() Kind
	msgp.Marshaler
	msgp.Unmarshaler
}

// Request identifies a client's request, so that it runs once.
type Request struct {
	Space uint64
	// Client, Slot and Seq are the request's library ID. Attempt counts the tries of an open take.
	Client  uint64
	Slot    uint32
	Attempt uint32
	Seq     uint64
	Stamp   uint64
	// Name is the ID that the user gave, if any, and Digest is that of the arguments.
	Name   string
	Digest uint64
}

func (r *Request) request() *Request { return r }

func (r *Request) space() uint64 { return r.Space }

// RequestOf returns the request that c embeds, or nil. A Settle has several.
func RequestOf(c Command) *Request {
	switch c := c.(type) {
	case *Out: // The commonest kinds are spared the search for a method.
		return &c.Request
	case *Take:
		return &c.Request
	case interface{ request() *Request }:
		return c.request()
	}
	return nil
}

// Query is a pattern in one area of one space.
type Query struct {
	Space   uint64
	Area    wire.Area
	Pattern []byte `msg:",zerocopy"`
}

func (q *Query) query() *Query { return q }

// QueryOf returns the query that c embeds, or nil.
func QueryOf(c Command) *Query {
	if c, ok := c.(interface{ query() *Query }); ok {
		return c.query()
	}
	return nil
}

// SpaceOf returns the space that a command without a Query is about, or 0.
func SpaceOf(c Command) uint64 {
	if c, ok := c.(interface{ space() uint64 }); ok {
		return c.space()
	}
	return 0
}

// IfNone is what a Take or Read does when there is no match.
type IfNone uint8

// The values of IfNone.
const (
	// Wait blocks.
	Wait IfNone = iota
	// Probe answers None, once no match is left even among the reserved tuples.
	Probe
	// Once answers Missed if no match is free.
	Once
)
