package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/notation"
)

// httpDoor keeps its connection open. Its time leaves out making and reading the JSON.
type httpDoor struct{ url string }

// httpCall gathers the replies and the time of one operation's requests.
type httpCall struct {
	httpDoor
	got  []byte
	took time.Duration
	err  error
}

type httpReply struct {
	Tuple   json.RawMessage
	Tuples  []json.RawMessage
	Claim   string
	Cursor  string
	Waiting int
}

func (d httpDoor) do(ctx context.Context, op string, input []byte) ([]byte, time.Duration, error) {
	c, count := &httpCall{httpDoor: d}, len(split(input))
	pattern := notation.AppendJSON([]byte(`"pattern":`), encode(shardline.Tuple(items)))
	switch op {
	case "out":
		c.post(ctx, op, `"tuples":[%s]`, bytes.Join(printEach(input, notation.AppendJSON), []byte(",")))
	case "in":
		for c.err == nil && len(c.got) < len(input) {
			c.take(ctx, op, `%s,"max":%d`, pattern, count)
		}
	case "open in":
		c.take(ctx, "in", `"pattern":%s`, notation.AppendJSON(nil, encode(shardline.Tuple(open))))
	case "inp":
		c.take(ctx, op, "%s", pattern)
	case "rd":
		c.post(ctx, op, "%s", pattern)
	case "rdp of nothing":
		c.post(ctx, "rdp", "%s", pattern)
	case "update":
		c.post(ctx, op, `"kind":"add","pattern":["total",{"any":"int"}],"field":1,"delta":1,"initial":["total",0]`)
	case "claim and finish":
		c.post(ctx, "finish", `"claim":%q,"tuple":%s`, c.post(ctx, "claim", "%s", pattern).Claim, resultOf(decode(input)[0]))
	case "count":
		c.got = encode(shardline.Tuple{"total", c.post(ctx, op, "%s", pattern).Waiting})
	case "scan":
		for page := c.post(ctx, op, `%s,"max":%d`, pattern, count); page.Cursor != ""; {
			page = c.post(ctx, op, `%s,"max":%d,"cursor":%q`, pattern, count, page.Cursor)
		}
	default:
		c.err = errors.ErrUnsupported
	}
	return c.got, c.took, c.err
}

// take gives a take its ID, and acknowledges it, as the manual asks.
func (c *httpCall) take(ctx context.Context, op, members string, args ...any) {
	members += `,"id":"` + rand.Text() + `"`
	c.post(ctx, op, members, args...)
	c.post(ctx, "acknowledge", members, args...)
}

func (c *httpCall) post(ctx context.Context, op, members string, args ...any) (reply httpReply) {
	var body []byte
	if c.err == nil {
		body, c.err = c.exchange(ctx, op, fmt.Appendf(nil, "{"+members+"}", args...))
	}
	if c.err == nil {
		c.err = json.Unmarshal(body, &reply)
	}
	for _, text := range append(reply.Tuples, reply.Tuple) {
		if c.err == nil && len(text) > 0 && string(text) != "null" {
			c.got, c.err = notation.ParseJSONTuple(c.got, text)
		}
	}
	return reply
}

func (c *httpCall) exchange(ctx context.Context, op string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+op, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	began := time.Now()
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	reply := make([]byte, max(0, response.ContentLength))
	_, err = io.ReadFull(response.Body, reply)
	c.took += time.Since(began)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, reply)
	}
	return reply, errors.Join(err, response.Body.Close())
}

func printEach(batch []byte, appendText func(dst, batch []byte) []byte) (texts [][]byte) {
	for _, encoded := range split(batch) {
		texts = append(texts, appendText(nil, encoded))
	}
	return texts
}
