package httpapi

import (
	"context"
	"maps"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func readTemplates(m *members, r *wire.Request) {
	m.each("reads", func(item []byte) error {
		if len(r.Reads) == limits.Reads {
			return errcode.New(errcode.TooLarge, "a claim may have %d reads", limits.Reads)
		}
		template, err := notation.ParseTemplate(item, true)
		if err == nil {
			r.Reads = append(r.Reads, template.Encode())
		}
		return err
	})
}

// readsAtOnce is how many of the reads that a gateway has left over are made at a time.
const readsAtOnce = 16

// completeReads makes the reads that the gateway left over, and renews the claims meanwhile. It leaves
// a value of its own in reply.Reads for each read. One stays "not read" if ctx ends first, or the
// reply would outgrow the largest body.
func (x *exchange) completeReads(ctx context.Context, request *wire.Request, reply *wire.Reply) {
	values, unread := splitReads(request, reply)
	if len(unread) > 0 {
		stop := x.session.KeepRenewing(x.r.Context(), request.Space, request.Lease, reply.Claims)
		x.makeReads(ctx, request.Space, unread, values)
		stop()
	}
	reply.Reads = nil
	for _, value := range values {
		if value == nil || len(reply.Reads)+len(value) > limits.HTTPBodyBytes {
			value = wire.AppendNotRead(nil)
		}
		reply.Reads = append(reply.Reads, value...)
	}
}

// splitReads returns a reply's reads, with nil for those that were not made. unread has their indexes, by pattern.
func splitReads(request *wire.Request, reply *wire.Reply) (values [][]byte, unread map[string][]int) {
	unread = map[string][]int{}
	patternBytes, rest := 0, reply.Reads
	for jobs := reply.Tuples; len(jobs) > 0; _, jobs = tuple.Cut(jobs) {
		for _, template := range request.Reads {
			var value []byte
			if len(rest) > 0 {
				value, rest = cutValue(rest)
			}
			if earlier, _, err := msgp.ReadUintBytes(value); err == nil {
				value = values[earlier]
			}
			if msgp.NextType(value) == msgp.BoolType {
				value = nil
			}
			if value == nil && patternBytes < limits.HTTPBodyBytes {
				pattern := string(wire.FillTemplate(nil, template, jobs))
				unread[pattern], patternBytes = append(unread[pattern], len(values)), patternBytes+len(pattern)
			}
			values = append(values, value)
		}
	}
	return values, unread
}

func cutValue(reads []byte) (value, rest []byte) {
	rest, _ = msgp.Skip(reads) // this node's gateway wrote them
	return reads[:len(reads)-len(rest)], rest
}

func (x *exchange) makeReads(ctx context.Context, space uint64, unread map[string][]int, values [][]byte) {
	size := 0
	for patterns := range slices.Chunk(slices.Sorted(maps.Keys(unread)), readsAtOnce) {
		var started []session.Awaited
		for _, pattern := range patterns {
			started = append(started, x.session.Start(ctx, wire.Request{Op: wire.OpRdp, Space: space, Pattern: []byte(pattern)}))
		}
		for i, await := range started {
			found, err := await()
			if err != nil {
				continue
			}
			if found.Count == 0 {
				found.Tuples = wire.AppendNoMatch(nil)
			}
			for _, index := range unread[patterns[i]] {
				values[index], size = found.Tuples, size+len(found.Tuples)
			}
		}
		if size > limits.HTTPBodyBytes {
			return
		}
	}
}

// appendReads prints the first count values of completed reads, and returns the others.
func (p printer) appendReads(dst, reads []byte, count int) (printed, rest []byte) {
	dst = append(dst, `,"reads":[`...)
	for i := range count {
		if i > 0 {
			dst = append(dst, ',')
		}
		switch msgp.NextType(reads) {
		case msgp.NilType:
			dst = append(dst, "null"...)
		case msgp.BoolType:
			dst = append(dst, "false"...)
		default:
			dst = p(dst, reads)
		}
		_, reads = cutValue(reads)
	}
	return append(dst, ']'), reads
}
