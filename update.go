package shardline

import (
	"context"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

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
// or the new one, and never none or both. It needs cluster version 2, and t must match p.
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
	defer e.release()
	request := wire.Request{Op: wire.OpUpdate, Updates: e.encodeUpdates([]Update{u})}
	if e.err != nil {
		return nil, false, e.err
	}
	if err := applyOptions(&request, opts); err != nil {
		return nil, false, err
	}
	reply, err := c.call(ctx, &request)
	if err != nil {
		return nil, false, err
	}
	t, err = decodeOne(reply.Tuples)
	return t, reply.Changed, err
}

func (e *encoder) encodeUpdates(updates []Update) []wire.Update {
	e.updates = e.updates[:0]
	for i := range updates {
		u := &updates[i]
		if e.err == nil && (u.field < 0 || u.field >= limits.Fields) {
			e.err = errcode.New(errcode.Invalid, "an update cannot apply to field %d", u.field)
		}
		encoded := wire.Update{Kind: u.kind, Field: uint32(u.field), Pattern: e.encode(u.pattern)}
		if u.kind == wire.Add {
			encoded.Operand = e.encode([]any{u.delta})
		} else {
			encoded.Operand = e.encode(u.operand)
		}
		if u.kind == wire.Swap {
			encoded.Expected = e.encode(u.expected)
		}
		if u.initial != nil {
			encoded.Initial = e.encode(u.initial)
		}
		e.updates = append(e.updates, encoded)
	}
	return e.updates
}
