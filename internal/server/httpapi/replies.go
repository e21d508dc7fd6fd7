package httpapi

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/protocol/claimid"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// printer appends the first tuple of a batch as JSON. Its methods print replies as HTTP bodies,
// because json.Marshal would read every printed tuple again, which takes longer than printing it.
type printer func(dst, batch []byte) []byte

func newPrinter(exact bool) printer {
	if exact {
		return notation.AppendExactJSON
	}
	return notation.AppendJSON
}

func (printer) replyEmpty(*wire.Request, *wire.Reply) json.RawMessage { return []byte("{}") }

// replyTuples has "tuples" if the request had "max", and "tuple" otherwise.
func (p printer) replyTuples(request *wire.Request, reply *wire.Reply) json.RawMessage {
	switch {
	case request.Max > 0:
		return append(p.appendTuples(begin(reply, `{"tuples":`), reply.Tuples), '}')
	case len(reply.Tuples) > 0:
		return append(p(begin(reply, `{"tuple":`), reply.Tuples), '}')
	default:
		return []byte(`{"tuple":null}`)
	}
}

func (p printer) replyTop(request *wire.Request, reply *wire.Reply) json.RawMessage {
	body := p.replyTuples(request, reply)
	if reply.Message == "" {
		return body
	}
	return append(notation.AppendQuoted(append(body[:len(body)-1], `,"note":`...), []byte(reply.Message)), '}')
}

func (p printer) replyUpdate(_ *wire.Request, reply *wire.Reply) json.RawMessage {
	body := fmt.Appendf(begin(reply, ""), `{"changed":%t,"tuple":`, reply.Changed)
	return append(p(body, reply.Tuples), '}')
}

func (p printer) replyClaims(request *wire.Request, reply *wire.Reply) json.RawMessage {
	if request.Max == 0 {
		return p.appendJobs(begin(reply, ""), request, reply)
	}
	return append(p.appendJobs(begin(reply, `{"claims":[`), request, reply), "]}"...)
}

func (printer) replyFail(_ *wire.Request, reply *wire.Reply) json.RawMessage {
	return fmt.Appendf(nil, `{"parked":%t}`, reply.Changed)
}

func (printer) replyCounts(_ *wire.Request, reply *wire.Reply) json.RawMessage {
	return fmt.Appendf(nil, `{"waiting":%d,"claimed":%d,"parked":%d,"delayed":%d}`, reply.Count, reply.Claimed, reply.Parked, reply.Delayed)
}

func (printer) replyBody(_ *wire.Request, reply *wire.Reply) json.RawMessage { return reply.Body }

func (p printer) replyPage(_ *wire.Request, reply *wire.Reply) json.RawMessage {
	return append(p.appendTuples(append(beginPage(reply), `"tuples":`...), reply.Tuples), '}')
}

func (p printer) replyParked(request *wire.Request, reply *wire.Reply) json.RawMessage {
	return append(p.appendJobs(append(beginPage(reply), `"jobs":[`...), request, reply), "]}"...)
}

// begin starts a body with room for the reply's tuples, whose JSON is seldom over half as long again.
func begin(reply *wire.Reply, opening string) []byte {
	return slices.Grow([]byte(opening), len(reply.Tuples)*3/2+64)
}

// beginPage gives the cursor, which is null after the last page.
func beginPage(reply *wire.Reply) []byte {
	if len(reply.Cursor) == 0 {
		return begin(reply, `{"cursor":null,`)
	}
	return begin(reply, `{"cursor":"`+base64.RawURLEncoding.EncodeToString(reply.Cursor)+`",`)
}

// appendJobs appends an object for each tuple, with commas between them.
func (p printer) appendJobs(dst []byte, request *wire.Request, reply *wire.Reply) []byte {
	notes, reads := map[int]wire.Note{}, reply.Reads
	for _, note := range reply.Notes {
		notes[int(note.Index)] = note
	}
	for i, batch := 0, reply.Tuples; len(batch) > 0; i++ {
		dst = append(dst, '{')
		if len(reply.Claims) > 0 {
			dst = fmt.Appendf(dst, `"claim":"%s",`, claimid.Handle{Space: request.Space, Claim: reply.Claims[i]})
		}
		dst = p(append(dst, `"tuple":`...), batch)
		dst = fmt.Appendf(dst, `,"failures":%d`, notes[i].Failures)
		if notes[i].Error != "" {
			dst = notation.AppendQuoted(append(dst, `,"error":`...), []byte(notes[i].Error))
		}
		dst = appendSaved(dst, notes[i].Saved)
		if reply.Priority > 0 {
			dst = fmt.Appendf(dst, `,"priority":%d`, reply.Priority)
		}
		if len(request.Reads) > 0 {
			dst, reads = p.appendReads(dst, reads, len(request.Reads))
		}
		dst = append(dst, '}')
		_, batch = tuple.Cut(batch)
		if len(batch) > 0 {
			dst = append(dst, ',')
		}
	}
	return dst
}

func (p printer) appendTuples(dst, batch []byte) []byte {
	dst = append(dst, '[')
	for len(batch) > 0 {
		dst = p(dst, batch)
		_, batch = tuple.Cut(batch)
		if len(batch) > 0 {
			dst = append(dst, ',')
		}
	}
	return append(dst, ']')
}

// replyChanged returns the printer of a move, cancel or requeue, which gives its count under this name.
func replyChanged(name string) func(printer, *wire.Request, *wire.Reply) json.RawMessage {
	return func(_ printer, request *wire.Request, reply *wire.Reply) json.RawMessage {
		opening := []byte("{")
		switch {
		case !request.Walk:
		case len(reply.Cursor) == 0 && !reply.EndsWalk(): // Before cluster version 6, each request starts afresh.
			opening = []byte(`{"cursor":"",`)
		default:
			opening = beginPage(reply)
		}
		return fmt.Appendf(opening, `%q:%d}`, name, reply.Count)
	}
}
