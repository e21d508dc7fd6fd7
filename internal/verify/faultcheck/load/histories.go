package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/verify/faultcheck/model"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

const (
	keyedHistory   = "history"
	historyKeys    = 3
	historyValues  = 4
	historyCallers = 4
	historySteps   = 6
	checkTimeout   = time.Minute
)

// history is a few callers making random requests on a few tuples of their own.
type history struct {
	run     *Run
	number  int64
	keyed   bool
	clients []*client

	claims atomic.Int64

	mu     sync.Mutex
	events []model.Event
}

func startHistories(r *Run) (audit func()) {
	var numbers atomic.Int64
	plain, keyed := withHTTP(r.plain), withHTTP(r.keyed)
	const atOnce = 12
	for range atOnce {
		r.repeat(r.OpsPerSecond/5/(historyCallers*historySteps)/atOnce, func() {
			h := &history{run: r, number: numbers.Add(1), keyed: oneIn(2), clients: plain}
			if h.keyed {
				h.clients = keyed
			}
			h.play()
			h.check()
		})
	}
	return func() {}
}

func (h *history) play() {
	withClaims := oneIn(3)
	var callers sync.WaitGroup
	for range historyCallers {
		callers.Go(func() {
			c := pick(h.clients)
			for range historySteps {
				h.step(c, withClaims)
			}
		})
	}
	callers.Wait()
	c, all := pick(h.clients), model.Tuple{Key: model.Any, Value: model.Any}
	for more := true; more; {
		t, s := c.inp(h.fields(all))
		h.add(c, s, h.answered(model.Op{Kind: model.Take, Pattern: all}, t))
		more = t != nil
	}
}

func (h *history) check() {
	result := model.Check(h.events, checkTimeout)
	h.run.Add("histories checked", 1)
	if result == porcupine.Ok {
		return
	}
	slices.SortFunc(h.events, func(a, b model.Event) int { return cmp.Compare(a.Call, b.Call) })
	var listing strings.Builder
	for _, e := range h.events {
		fmt.Fprintf(&listing, "\n    %v", e)
	}
	promise := verdict.Linearizable
	if result == porcupine.Unknown {
		promise = verdict.Checked
	}
	h.run.Violate(promise, "history %d (keyed: %t) is %s:%s", h.number, h.keyed, result, &listing)
}

// fields gives each history's keys shards of their own.
func (h *history) fields(t model.Tuple) []any {
	var key, value any = h.number%50*historyKeys + t.Key, t.Value
	if t.Key == model.Any {
		key = shardline.Int
	}
	if t.Value == model.Any {
		value = shardline.Int
	}
	if h.keyed {
		return []any{keyedHistory, key, h.number, value}
	}
	return []any{key, keyedHistory, h.number, value}
}

const valueField = 3

func (h *history) answered(op model.Op, t shardline.Tuple) model.Op {
	op.None = t == nil
	if op.None {
		return op
	}
	key := t[0]
	if h.keyed {
		key = t[1]
	}
	op.Answer = model.Tuple{Key: key.(int64) - h.number%50*historyKeys, Value: t[valueField].(int64)}
	return op
}

func (h *history) add(c *client, s span, op model.Op) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.events = append(h.events, model.Event{Op: op, Client: c.number, Call: s.call, Return: s.end})
}

func (h *history) step(c *client, withClaims bool) {
	t := model.Tuple{Key: rand.Int64N(historyKeys), Value: rand.Int64N(historyValues)}
	directed := model.Tuple{Key: t.Key, Value: model.Any}
	p := pick([]model.Tuple{t, directed, directed, {Key: model.Any, Value: t.Value}, {Key: model.Any, Value: model.Any}, {Key: model.Any, Value: model.Any}})
	var f found
	match := func(kind model.Kind, op string, waits bool) {
		h.send(c, model.Op{Kind: kind, Pattern: p}, &f, waits, func(ctx context.Context, c *client, id string) (any, error) {
			return f.matched(c.door.match(ctx, op, h.fields(p), 0, id))
		})
	}
	switch choice := rand.IntN(20); {
	case withClaims && oneIn(4):
		h.claim(c, p)
	case choice < 7:
		h.send(c, model.Op{Kind: model.Out, Operand: t}, &f, false, func(ctx context.Context, c *client, id string) (any, error) {
			return f.waited(h.fields(t), c.door.out(ctx, []shardline.Tuple{h.fields(t)}, id))
		})
	case choice < 10:
		match(model.Take, "in", true)
	case choice < 13:
		match(model.Take, "inp", false)
	case choice < 14:
		match(model.Read, "rd", true)
	case choice < 17:
		got, s := c.rdp(h.fields(p))
		h.add(c, s, h.answered(model.Op{Kind: model.Read, Pattern: p}, got))
	case choice < 18 && (h.keyed || !h.run.Wide): // The count of a wide bag is not one instant.
		call := h.run.Now()
		n := c.count(h.fields(directed)).Waiting
		h.add(c, span{call, h.run.Now()}, model.Op{Kind: model.Count, Pattern: directed, N: n})
	default:
		op := model.Op{Kind: pick([]model.Kind{model.Add, model.KeepMax, model.Swap}), Pattern: directed, Operand: t, N: rand.Int64N(historyValues)}
		u := update{
			kind: map[model.Kind]string{model.Add: add, model.KeepMax: keepMax, model.Swap: swap}[op.Kind], pattern: h.fields(directed),
			field: valueField, delta: t.Value, tuple: h.fields(t), expected: h.fields(model.Tuple{Key: t.Key, Value: op.N}),
		}
		h.send(c, op, &f, true, func(ctx context.Context, c *client, id string) (any, error) {
			return f.probed(c.door.update(ctx, u, id))
		})
	}
}

