package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// parameter is a tuple that one writer changes in every way there is, and that is read
// through every gateway. A read just before each change and an equal one just after
// give a gateway that shares or remembers answers its best chance to be stale.
type parameter struct {
	*register
	run     *Run
	clients []*client
	// A tuple is its prefix and its version.
	prefix shardline.Tuple
	open   shardline.Pattern
	// spent is a claim that has been finished, or nil.
	spent *claim
}

func startParameters(r *Run) (audit func()) {
	const parameters, requestsPerStep = 12, 10
	for i := range parameters {
		name := fmt.Sprint("parameter-", i)
		p := &parameter{register: &register{Verdict: r.Verdict, name: name, gap: -1}, run: r}
		if i%3 == 0 {
			p.clients, p.prefix, p.open = r.keyed, shardline.Tuple{keyedItem, int64(i), name}, shardline.Pattern{keyedItem, shardline.Int, name, shardline.Int}
		} else {
			p.clients, p.prefix, p.open = r.plain, shardline.Tuple{int64(i), name}, shardline.Pattern{shardline.Int, name, shardline.Int}
		}
		p.clients = withHTTP(p.clients)
		p.clients[0].out(p.with(int64(0)))
		r.repeat(r.OpsPerSecond/5/parameters/requestsPerStep, p.step)
	}
	return func() {}
}

func (p *parameter) with(last any) []any { return append(p.prefix[:len(p.prefix):len(p.prefix)], last) }

func (p *parameter) step() {
	c, version := pick(p.clients), p.version()
	directed, field := p.with(shardline.Int), len(p.prefix)
	expect := func(op string, t shardline.Tuple, version int64, s span) {
		if t == nil || t[field] != version {
			p.Violate(verdict.Linearizable, "%s: its only writer's %s during %v gave %v, not version %d", p.name, op, s, t, version)
		}
	}
	switch rand.IntN(5) {
	case 0:
		p.change(version+1, func() { t, s := c.inp(directed); expect("take", t, version, s) })
		p.change(version+2, func() { c.out(p.with(version + 2)) })
	case 1:
		var held *claim
		p.change(version+1, func() {
			var s span
			held, s = c.claimStored(directed)
			expect("claim", held.tuple, version, s)
		})
		p.change(version+2, func() { p.finish(c, held, effects{outs: []shardline.Tuple{p.with(version + 2)}}) })
	case 2:
		// The update would lose to the version that is taken. An equal finish, which is sure to
		// be refused, makes c's gateway look at that version just before.
		job := shardline.Tuple{p.name + "-job"}
		c.out(job)
		held, _ := c.claimStored(shardline.Pattern(job))
		create := effects{updates: []update{{kind: keepMin, pattern: directed, field: field, tuple: p.with(version + 2), initial: p.with(version + 2)}}}
		p.change(version+1, func() {
			p.finishAgain(c, create)
			t, s := pick(p.clients).inp(directed)
			expect("take", t, version, s)
		})
		p.change(version+2, func() { p.finish(c, held, create) })
	default:
		u := update{kind: pick([]string{add, keepMax, swap}), pattern: directed, field: field, delta: 2, tuple: p.with(version + 2), expected: p.with(version)}
		p.change(version+2, func() { t, _, s := c.update(u); expect(u.kind, t, version+2, s) })
	}
}

func (p *parameter) finish(c *client, held *claim, e effects) {
	if s, accepted := c.settle("finish", held, e); !accepted {
		p.Violate(verdict.FullLease, "%s: a finish during %v found its claim lost", p.name, s)
	}
	p.spent = held.handedOver()
}

func (p *parameter) finishAgain(c *client, e effects) {
	if spent := p.spent; spent != nil {
		p.run.running.Go(func() {
			if s, accepted := c.settle("finish", spent, e); accepted {
				p.Violate(verdict.OneResult, "%s: a claim was finished a second time during %v", p.name, s)
			}
		})
	}
}

// change lets write move the parameter to a state, between reads.
func (p *parameter) change(state int64, write func()) {
	watched, readers := p.newRead(), 1
	if oneIn(16) {
		readers = 24 // a gateway may treat a popular pattern in its own way
	}
	for range readers {
		p.run.running.Go(watched)
		pause(p.run.loading, rand.N(time.Millisecond))
	}
	p.begin(state)
	write()
	p.reached(state)
	for _, read := range []func(){watched, p.newRead(), p.newRead()} {
		p.run.running.Go(read)
	}
}

// newRead chooses a gateway, an operation and a pattern.
func (p *parameter) newRead() (read func()) {
	c, op, open := p.run.anyGateway(p.clients), pick([]string{"rd", "rdp", "rdp", "count"}), oneIn(4)
	pattern := shardline.Pattern(p.with(shardline.Int))
	if open {
		pattern = p.open
	}
	send := c.read
	if op == "rd" {
		send = c.glance
	}
	return func() {
		var f found
		var counts shardline.Counts
		least := p.least()
		s, answered := send(op, pattern, func(ctx context.Context) (_ any, err error) {
			if op != "count" {
				return f.matched(c.door.match(ctx, op, pattern, 0, ""))
			}
			counts, err = c.door.count(ctx, pattern)
			return counts, err
		})
		what := fmt.Sprintf("client %d's %s %v during %v", c.number, op, pattern, s)
		switch {
		case !answered:
			return
		case op == "count":
			p.counted(what, least, counts.Waiting)
		case f.Tuple == nil:
			p.missed(what, least)
		default:
			p.saw(what, least, f.Tuple[len(p.prefix)].(int64))
		}
		p.Add("reads of parameters", 1)
	}
}

// register judges the reads of one tuple with one writer. Its states only grow: an even
// one is the tuple with that version, and an odd one the gap after that version's take.
type register struct {
	*verdict.Verdict
	name string

	mu sync.Mutex
	// floor has been acknowledged or seen, so no read that starts now may be older.
	// begun is the newest state that was asked for, and gap the newest odd one.
	floor, begun, gap int64
}

func (g *register) locked(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f()
}

func (g *register) version() (begun int64) {
	g.locked(func() { begun = g.begun })
	return begun
}

func (g *register) least() (floor int64) {
	g.locked(func() { floor = g.floor })
	return floor
}

func (g *register) begin(state int64) {
	g.locked(func() {
		g.begun = state
		if state%2 == 1 {
			g.gap = state
		}
	})
}

func (g *register) reached(state int64) { g.locked(func() { g.floor = max(g.floor, state) }) }

func (g *register) saw(read string, least, version int64) {
	if most := g.version(); version < least || version > most {
		g.Violate(verdict.Linearizable, "%s: %s gave version %d, in states %d to %d", g.name, read, version, least, most)
	} else {
		g.reached(version)
	}
}

func (g *register) missed(read string, least int64) {
	g.locked(func() {
		if g.gap < least {
			g.Violate(verdict.TrueNone, "%s: %s found none, although it has been there since state %d", g.name, read, least)
		} else {
			g.floor = max(g.floor, least|1)
		}
	})
}

// counted judges only a count that met no change: no other is promised to be exact.
func (g *register) counted(read string, least, count int64) {
	if g.version() == least && count != 1-least%2 {
		g.Violate(verdict.Linearizable, "%s: %s gave %d, in state %d", g.name, read, count, least)
	}
}
