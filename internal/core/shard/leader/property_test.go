package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// TestAShardBehavesLikeTheModel runs random commands, retries, checkpoints and restarts.
func TestAShardBehavesLikeTheModel(t *testing.T) {
	for seed := range uint64(36) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p := &property{rig: newRig(t, seed), model: &model{claims: map[uint64]job{}, answers: map[string][]item{}}}
			p.schedules = seed >= 12
			for range 2500 {
				p.step()
			}
			require.Equal(t, p.model.far, p.far.items)
		})
	}
}

type property struct {
	*rig
	model   *model
	serial  int64
	secrets []uint64
	retries []func()
	// merged are the requests of the last merged Settle, which the next one repeats.
	merged []settlement
	// schedules is set if the run uses priorities, delays and moves once it has version 2.
	schedules bool
}

func (p *property) query(anyKey bool) query {
	q := query{[]string{"a", "b"}[p.random.IntN(2)], p.random.Int64N(4)}
	if anyKey && p.random.IntN(2) == 0 {
		q.key = min(-1, 1-p.random.Int64N(6))
	}
	return q
}

func (p *property) schedulesOneIn(n int) bool {
	return p.schedules && p.random.IntN(n) == 0
}

func (p *property) priority() uint8 { return []uint8{0, 1, 5, 9}[p.random.IntN(4)] }

// repeat runs a take until it finds nothing, and counts what it took.
func (p *property) repeat(take *command.Take) (total int) {
	for {
		count := p.do(p.request(take)).Outcome.Count
		if count == 0 {
			return total
		}
		total += int(count)
	}
}

// steer lets time pass, cancels delayed tuples, or moves tuples.
func (p *property) steer(q query) {
	m, take := p.model, &command.Take{IfNone: command.Probe, Pattern: q.pattern(), Max: 3}
	switch p.random.IntN(3) {
	case 0:
		p.pass(2*modelDelay, env.TickInterval)
		m.promote()
	case 1:
		take.Area = wire.Delayed
		require.Len(p.t, takeFrom(&m.delayed, q, 1000), p.repeat(take))
	default:
		priority := p.priority()
		take.Area, take.Move, take.Max = wire.Waiting.Except(priority), &command.Move{Space: space, Priority: &priority}, 1000
		// A move takes returned jobs first, as any take does.
		slices.SortStableFunc(m.waiting, func(a, b job) int {
			ahead := func(j job) bool { return j.returned && q.matches(j) && j.priority != priority }
			if a.priority != b.priority || ahead(a) == ahead(b) {
				return int(b.priority) - int(a.priority)
			} else if ahead(a) {
				return -1
			}
			return 1
		})
		require.Equal(p.t, m.move(q, priority), p.repeat(take))
	}
}

func (p *property) items() (items []item) {
	for range 1 + p.random.IntN(4) {
		q := p.query(false)
		p.serial += 1000
		it := item{q.tag, q.key, p.serial}
		if p.schedulesOneIn(2) {
			it = it.with(p.priority())
		}
		if p.schedulesOneIn(8) {
			it = it.delayed()
		}
		items = append(items, it)
	}
	return items
}

// change runs a request under a library ID or a name, and keeps it to be retried.
func (p *property) change(c command.Command, expect func(*command.Answer) []item) {
	c = p.request(c)
	id := fmt.Sprint(requestsOf(c)[0].Client)
	if p.random.IntN(2) == 0 {
		c = withName(id, c)
	}
	run := func() {
		answer := p.do(c)
		require.Equal(p.t, p.model.once(id, func() []item { return expect(answer) }), itemsOf(answer))
	}
	run()
	p.retries = append(p.retries, run)
}

func (p *property) step() {
	m, q := p.model, p.query(true)
	if p.schedulesOneIn(25) {
		p.steer(q)
	}
	take := &command.Take{IfNone: command.Probe, Pattern: q.pattern()}
	switch p.random.IntN(16) {
	case 0, 1, 2:
		items := p.items()
		p.change(outOf(items...), func(*command.Answer) []item { return m.out(items...) })
	case 3, 4:
		take.Max = 1 + p.random.Uint32N(5)
		p.change(take, func(*command.Answer) []item { return m.take(q, int(take.Max)) })
	case 5, 6, 7:
		take.Lease = &wire.Lease{Tries: modelTries, Millis: uint64(time.Hour.Milliseconds())}
		p.change(take, func(a *command.Answer) []item {
			p.secrets = append(p.secrets, a.Outcome.Secret)
			return m.claim(q, a.Outcome.Secret)
		})
	case 8, 9, 10:
		if p.random.IntN(2) == 0 {
			p.endClaims()
		} else {
			p.endClaim()
		}
	case 11:
		add := wire.Update{Kind: wire.Add, Pattern: q.pattern(), Field: 2, Operand: encode(3), Initial: encode(q.tag, q.lowestKey(), 0)}
		p.change(&command.Update{Update: add},
			func(*command.Answer) []item { return m.add(q, 3) })
	case 12:
		if len(p.retries) > 0 {
			p.retries[p.random.IntN(len(p.retries))]()
		}
	case 13:
		p.compareReads(q)
	case 14:
		if p.random.IntN(4) == 0 {
			take.Area, take.Requeue, take.Max = wire.Parked, true, 1000
			require.Equal(p.t, m.requeue(q), p.repeat(take))
		}
	default:
		switch p.random.IntN(10) {
		case 0:
			p.restart()
		case 1, 2:
			p.checkpoint()
		}
	}
}

