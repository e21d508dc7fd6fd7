package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

const keyedItem = "item"

// bag is numbered tuples that producers write and takers, readers and probes fight
// over. No request is left with an unknown outcome, so the account is exact.
type bag struct {
	*ledger
	run     *Run
	clients []*client
	// named makes every out and take carry an ID of the caller's.
	named bool
	// first gives a tuple's first field. The others are its number, the bag's name
	// and its payload.
	first   func(id int64) any
	pattern shardline.Pattern
}

func startBags(r *Run) (audit func()) {
	var bags []*bag
	for _, named := range []bool{false, true} {
		addBag := func(kind string, clients []*client, takers int, first func(int64) any, firstPattern, lastPattern any) {
			name := fmt.Sprintf("%s named=%t", kind, named)
			b := &bag{newLedger(r.Verdict, name), r, withHTTP(clients), named, first, shardline.Pattern{firstPattern, shardline.Int, name, lastPattern}}
			b.start(takers, r.OpsPerSecond/50)
			bags = append(bags, b)
		}
		tag := fmt.Sprint("bag-", named)
		openTakers := r.OpenTakers
		if named {
			openTakers = 1 + openTakers/8
		}
		addBag("directed", r.plain, 4, func(int64) any { return tag }, tag, shardline.Bytes)
		addBag("open", r.plain, openTakers, func(id int64) any { return id % 251 }, shardline.Int, shardline.Bytes)
		addBag("keyed", r.keyed, 4, func(int64) any { return keyedItem }, keyedItem, shardline.Any)
	}
	return func() {
		for _, b := range bags {
			b.drain()
		}
	}
}

func (b *bag) start(takers int, rate float64) {
	r := b.run
	var taking sync.WaitGroup
	for range takers {
		// Takers rest now and then, so the bag is sometimes full and sometimes empty.
		taking.Go(func() { paced(r.loading, max(0.2, 1.3*rate/float64(takers)), b.take) })
	}
	producers := 4 + takers/100
	for range producers {
		r.repeat(rate/float64(producers), b.produce)
	}
	r.repeat(rate, b.probe)
	r.repeat(rate/4, b.probeAndTake)
	// Cancelling the last takes would leave named ones open, so they are fed instead.
	fed, allFed := context.WithCancel(r.ctx)
	r.running.Go(func() {
		defer allFed()
		<-r.loading.Done()
		defer b.clients[0].owe("blocked takes", b.pattern)()
		taking.Wait()
	})
	for range producers + takers/16 {
		r.running.Go(func() {
			<-r.loading.Done()
			paced(fed, 200, b.produce)
		})
	}
}

func (b *bag) tuple(id int64) shardline.Tuple {
	return shardline.Tuple{b.first(id), id, b.name, payload(id, int(id%7))}
}

func (b *bag) idOf(t shardline.Tuple) int64 {
	id, _ := t[1].(int64)
	if fmt.Sprint(t) != fmt.Sprint(b.tuple(id)) || reflect.TypeOf(t[3]) != reflect.TypeFor[[]byte]() {
		b.Violate(verdict.Intact, "%s: got %v, which was never written", b.name, t)
	}
	return id
}

func (b *bag) produce() {
	const maxBacklog = 5000
	if b.backlog() > maxBacklog {
		return
	}
	id := b.open()
	t := b.tuple(id)
	if b.named {
		(&named{clients: b.clients, op: "out", argument: t, do: func(ctx context.Context, c *client, id string) (any, error) {
			return nil, c.door.out(ctx, []shardline.Tuple{t}, id)
		}}).send()
	} else {
		pick(b.clients).out(t)
	}
	b.acknowledged(id)
}

func (b *bag) take() {
	most := max(1, rand.IntN(8)-4)
	var tuples []shardline.Tuple
	var s span
	if b.named {
		var answer any
		answer, s = (&named{clients: b.clients, op: "in", argument: b.pattern, waits: true, do: func(ctx context.Context, c *client, id string) (any, error) {
			return c.door.match(ctx, "in", b.pattern, most, id)
		}}).send()
		tuples = answer.([]shardline.Tuple)
	} else {
		c := pick(b.clients)
		s, _ = c.try(0, "in", b.pattern, func(ctx context.Context) (_ any, err error) {
			tuples, err = c.door.match(ctx, "in", b.pattern, most, "")
			return tuples, err
		})
	}
	if len(tuples) > most {
		b.Violate(verdict.Once, "%s: a take of at most %d during %v got %v", b.name, most, s, tuples)
	}
	for _, t := range tuples {
		b.took(b.idOf(t), s)
	}
}

func (b *bag) probe() {
	none := b.ledger.probe()
	if t, s := pick(b.clients).rdp(b.pattern); t == nil {
		none(s)
	} else {
		b.saw(b.idOf(t), s)
	}
}

func (b *bag) probeAndTake() {
	none := b.ledger.probe()
	var t shardline.Tuple
	var s span
	if b.named {
		var answer any
		answer, s = (&named{clients: b.clients, op: "inp", argument: b.pattern, do: func(ctx context.Context, c *client, id string) (any, error) {
			return new(found).matched(c.door.match(ctx, "inp", b.pattern, 0, id))
		}}).send()
		t = answer.(shardline.Tuple)
	} else {
		t, s = pick(b.clients).inp(b.pattern)
	}
	if t == nil {
		none(s)
	} else {
		b.took(b.idOf(t), s)
	}
}

func (b *bag) drain() {
	b.clients[0].drain(b.pattern, func(t shardline.Tuple, s span) { b.took(b.idOf(t), s) })
	b.audit()
}

// drain takes matches until there is none.
func (c *client) drain(p shardline.Pattern, took func(shardline.Tuple, span)) {
	for {
		var tuples []shardline.Tuple
		s := c.insist("inp", p, func(ctx context.Context) (_ any, err error) {
			tuples, err = c.door.match(ctx, "inp", p, 1000, "")
			return tuples, err
		})
		if len(tuples) == 0 {
			return
		}
		for _, t := range tuples {
			took(t, s)
		}
	}
}
