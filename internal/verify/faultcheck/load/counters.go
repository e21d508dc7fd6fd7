package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// counter is one tuple that only grows. Its value lies between the additions that
// were acknowledged and those that were begun.
type counter struct {
	run  *Run
	name string
	// hot says that the tuple is also taken and put back.
	hot                 bool
	begun, acknowledged atomic.Int64
}

// startCounters adds to counters on many shards. One more is hot: it is also taken and
// put back.
func startCounters(r *Run) (audit func()) {
	newCounter := func(name string) *counter {
		r.plain[0].out(shardline.Tuple{name, 0})
		return &counter{run: r, name: name}
	}
	counters := make([]*counter, 16)
	for i := range counters {
		counters[i] = newCounter(fmt.Sprint("counter-", i))
		r.repeat(r.OpsPerSecond/20/float64(len(counters)), counters[i].add)
	}
	hot := newCounter("hot")
	hot.hot = true
	for range 8 {
		r.repeat(r.OpsPerSecond/400, hot.add)
		r.repeat(r.OpsPerSecond/400, hot.takeAndPutBack)
	}
	r.repeat(r.OpsPerSecond/10, func() {
		r.running.Go(func() { pick(counters).read(r.anyGateway(r.plain)) }) // so that reads queue up behind a frozen node
	})
	r.repeat(r.OpsPerSecond/100, (&batches{run: r}).step)
	return func() {
		for _, k := range append(counters, hot) {
			t, s := r.plain[0].rdp(k.pattern())
			k.check("the final read", t, k.acknowledged.Load(), s)
			if n := r.plain[0].count(k.pattern()).Waiting; n != 1 {
				r.Violate(verdict.Once, "%s is %d tuples", k.name, n)
			}
		}
	}
}

func (k *counter) pattern() shardline.Pattern { return shardline.Pattern{k.name, shardline.Int} }

func (k *counter) check(op string, t shardline.Tuple, least int64, s span) {
	if t == nil {
		k.run.Violate(verdict.TrueNone, "%s: %s during %v found none", k.name, op, s)
	} else if value, most := t[1].(int64), k.begun.Load(); value < least || value > most {
		k.run.Violate(verdict.Linearizable, "%s: %s during %v gave %d, not %d to %d", k.name, op, s, value, least, most)
	}
}

// inTurn repeats a request until it succeeds. The tuple is the caller's until done.
func (k *counter) inTurn(c *client, op string, do request) (s span, done func()) {
	if !k.hot {
		return c.insist(op, k.name, do), func() {}
	}
	served := k.run.stalls.OweInTurn(k, func() string { return fmt.Sprintf("client %d's %s %s", c.number, op, k.name) })
	for {
		if s, err := c.try(0, op, k.name, do); err == nil {
			served()
			return s, served
		}
	}
}

func (k *counter) add() {
	least := k.acknowledged.Load() + 1
	k.begun.Add(1)
	var f found
	c := pick(k.run.plain)
	s, _ := k.inTurn(c, "add", func(ctx context.Context) (any, error) {
		return f.probed(c.Update(ctx, shardline.Add(k.pattern(), 1, 1)))
	})
	k.acknowledged.Add(1)
	k.check("an add", f.Tuple, least, s)
}

func (k *counter) takeAndPutBack() {
	least := k.acknowledged.Load()
	var f found
	c := pick(k.run.plain)
	s, done := k.inTurn(c, "in", func(ctx context.Context) (any, error) { return f.waited(c.In(ctx, k.pattern())) })
	defer done()
	k.check("a take", f.Tuple, least, s)
	k.begun.Add(1)
	c.out(shardline.Tuple{k.name, f.Tuple[1].(int64) + 1})
	k.acknowledged.Add(1)
}

func (k *counter) read(c *client) {
	least := k.acknowledged.Load()
	var f found
	if s, answered := c.read("rdp", k.pattern(), func(ctx context.Context) (any, error) { return f.matched(c.door.match(ctx, "rdp", k.pattern(), 0, "")) }); answered {
		k.check("a read", f.Tuple, least, s)
	}
}

// batches counts a bag while an out of many tuples goes into it, which is atomic on one shard.
type batches struct {
	run    *Run
	stored int64
}

func (b *batches) step() {
	const size, most = 5, 1000
	tuples, pattern := slices.Repeat([]shardline.Tuple{{"batch", 0}}, size), shardline.Pattern{"batch", shardline.Int}
	c := pick(b.run.plain)
	var writing sync.WaitGroup
	writing.Go(func() {
		c.insist("out", tuples, func(ctx context.Context) (any, error) { return nil, c.OutMany(ctx, tuples) })
	})
	pause(b.run.ctx, rand.N(5*time.Millisecond))
	if n := pick(b.run.plain).count(pattern).Waiting; n != b.stored && n != b.stored+size {
		b.run.Violate(verdict.Linearizable, "batches: a count gave %d while %d tuples were added to %d", n, size, b.stored)
	}
	writing.Wait()
	b.stored += size
	if b.stored >= most {
		c.drain(pattern, func(shardline.Tuple, span) { b.stored-- })
	}
}
