package load

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// acknowledging is a bag that is emptied as `export --drain` does it: by named takes, each
// acknowledged once its tuples are safe. No retry of such a take may remove anything.
type acknowledging struct{ *bag }

func startDrains(r *Run) (audit func()) {
	return fillBags(r, "drained", func(b *bag) {
		for range 2 {
			r.repeat(r.OpsPerSecond/400, acknowledging{b}.takeAndAcknowledge)
		}
	})
}

// fillBags keeps writing to a directed, an open and a keyed bag, and leaves each to empty.
func fillBags(r *Run, tag string, empty func(*bag)) (audit func()) {
	var bags []*bag
	addBag := func(kind string, clients []*client, first func(int64) any, firstPattern any) {
		name := tag + " " + kind
		b := &bag{newLedger(r.Verdict, name), r, clients, false, first, shardline.Pattern{firstPattern, shardline.Int, name, shardline.Bytes}}
		r.repeat(r.OpsPerSecond/100, b.produce)
		empty(b)
		bags = append(bags, b)
	}
	addBag("directed", r.plain, func(int64) any { return tag }, tag)
	addBag("open", r.plain, func(id int64) any { return id % 13 }, shardline.Int)
	addBag("keyed", r.keyed, func(int64) any { return keyedItem }, keyedItem)
	return func() {
		for _, b := range bags {
			b.drain()
		}
	}
}

func (a acknowledging) takeAndAcknowledge() {
	const most, forgotten = 8, "outcome unknown"
	take := &named{clients: a.clients, op: "inp", argument: a.pattern, id: newName(), do: func(ctx context.Context, c *client, id string) (any, error) {
		return c.door.match(ctx, "inp", a.pattern, most, id)
	}}
	none, s := a.ledger.probe(), span{call: a.Now()}
	tuples := take.resolve(false).([]shardline.Tuple)
	s.end = a.Now()
	if len(tuples) == 0 {
		none(s)
		return
	}
	for _, t := range tuples {
		a.took(a.idOf(t), s)
	}
	for range 1 + rand.IntN(2) {
		a.acknowledge(take.id, most)
	}
	a.Add("takes acknowledged", 1)
	retry := *take
	retry.answer, retry.do = forgotten, func(ctx context.Context, c *client, id string) (any, error) {
		answer, err := take.do(ctx, c, id)
		if unknown(err) {
			return forgotten, nil
		}
		return answer, err
	}
	retry.expectSame(retry.resolve(false))
	a.run.replays.keep(&retry)
}

func (a acknowledging) acknowledge(id string, most uint32) {
	c := a.clients[0]
	c.insist(fmt.Sprint("acknowledge id=", id), a.pattern, func(ctx context.Context) (_ any, err error) {
		request := wire.Request{Op: wire.OpAcknowledge, Name: id, Max: most}
		if request.Space, request.Pattern, err = c.encode(ctx, a.pattern); err == nil {
			_, err = a.run.session.Call(ctx, &request)
		}
		return nil, err
	})
}
