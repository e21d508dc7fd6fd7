package shardline

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// Effects is what a finish writes. They are applied exactly once.
type Effects struct {
	Outs []Tuple
	// Batch holds more tuples to write, if it is not nil.
	Batch *Batch
	// Scheduled holds more tuples to write, each with its own priority and delay.
	Scheduled []Scheduled
	// Groups are written as by [Client.OutGroup].
	Groups []Group
	// Updates are a [Set] or have [Update.OrCreate], and cannot be a [Swap].
	Updates []Update
}

// Scheduled is a result with its own priority and delay.
type Scheduled struct {
	Tuple    Tuple
	Priority int
	Delay    time.Duration
}

// Update changes the oldest match of a pattern in one step. The pattern must name
// one shard: a value first, no [Any], and in a keyed space the key. An update cannot
// change a field's type or the fields that place the tuple. Fields count from 0.
type Update struct {
	kind                       wire.UpdateKind
	field                      int
	pattern                    Pattern
	delta                      any
	operand, expected, initial Tuple
}

// Add adds delta, an integer or a float, to a field of the same type.
func Add(p Pattern, field int, delta any) Update {
	return Update{kind: wire.Add, pattern: p, field: field, delta: delta}
}

// KeepMax replaces the match with t if t's field is higher.
func KeepMax(p Pattern, field int, t Tuple) Update {
	return Update{kind: wire.KeepMax, pattern: p, field: field, operand: t}
}

// KeepMin replaces the match with t if t's field is lower.
func KeepMin(p Pattern, field int, t Tuple) Update {
	return Update{kind: wire.KeepMin, pattern: p, field: field, operand: t}
}

// Swap replaces the match with next if it equals expected.
func Swap(p Pattern, expected, next Tuple) Update {
	return Update{kind: wire.Swap, pattern: p, expected: expected, operand: next}
}

// Set replaces the match with t, or stores t if there is none. Readers find the old tuple
// or the new one, and never none or both. The tuple must match p.
func Set(p Pattern, t Tuple) Update {
	return Update{kind: wire.Set, pattern: p, operand: t, initial: t}
}

// OrCreate returns an update that, when there is no match, starts from initial
// instead of waiting. The updates of a finish need it, except a [Set].
func (u Update) OrCreate(initial Tuple) Update {
	u.initial = initial
	return u
}

// Update applies u, waiting for a match unless u has [Update.OrCreate]. It returns
// the tuple as it now stands, and whether u changed it.
func (c *Client) Update(ctx context.Context, u Update, opts ...Option) (t Tuple, changed bool, err error) {
	e := newEncoder()
	defer e.Release()
	request := wire.Request{Op: wire.OpUpdate, Updates: e.encodeUpdates([]Update{u})}
	if e.err != nil {
		return nil, false, e.err
	}
	if err := applyOptions(&request, opts); err != nil {
		return nil, false, err
	}
	reply, err := c.space.Call(ctx, &request)
	if err != nil {
		return nil, false, err
	}
	t, err = decodeOne(reply.Tuples)
	return t, reply.Changed, err
}