func (p *property) endClaim() {
	if len(p.secrets) == 0 {
		return
	}
	secret, ending := p.recentClaim(), []wire.Ending{wire.EndFinish, wire.EndRelease, wire.EndFail}[p.random.IntN(3)]
	c := settleOne(ending, secret)
	delayed := p.schedulesOneIn(3)
	if delayed {
		c.Groups[0].DelayMillis = uint64(modelDelay.Milliseconds())
	}
	var results []item
	if ending == wire.EndFinish {
		results = p.items()
		c = settleOne(ending, secret, parcels(results...)...)
	}
	p.change(c, func(a *command.Answer) []item {
		held := p.model.end(secret, ending, delayed)
		require.Equal(p.t, held, a.Outcome.Status == command.Done)
		if held {
			p.model.out(results...)
		}
		return nil
	})
}

func (p *property) recentClaim() uint64 {
	return p.secrets[len(p.secrets)-1-p.random.IntN(min(len(p.secrets), 6))]
}

// endClaims sends one request of several groups, or several requests of one among older ones.
func (p *property) endClaims() {
	if len(p.secrets) == 0 {
		return
	}
	var groups []group
	var lost []uint32
	var results []item
	for i := range 1 + p.random.Uint32N(4) {
		g := endOf(wire.Ending(1+p.random.IntN(4)), p.recentClaim())
		if g.ending == wire.EndFinish {
			g.near, g.far = p.items(), slices.Concat(p.items(), farResults(p.serial)[:p.random.IntN(20)])
		}
		if !p.model.end(g.claims[0], g.ending, false) {
			lost = append(lost, i)
		} else {
			p.model.far = append(p.model.far, g.far...)
			results = append(results, g.near...)
		}
		groups = append(groups, g)
	}
	p.model.out(results...)
	if p.random.IntN(2) == 0 {
		p.change(pack(nil, p.batch(0, groups...)), func(a *command.Answer) []item {
			require.Equal(p.t, lost, a.Outcome.LostGroups)
			return nil
		})
		return
	}
	var requests []settlement
	for _, g := range groups {
		requests = append(requests, settlement{p.newID(), []group{g}, 0, true})
	}
	answer := p.do(pack(nil, slices.Concat(requests, p.merged)...))
	for i := range requests {
		require.Equal(p.t, slices.Contains(lost, uint32(i)), answer.OutcomeOf(i).Status == command.Refused)
	}
	p.merged = requests
}

func (p *property) compareReads(q query) {
	waiting := matching(p.model.waiting, q)
	read := p.do(&command.Read{Query: queryOf(q.pattern()), IfNone: command.Probe})
	if len(waiting) == 0 {
		require.Equal(p.t, command.None, read.Outcome.Status)
	} else {
		require.Equal(p.t, waiting[:1], itemsOf(read))
	}

	count := p.do(&command.Count{Query: queryOf(q.pattern())})
	require.Equal(p.t,
		[]int{len(waiting), p.model.claimed(q), len(matching(p.model.parked, q)), len(matching(p.model.delayed, q))},
		[]int{int(count.Outcome.Count), int(count.Claimed), int(count.Parked), int(count.Delayed)})

	// A watch that has been told Dry stays, and is answered later.
	watch := p.do(&command.Watch{Query: queryOf(q.pattern()), InProgress: true})
	if len(waiting)+p.model.claimed(q)+len(matching(p.model.delayed, q)) > 0 {
		require.Equal(p.t, command.Done, watch.Outcome.Status)
	}

	p.compareTop(q, waiting)

	scan := command.Scan{Query: queryOf(q.pattern()), Max: 7}
	require.Equal(p.t, waiting, p.scan(scan))
	scan.Split, scan.Max = true, 3
	require.Equal(p.t, waiting, p.scan(scan))
}

// scan returns all that follows the command's cursor.
func (p *property) scan(scan command.Scan) []item {
	page := p.do(&scan)
	scanned, rest := itemsOf(page), slices.Concat([][]byte{page.Cursor}, page.Later)
	for _, scan.Cursor = range rest {
		if len(scan.Cursor) > 0 {
			scanned = append(scanned, p.scan(scan)...)
		}
	}
	return scanned
}
