package sim

import (
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// encode makes a tuple or pattern of values that are known to be valid.
func encode(values ...any) []byte {
	encoded, err := tuple.Append(nil, values...)
	if err != nil {
		panic(err)
	}
	return encoded
}

func decodeAll(batch []byte) (tuples [][]any) {
	for len(batch) > 0 {
		if wire.StartsWithSchedule(batch) {
			_, batch, _ = wire.CutSchedule(batch) // a bad one ends the batch
			continue
		}
		values, rest, err := tuple.Decode(batch)
		if err != nil {
			panic(err)
		}
		tuples, batch = append(tuples, values), rest
	}
	return tuples
}

var opNames = []string{
	wire.OpPing: "ping", "space", "out", "in", "inp", "rd", "rdp", "update", "claim", "finish", "release", "fail", "renew",
	"count", "scan", "wait", "requeue", "admin", "acknowledge", "settle", "top", "move", "held", "undo", "bag", "set bag",
	"begin put", "put piece", "seal put", "get piece", "values", "delete value", "watch", "announce", "link stage", "get state",
	"ask turn",
}

func describe(r *wire.Request) string {
	return fmt.Sprintf("%s %.12v%.12v space=%d slot=%d seq=%d name=%q max=%d claim=%v attempt=%v cancel=%v", opNames[r.Op],
		decodeAll(r.Pattern), decodeAll(r.Tuples), r.Space, r.Slot, r.Seq, r.Name, r.Max, r.Claim, r.Attempt, r.Cancel)
}

// scan returns every match in the run's space, page by page.
func (c *client) scan(t *world.Task, pattern ...any) [][]any {
	return c.scanArea(t, wire.Waiting, pattern...)
}

func (c *client) scanArea(t *world.Task, area wire.Area, pattern ...any) [][]any {
	tuples, last := c.scanPages(t, wire.Request{Op: wire.OpScan, Space: c.s.space, Area: area, Pattern: encode(pattern...), Max: 50, Split: true})
	if last.Code != "" {
		c.s.unexpected("a scan", last)
	}
	return tuples
}

// scanPages goes on to the scan's end or its first refusal, and also returns the last reply.
func (c *client) scanPages(t *world.Task, request wire.Request) (tuples [][]any, reply *wire.Reply) {
	for rest := [][]byte{nil}; len(rest) > 0; {
		request.Cursor, request.Columns = rest[0], !request.Columns
		if reply = c.do(t, request); reply.Code != "" {
			break
		}
		if request.Columns {
			reply.Tuples = tuple.Rows(reply.Tuples)
		}
		tuples, rest = append(tuples, decodeAll(reply.Tuples)...), rest[1:]
		if len(reply.Cursor) > 0 {
			rest = slices.Concat([][]byte{reply.Cursor}, reply.Later, rest)
		}
	}
	return tuples, reply
}

// newName returns a request ID that has not been used.
func (s *simulation) newName() string {
	s.counts["named requests"]++
	return fmt.Sprint("name-", s.counts["named requests"])
}
