package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

const (
	// A node gets firstTry to answer before the next is asked, and those get laterTry.
	firstTry, laterTry = time.Second, 2 * time.Second
	// hangUpAfter is how long past its timeout_ms a node may still answer.
	hangUpAfter = 200 * time.Millisecond
)

// httpDoor is the careful client that docs/reference/http.md describes. It gives a write an ID and
// repeats it on one node after another until it has an answer. But an unnamed write with
// a deadline is sent once, and with an ID only if it is a take, so that "timeout" and hang-ups are checked too.
type httpDoor struct {
	*httpNodes
	space string
}

// httpNodes are one client's connections.
type httpNodes struct {
	run    *Run
	client http.Client
	addrs  []string
	// lastGood is the index of the node that last gave an answer.
	lastGood atomic.Int64
}

func (r *Run) newHTTPNodes(number int, addrs []string) *httpNodes {
	transport := &http.Transport{TLSClientConfig: r.access.TLS, MaxIdleConnsPerHost: 64}
	if r.Dial != nil {
		transport.DialContext = func(ctx context.Context, _, addr string) (net.Conn, error) { return r.Dial(ctx, number, addr) }
	}
	return &httpNodes{run: r, client: http.Client{Transport: transport}, addrs: addrs}
}

func newHTTPID() string { return fmt.Sprintf("http-%016x", rand.Uint64()) }

func (d httpDoor) call(ctx context.Context, op, id string, body object) (httpReply, error) {
	node := int(d.lastGood.Load())
	_, hasDeadline := ctx.Deadline()
	if writes := !slices.Contains([]string{"rd", "rdp", "count", "renew", "top", "wait", "held"}, op); writes && id == "" {
		if id = newHTTPID(); hasDeadline {
			if op == "in" || op == "inp" {
				body["id"] = id
			}
			return d.post(ctx, node, firstTry, op, body)
		}
	}
	if id != "" {
		body["id"] = id
	}
	if oneIn(16) {
		node = rand.IntN(len(d.addrs))
	}
	for maxWait := firstTry; ; maxWait, node = laterTry, (node+1)%len(d.addrs) {
		reply, err := d.post(ctx, node, maxWait, op, body)
		if !changedNothing(err) && !unknown(err) {
			return reply, err
		}
		d.run.Add("HTTP tries with no answer", 1)
		pause(ctx, rand.N(100*time.Millisecond))
		if ctx.Err() != nil {
			return httpReply{}, fmt.Errorf("%w, which leaves its ID open; the last try: %s", shardline.ErrTimeout, err.Error())
		}
	}
}

// post makes one try. Half of those that meet ctx's deadline hang up right then.
func (d httpDoor) post(ctx context.Context, node int, maxWait time.Duration, op string, body object) (reply httpReply, err error) {
	if deadline, ok := ctx.Deadline(); ok {
		maxWait = min(maxWait, time.Until(deadline))
		if oneIn(2) {
			ctx = d.run.ctx
		}
	}
	ctx, hangUp := context.WithTimeout(ctx, maxWait+hangUpAfter)
	defer hangUp()
	body["timeout_ms"] = max(1, maxWait.Milliseconds())
	text, err := json.Marshal(body)
	if err != nil {
		return reply, err
	}
	status, text, err := d.exchange(ctx, d.addrs[node], op, text)
	if err != nil {
		return reply, fmt.Errorf("%w: no reply: %s", shardline.ErrOutcomeUnknown, err.Error())
	}
	if err := json.Unmarshal(text, &reply); err != nil || (reply.Error == nil) != (status == http.StatusOK) {
		return reply, errors.Join(fmt.Errorf("%s answered %d %.200s", d.addrs[node], status, text), err)
	}
	if reply.Error != nil {
		return reply, errcode.New(errcode.Code(reply.Error.Code), "%s", reply.Error.Message)
	}
	d.lastGood.Store(int64(node))
	d.run.Add("requests answered over HTTP", 1)
	return reply, nil
}

func (d httpDoor) exchange(ctx context.Context, addr, op string, body []byte) (status int, reply []byte, err error) {
	scheme, access := "http", d.run.access
	if access.TLS != nil {
		scheme = "https"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("%s://%s/v1/spaces/%s/%s", scheme, addr, d.space, op), bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	if access.TLS != nil {
		request.Header.Set("Authorization", "Bearer "+access.Token)
	}
	response, err := d.client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer func() { _ = response.Body.Close() }()
	reply, err = io.ReadAll(response.Body)
	return response.StatusCode, reply, err
}

func (d httpDoor) out(ctx context.Context, tuples []shardline.Tuple, id string) error {
	_, err := d.call(ctx, "out", id, object{"tuples": listOf(tuples)})
	return err
}

func (d httpDoor) match(ctx context.Context, op string, p shardline.Pattern, most int, id string) (tuples []shardline.Tuple, _ error) {
	body := object{"pattern": fields(p)}
	if most > 0 {
		body["max"] = most
	}
	reply, err := d.call(ctx, op, id, body)
	for _, t := range append(reply.Tuples, reply.Tuple) {
		if t != nil {
			tuples = append(tuples, shardline.Tuple(t))
		}
	}
	return tuples, err
}

func (d httpDoor) count(ctx context.Context, p shardline.Pattern) (shardline.Counts, error) {
	reply, err := d.call(ctx, "count", "", object{"pattern": fields(p)})
	return shardline.Counts{Waiting: reply.Waiting, Claimed: reply.Claimed, Delayed: reply.Delayed}, err
}

func (d httpDoor) update(ctx context.Context, u update, id string) (shardline.Tuple, bool, error) {
	reply, err := d.call(ctx, "update", id, u.forHTTP())
	return shardline.Tuple(reply.Tuple), reply.Changed, err
}

func (d httpDoor) claim(ctx context.Context, p shardline.Pattern, t terms) (*claim, error) {
	body := object{"pattern": fields(p), "lease_ms": t.lease.Milliseconds(), "tries": claimTries}
	if t.maxAge > 0 {
		body["max_age_ms"] = t.maxAge.Milliseconds()
	}
	reply, err := d.call(ctx, "claim", "", body)
	if err != nil {
		return nil, err
	}
	return &claim{id: reply.Claim, tuple: shardline.Tuple(reply.Tuple), failures: reply.Failures, priority: reply.Priority}, nil
}

func (d httpDoor) settle(ctx context.Context, op string, c *claim, e effects) error {
	body := e.addTo(object{"claim": c.id})
	if op == "finish" {
		updates := make([]object, len(e.updates))
		for i, u := range e.updates {
			updates[i] = u.forHTTP()
		}
		body["tuples"], body["updates"] = listOf(e.outs), updates
	}
	_, err := d.call(ctx, op, "", body)
	return err
}