// send makes a request whose answer do leaves in f. A named one is tried up to three
// times by different clients; it is one operation, and all its answers must agree.
func (h *history) send(c *client, op model.Op, f *found, waits bool, do func(context.Context, *client, string) (any, error)) {
	tries, name := 1, string(op.Kind)
	var id string
	if op.Kind != model.Read && oneIn(3) {
		id = fmt.Sprintf("history-%016x", rand.Uint64())
		tries, name = 1+rand.IntN(3), name+" id="+id
	}
	var answer *model.Op
	whole, undecided := span{call: h.run.Now()}, false
	for caller := c; tries > 0; tries, caller = tries-1, pick(h.clients) {
		maxWait := time.Minute
		if waits || oneIn(4) {
			maxWait = briefly()
		}
		s, err := caller.try(maxWait, name, []any{h.number, op}, func(ctx context.Context) (any, error) { return do(ctx, caller, id) })
		got := h.answered(op, nil)
		if err == nil {
			got = h.answered(op, f.Tuple)
		}
		switch {
		case err == nil && answer == nil:
			answer, whole.end = &got, s.end
		case err == nil && got != *answer:
			h.run.Violate(verdict.OneAnswer, "history %d: %s gave %+v and then %+v", h.number, name, *answer, got)
		case err != nil && (id != "" || !changedNothing(err)):
			undecided = true // a time-out leaves a name open
		}
	}
	op.Unknown = true
	switch {
	case answer != nil:
		h.add(c, whole, *answer)
	case undecided && op.Kind == model.Take && id == "":
		// A tuple that is won after its caller has left may be put back.
		op.Kind = model.Claim
		h.expires(c, h.claimed(c, whole, op), whole.call)
	case undecided:
		h.add(c, whole, op)
	}
}

func (h *history) claimed(c *client, s span, op model.Op) (number int64) {
	op.N = h.claims.Add(1)
	h.add(c, s, op)
	return op.N
}

// expires adds a claim's expiry, which may come at any time from earliest on.
func (h *history) expires(c *client, number int64, earliest time.Duration) {
	h.add(c, span{call: earliest}, model.Op{Kind: model.Release, N: number, Unknown: true})
}

// claim holds a job for a moment, or for about its lease, with or without renewals. Any
// client may renew or end it.
func (h *history) claim(c *client, p model.Tuple) {
	const lease = limits.MinLease
	var held *claim
	s, err := c.try(briefly(), "claim", h.fields(p), func(ctx context.Context) (_ any, err error) {
		held, err = c.door.claim(ctx, h.fields(p), terms{lease: lease, detached: true})
		return held.describe(), err
	})
	op := model.Op{Kind: model.Claim, Pattern: p, Unknown: unknown(err)}
	if op.Unknown {
		h.expires(c, h.claimed(c, s, op), s.call)
	}
	if err != nil {
		return
	}
	op = h.answered(op, held.tuple)
	number, leaseStart := h.claimed(c, s, op), s.call
	settle := func(kind model.Kind, e effects) (span, bool) {
		by, held := c, held
		if oneIn(3) {
			by, held = pick(h.clients), held.handedOver()
		}
		s, accepted := by.settle(string(kind), held, e)
		h.add(by, s, model.Op{Kind: kind, N: number, Answer: op.Answer, None: !accepted})
		return s, accepted
	}
	if oneIn(4) {
		for range rand.IntN(3) {
			pause(h.run.loading, lease/2+rand.N(lease*2/3))
			if s, renewed := settle(model.Renew, effects{}); renewed {
				leaseStart = s.call
			}
		}
		pause(h.run.loading, lease/2+rand.N(lease))
	}
	h.expires(c, number, leaseStart+lease)
	result := model.Tuple{Key: rand.Int64N(historyKeys), Value: rand.Int64N(historyValues)}
	if oneIn(3) {
		settle(model.Release, effects{})
	} else if s, finished := settle(model.Finish, effects{outs: []shardline.Tuple{h.fields(result)}}); finished {
		h.add(c, s, model.Op{Kind: model.Out, Operand: result})
	}
}
