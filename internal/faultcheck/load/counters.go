package load

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/faultcheck/verdict"
)

// counter is one tuple that only grows. Its value lies between the additions that
// were acknowledged and those that were begun.
type counter struct {
	run                 *Run
	name                string
	begun, acknowledged atomic.Int64
}

// startCounters adds to counters on many shards. One more is hot: it is also taken and
// put back. Some readers cannot leave their node, so they meet deposed leaders.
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
	for range 8 {
		r.repeat(r.OpsPerSecond/400, hot.add)
		r.repeat(r.OpsPerSecond/400, hot.takeAndPutBack)
	}
	for i, addr := range r.Addrs {
		r.running.Go(func() {
			var pinned *client
			for ; pinned == nil; pause(r.loading, time.Second) {
				if r.loading.Err() != nil {
					return
				}
				pinned, _ = r.connect(r.loading, r.Clients+i, addr) // a node may come later
			}
			pinned = pinned.in(r.plain[0].space)
			paced(r.loading, r.OpsPerSecond/10/float64(len(r.Addrs)), func() {
				r.running.Go(func() { pick(counters).read(pinned) }) // so that reads queue up behind a frozen node
			})
		})
	}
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

// inTurn repeats, until it succeeds, a request that waits while the tuple is taken.
func (k *counter) inTurn(c *client, op string, do request) span {
	defer k.run.stalls.OweInTurn(k, func() string { return fmt.Sprintf("client %d's %s %s", c.number, op, k.name) })()
	for {
		if s, err := c.try(0, op, k.name, do); err == nil {
			return s
		}
	}
}

func (k *counter) add() {
	least := k.acknowledged.Load() + 1
	k.begun.Add(1)
	var f found
	c := pick(k.run.plain)
	add := func(ctx context.Context) (any, error) {
		return f.probed(c.Update(ctx, shardline.Add(k.pattern(), 1, 1)))
	}
	s := k.inTurn(c, "add", add)
	k.acknowledged.Add(1)
	k.check("an add", f.Tuple, least, s)
}

func (k *counter) takeAndPutBack() {
	least := k.acknowledged.Load()
	var f found
	c := pick(k.run.plain)
	s := k.inTurn(c, "in", func(ctx context.Context) (any, error) { return f.waited(c.In(ctx, k.pattern())) })
	k.check("a take", f.Tuple, least, s)
	k.begun.Add(1)
	c.out(shardline.Tuple{k.name, f.Tuple[1].(int64) + 1})
	k.acknowledged.Add(1)
}

func (k *counter) read(c *client) {
	least := k.acknowledged.Load()
	var f found
	if s, err := c.try(2*time.Second, "rdp", k.name, func(ctx context.Context) (any, error) { return f.probed(c.Rdp(ctx, k.pattern())) }); err == nil {
		k.run.Add("reads through one fixed node", 1)
		k.check("a read", f.Tuple, least, s)
	}
}
