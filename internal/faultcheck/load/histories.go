package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/faultcheck/model"
	"github.com/shardline/shardline/internal/faultcheck/verdict"
	"github.com/shardline/shardline/internal/limits"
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

	mu     sync.Mutex
	events []model.Event
	claims int64
}

func startHistories(r *Run) (audit func()) {
	var numbers atomic.Int64
	const atOnce = 12
	for range atOnce {
		r.repeat(r.OpsPerSecond/5/(historyCallers*historySteps)/atOnce, func() {
			h := &history{run: r, number: numbers.Add(1), keyed: oneIn(2), clients: r.plain}
			if h.keyed {
				h.clients = r.keyed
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
	if op.None = t == nil; op.None {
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
	type options = []shardline.Option
	var f found
	switch choice := rand.IntN(20); {
	case withClaims && oneIn(4):
		h.claim(c, p)
	case choice < 7:
		h.send(c, model.Op{Kind: model.Out, Operand: t}, &f, false, func(ctx context.Context, c *client, o options) (any, error) {
			return f.waited(h.fields(t), c.Out(ctx, h.fields(t), o...))
		})
	case choice < 10:
		h.send(c, model.Op{Kind: model.Take, Pattern: p}, &f, true, func(ctx context.Context, c *client, o options) (any, error) {
			return f.waited(c.In(ctx, h.fields(p), o...))
		})
	case choice < 13:
		h.send(c, model.Op{Kind: model.Take, Pattern: p}, &f, false, func(ctx context.Context, c *client, o options) (any, error) {
			return f.probed(c.Inp(ctx, h.fields(p), o...))
		})
	case choice < 14:
		h.send(c, model.Op{Kind: model.Read, Pattern: p}, &f, true, func(ctx context.Context, c *client, _ options) (any, error) {
			return f.waited(c.Rd(ctx, h.fields(p)))
		})
	case choice < 17:
		got, s := c.rdp(h.fields(p))
		h.add(c, s, h.answered(model.Op{Kind: model.Read, Pattern: p}, got))
	case choice < 18:
		call := h.run.Now()
		n := c.count(h.fields(directed)).Waiting
		h.add(c, span{call, h.run.Now()}, model.Op{Kind: model.Count, Pattern: directed, N: n})
	default:
		op := model.Op{Kind: pick([]model.Kind{model.Add, model.KeepMax, model.Swap}), Pattern: directed, Operand: t, N: rand.Int64N(historyValues)}
		update := map[model.Kind]shardline.Update{
			model.Add:     shardline.Add(h.fields(directed), valueField, t.Value),
			model.KeepMax: shardline.KeepMax(h.fields(directed), valueField, h.fields(t)),
			model.Swap:    shardline.Swap(h.fields(directed), h.fields(model.Tuple{Key: t.Key, Value: op.N}), h.fields(t)),
		}[op.Kind]
		h.send(c, op, &f, true, func(ctx context.Context, c *client, o options) (any, error) {
			return f.probed(c.Update(ctx, update, o...))
		})
	}
}

// send makes a request whose answer do leaves in f. A named one is tried up to three
// times by different clients; it is one operation, and all its answers must agree.
func (h *history) send(c *client, op model.Op, f *found, waits bool, do func(context.Context, *client, []shardline.Option) (any, error)) {
	tries, name := 1, string(op.Kind)
	var options []shardline.Option
	if op.Kind != model.Read && oneIn(3) {
		id := fmt.Sprintf("history-%016x", rand.Uint64())
		tries, name, options = 1+rand.IntN(3), name+" id="+id, append(options, shardline.WithID(id))
	}
	var answer *model.Op
	whole, undecided := span{call: h.run.Now()}, false
	for caller := c; tries > 0; tries, caller = tries-1, pick(h.clients) {
		patience := time.Minute
		if waits || oneIn(4) {
			patience = briefly()
		}
		s, err := caller.try(patience, name, []any{h.number, op}, func(ctx context.Context) (any, error) { return do(ctx, caller, options) })
		got := h.answered(op, nil)
		if err == nil {
			got = h.answered(op, f.Tuple)
		}
		switch {
		case err == nil && answer == nil:
			answer, whole.end = &got, s.end
		case err == nil && got != *answer:
			h.run.Violate(verdict.OneAnswer, "history %d: %s gave %+v and then %+v", h.number, name, *answer, got)
		case err != nil && (options != nil || !changedNothing(err)):
			undecided = true // a time-out leaves a name open
		}
	}
	switch op.Unknown = true; {
	case answer != nil:
		h.add(c, whole, *answer)
	case undecided && op.Kind == model.Take && options == nil:
		// The library puts back a tuple that it wins after its caller has left.
		op.Kind = model.Claim
		h.claimed(c, whole, op, 0)
	case undecided:
		h.add(c, whole, op)
	}
}

// claimed adds a claim, and its expiry, which may come once its lease has passed.
func (h *history) claimed(c *client, s span, op model.Op, lease time.Duration) (number int64) {
	h.mu.Lock()
	h.claims++
	op.N = h.claims
	h.mu.Unlock()
	h.add(c, s, op)
	h.add(c, span{call: s.call + lease}, model.Op{Kind: model.Release, N: op.N, Unknown: true})
	return op.N
}

func (h *history) claim(c *client, p model.Tuple) {
	op := model.Op{Kind: model.Claim, Pattern: p}
	var claim *shardline.Claim
	s, err := c.try(briefly(), "claim", h.fields(p), func(ctx context.Context) (_ any, err error) {
		claim, err = c.Claim(ctx, h.fields(p), shardline.WithLease(limits.MinLease), shardline.Detached())
		return describeClaim(claim), err
	})
	if unknown(err) {
		h.claimed(c, s, model.Op{Kind: model.Claim, Pattern: p, Unknown: true}, 0)
	}
	if err != nil {
		return
	}
	op = h.answered(op, claim.Tuple)
	end := model.Op{Kind: pick([]model.Kind{model.Finish, model.Finish, model.Release}), N: h.claimed(c, s, op, limits.MinLease), Answer: op.Answer}
	if oneIn(5) {
		pause(h.run.loading, limits.MinLease+rand.N(limits.MinLease/2))
	}
	result := model.Tuple{Key: rand.Int64N(historyKeys), Value: rand.Int64N(historyValues)}
	s, err = c.once(string(end.Kind), claim.Tuple, func(ctx context.Context) (any, error) {
		if end.Kind == model.Release {
			return nil, claim.Release(ctx)
		}
		return nil, claim.Finish(ctx, shardline.Effects{Outs: []shardline.Tuple{h.fields(result)}})
	})
	if end.None = errors.Is(err, shardline.ErrClaimLost); err == nil || end.None {
		h.add(c, s, end)
	}
	if err == nil && end.Kind == model.Finish {
		h.add(c, s, model.Op{Kind: model.Out, Operand: result})
	}
}
