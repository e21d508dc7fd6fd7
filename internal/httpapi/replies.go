package httpapi

import (
	"encoding/base64"
	"encoding/json"

	"github.com/shardline/shardline/internal/claimid"
	"github.com/shardline/shardline/internal/notation"
	"github.com/shardline/shardline/internal/tuple"
	"github.com/shardline/shardline/internal/wire"
)

// Each function here turns a reply into the value of an HTTP body.

func replyEmpty(*wire.Request, *wire.Reply) any { return json.RawMessage("{}") }

// replyTuples has "tuples" if the request had "max", and "tuple" otherwise.
func replyTuples(request *wire.Request, reply *wire.Reply) any {
	var body json.RawMessage
	switch {
	case request.Max > 0:
		body = appendTuples([]byte(`{"tuples":`), reply.Tuples)
	case len(reply.Tuples) > 0:
		body = notation.AppendJSON([]byte(`{"tuple":`), reply.Tuples)
	default:
		body = []byte(`{"tuple":null`)
	}
	return append(body, '}')
}

func replyUpdate(_ *wire.Request, reply *wire.Reply) any {
	return object{"tuple": tupleJSON(reply.Tuples), "changed": reply.Changed}
}

func replyClaims(request *wire.Request, reply *wire.Reply) any {
	claims := jobsOf(reply)
	for i, id := range reply.Claims {
		claims[i].Claim = claimid.Handle{Space: request.Space, Claim: id}.String()
	}
	if request.Max == 0 {
		return claims[0]
	}
	return object{"claims": claims}
}

func replyFail(_ *wire.Request, reply *wire.Reply) any { return object{"parked": reply.Changed} }

func replyCounts(_ *wire.Request, reply *wire.Reply) any {
	return struct {
		Waiting uint64 `json:"waiting"`
		Claimed uint64 `json:"claimed"`
		Parked  uint64 `json:"parked"`
	}{reply.Count, reply.Claimed, reply.Parked}
}

func replyPage(_ *wire.Request, reply *wire.Reply) any {
	return object{"tuples": appendTuples(nil, reply.Tuples), "cursor": cursorOf(reply)}
}

func replyParked(_ *wire.Request, reply *wire.Reply) any {
	return object{"jobs": jobsOf(reply), "cursor": cursorOf(reply)}
}

func replyRequeued(_ *wire.Request, reply *wire.Reply) any { return object{"requeued": reply.Count} }

type job struct {
	Claim    string          `json:"claim,omitempty"`
	Tuple    json.RawMessage `json:"tuple"`
	Failures uint32          `json:"failures"`
	Error    string          `json:"error,omitempty"`
}

func jobsOf(reply *wire.Reply) []job {
	jobs := make([]job, 0, reply.Count)
	for batch := reply.Tuples; len(batch) > 0; _, batch = tuple.Cut(batch) {
		jobs = append(jobs, job{Tuple: tupleJSON(batch)})
	}
	for _, note := range reply.Notes {
		jobs[note.Index].Failures, jobs[note.Index].Error = note.Failures, note.Error
	}
	return jobs
}

// cursorOf is nil after the last page.
func cursorOf(reply *wire.Reply) any {
	if len(reply.Cursor) == 0 {
		return nil
	}
	return base64.RawURLEncoding.EncodeToString(reply.Cursor)
}

func tupleJSON(batch []byte) json.RawMessage { return notation.AppendJSON(nil, batch) }

func appendTuples(dst, batch []byte) json.RawMessage {
	dst = append(dst, '[')
	for len(batch) > 0 {
		dst = notation.AppendJSON(dst, batch)
		if _, batch = tuple.Cut(batch); len(batch) > 0 {
			dst = append(dst, ',')
		}
	}
	return append(dst, ']')
}
