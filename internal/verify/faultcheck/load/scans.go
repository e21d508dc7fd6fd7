package load

import (
	"context"
	"iter"
	"maps"
	"math/rand/v2"
	"sync"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// scanned is a bag that is scanned again and again while its tuples are replaced. Each scan takes
// many pages, so it is split into parts that are asked for together.
type scanned struct {
	run     *Run
	name    string
	clients []*client
	first   func(id int64) any
	// pattern leaves all but the first field open.
	pattern shardline.Pattern
	// unit scales the payloads. Pages of small ones are cut short, to be split at less cost.
	unit, tuples int
	smallPages   bool

	mu   sync.Mutex
	next int64
	// stored has the tuples that may be there, and is true of those that surely are.
	stored map[int64]bool
	// settled are the latter.
	settled []int64
}

func startScans(r *Run) (audit func()) {
	pattern := func(first any) shardline.Pattern {
		return shardline.Pattern{first, shardline.Int, shardline.Bool, shardline.Bool, shardline.Bytes}
	}
	bags := []*scanned{
		{name: "directed", clients: r.plain, first: func(int64) any { return "scanned" }, pattern: pattern("scanned"), unit: 1024, tuples: 1000},
		{name: "open", clients: r.plain, first: func(id int64) any { return id % 5 }, pattern: pattern(shardline.Int), unit: 1, tuples: 500, smallPages: true},
		{name: "keyed", clients: r.keyed, first: func(int64) any { return keyedItem }, pattern: pattern(keyedItem), unit: 1, tuples: 40 * r.shards, smallPages: true},
	}
	for _, b := range bags {
		b.run, b.stored = r, map[int64]bool{}
		r.running.Go(func() {
			paced(r.loading, r.OpsPerSecond/200, b.step)
		})
		r.repeat(r.OpsPerSecond/4000, b.scan)
	}
	return func() {
		for _, b := range bags {
			b.scan()
		}
	}
}

// tuple has sizes that come in runs, so that one page is a poor guide to the next.
func (b *scanned) tuple(id int64) shardline.Tuple {
	return shardline.Tuple{b.first(id), id, id%4 != 0, true, payload(id, b.unit*int(id/100%9))}
}

func (b *scanned) locked(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

func (b *scanned) step() {
	for len(b.settled) < b.tuples && b.run.loading.Err() == nil {
		var adding sync.WaitGroup
		for range min(32, b.tuples-len(b.settled)) {
			adding.Go(b.add)
		}
		adding.Wait()
	}
	if b.run.loading.Err() == nil {
		b.takeOne()
	}
}

func (b *scanned) add() {
	var id int64
	b.locked(func() {
		id = b.next
		b.next, b.stored[id] = id+1, false
	})
	c, t := pick(b.clients), b.tuple(id)
	c.insist("out scanned", t[:2], func(ctx context.Context) (any, error) { return nil, c.door.out(ctx, []shardline.Tuple{t}, "") })
	b.locked(func() { b.stored[id], b.settled = true, append(b.settled, id) })
}

func (b *scanned) takeOne() {
	i, last := rand.IntN(len(b.settled)), len(b.settled)-1
	id := b.settled[i]
	b.settled[i], b.settled = b.settled[last], b.settled[:last]
	b.locked(func() { b.stored[id] = false })
	c, p := pick(b.clients), append(shardline.Pattern{b.first(id), id}, b.pattern[2:]...)
	var taken bool
	s := c.insist("inp", p, func(ctx context.Context) (_ any, err error) {
		_, taken, err = c.Inp(ctx, p)
		return taken, err
	})
	if !taken {
		b.run.Violate(verdict.TrueNone, "scans: %s: a take during %v missed tuple %d", b.name, s, id)
	}
	b.locked(func() { delete(b.stored, id) })
}

// scan asks for all the tuples, or for three in four.
func (b *scanned) scan() {
	c, p, selective := pick(b.clients), append(shardline.Pattern{}, b.pattern...), oneIn(2)
	if selective {
		p[2] = true
	}
	var before, after map[int64]bool
	var firstNew int64
	var ids []int64
	b.locked(func() { before, firstNew = maps.Clone(b.stored), b.next })
	s, err := c.try(0, "scan", p, c.inSteps("scan", p, func(ctx context.Context, step func()) (any, error) {
		for page, err := range b.pages(ctx, c, p) {
			if err != nil {
				return nil, err
			}
			ids = append(ids, page...)
			step()
			b.run.Add("pages scanned", 1)
		}
		return len(ids), nil
	}))
	if err != nil {
		return
	}
	b.locked(func() { after = maps.Clone(b.stored) })
	seen := map[int64]bool{}
	for _, id := range ids {
		if _, wasThere := before[id]; seen[id] || !wasThere && id < firstNew {
			b.run.Violate(verdict.Once, "scans: %s: a scan of %v during %v saw tuple %d twice, or after its take", b.name, p, s, id)
			return
		}
		seen[id] = true
	}
	for id, sure := range before {
		if sure && after[id] && !seen[id] && (!selective || id%4 != 0) {
			b.run.Violate(verdict.Durable, "scans: %s: a scan of %v during %v missed tuple %d, which stayed", b.name, p, s, id)
			return
		}
	}
	b.run.Add("scans", 1)
}

// pages yields the tuples' numbers. An error is the last item.
func (b *scanned) pages(ctx context.Context, c *client, p shardline.Pattern) iter.Seq2[[]int64, error] {
	if b.smallPages {
		return smallPages(ctx, c, p, 1)
	}
	return func(yield func([]int64, error) bool) {
		for batch, err := range c.ScanBatches(ctx, p) {
			var ids []int64
			if err == nil {
				for row := range batch.Rows() {
					ids = append(ids, row.Int(1))
				}
			}
			if !yield(ids, err) {
				return
			}
		}
	}
}

// smallPages is the library's scan with a size of page that it does not offer. It yields one field.
func smallPages(ctx context.Context, c *client, p shardline.Pattern, field int) iter.Seq2[[]int64, error] {
	return pagesOf(ctx, c, p, field, wire.Request{Max: 10 + rand.Uint32N(50)})
}

// pagesOf scans with the options in request, and yields one field.
func pagesOf(ctx context.Context, c *client, p shardline.Pattern, field int, request wire.Request) iter.Seq2[[]int64, error] {
	return func(yield func([]int64, error) bool) {
		space, pattern, err := c.encode(ctx, p)
		if err != nil {
			yield(nil, err)
			return
		}
		request.Space, request.Pattern = space, pattern
		for page, err := range session.Pages(ctx, request, c.run.session.Start) {
			var ids []int64
			rest := tuple.Rows(page.Tuples)
			if len(rest) != len(page.Tuples) {
				c.run.Add("pages with column blocks", 1)
			}
			for len(rest) > 0 {
				var t []byte
				t, rest = tuple.Cut(rest)
				ids = append(ids, int64(tuple.Fields(t, nil)[field].Bits))
			}
			if !yield(ids, err) {
				return
			}
		}
	}
}
