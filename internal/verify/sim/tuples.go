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
	"count", "scan", "wait", "requeue", "admin", "acknowledge", "settle", "top", "move", "held", "undo",
}

func describe(r *wire.Request) string {
	return fmt.Sprintf("%s %.12v%.12v space=%d slot=%d seq=%d name=%q max=%d claim=%v attempt=%v cancel=%v", opNames[r.Op],
		decodeAll(r.Pattern), decodeAll(r.Tuples), r.Space, r.Slot, r.Seq, r.Name, r.Max, r.Claim, r.Attempt, r.Cancel)
}

// scan returns every match in the run's space, page by page.
func (c *client) scan(t *world.Task, pattern ...any) [][]any {
	return c.scanArea(t, wire.Waiting, pattern...)
}

func (c *client) scanArea(t *world.Task, area wire.Area, pattern ...any) (tuples [][]any) {
	request := wire.Request{Op: wire.OpScan, Space: c.s.space, Area: area, Pattern: encode(pattern...), Max: 50, Split: true}
	for rest := [][]byte{nil}; len(rest) > 0; {
		request.Cursor = rest[0]
		reply := c.do(t, request)
		if reply.Code != "" {
			c.s.unexpected("a scan", reply)
		}
		tuples, rest = append(tuples, decodeAll(reply.Tuples)...), rest[1:]
		if len(reply.Cursor) > 0 {
			rest = slices.Concat([][]byte{reply.Cursor}, reply.Later, rest)
		}
	}
	return tuples
}

// newName returns a request ID that has not been used.
func (s *simulation) newName() string {
	s.counts["named requests"]++
	return fmt.Sprint("name-", s.counts["named requests"])
}
