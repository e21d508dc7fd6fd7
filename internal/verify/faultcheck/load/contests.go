package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// contest is round after round in which a few entries compete for one best-score tuple,
// by updates and by finishes. Whatever is acknowledged must show at once through every
// gateway, and nothing may ever show of a finish that is refused. Each round starts from
// the worst score, so a gateway that remembers the last best is wrong.
type contest struct {
	run     *Run
	clients []*client
	name    string
	// kind is keepMax or keepMin, and sign turns an entry's rank into its score.
	kind string
	sign float64
	// In a keyed space, these tags place a job and its result by their numbers.
	jobTag, resultTag string
	round             int64
	*scoreboard
}

const contestEntries = 6

func startContests(r *Run) (audit func()) {
	const contests, requestsPerRound = 8, 64
	for i := range contests {
		name := fmt.Sprint("contest-", i)
		c := &contest{run: r, clients: withHTTP(r.plain), name: name, kind: keepMax, sign: 1, jobTag: name + "-job", resultTag: name + "-result"}
		if i%2 == 0 {
			c.clients, c.jobTag, c.resultTag = withHTTP(r.keyed), jobTag, resultTag
		}
		if i%4 >= 2 {
			c.kind, c.sign = keepMin, -1
		}
		r.repeat(r.OpsPerSecond/4/contests/requestsPerRound, c.play)
	}
	return func() {}
}

func (c *contest) best(rank int64) shardline.Tuple {
	return shardline.Tuple{c.name + "-best", c.sign * float64(rank), c.round}
}

func (c *contest) anyBest() shardline.Pattern {
	return shardline.Pattern{c.name + "-best", shardline.Float, shardline.Int}
}

func (c *contest) anyDone() shardline.Pattern {
	return shardline.Pattern{c.name + "-done", shardline.Int}
}

func (c *contest) anyResult() shardline.Pattern {
	return shardline.Pattern{c.resultTag, shardline.Int, c.name}
}

// ticket is a number for this round's entry that no other round has.
func (c *contest) ticket(rank int64) int64 { return c.round*100 + rank }

func (c *contest) result(rank int64) shardline.Tuple {
	return shardline.Tuple{c.resultTag, c.ticket(rank), c.name}
}

func (c *contest) keepBest(rank int64) update {
	return update{kind: c.kind, pattern: c.anyBest(), field: 1, tuple: c.best(rank), initial: c.best(0)}
}

// rankOf is negative for a tuple of another round.
func (c *contest) rankOf(best shardline.Tuple) int64 {
	switch {
	case best == nil:
		return 0
	case best[2] != c.round:
		return -1
	}
	return int64(c.sign * best[1].(float64))
}

func (c *contest) play() {
	c.scoreboard = &scoreboard{Verdict: c.run.Verdict, name: fmt.Sprintf("%s, round %d", c.name, c.round)}
	var entries sync.WaitGroup
	shared := pick(c.clients) // so that a gateway has updates to combine
	for _, rank := range rand.Perm(99)[:contestEntries] {
		entrant, enter := pick([]*client{shared, pick(c.clients)}), pick([]func(*client, int64){c.update, c.finish, c.finish})
		entries.Go(func() { enter(entrant, int64(rank+1)) })
	}
	entries.Wait()
	c.close(pick(c.clients))
	c.run.Add("rounds of contests", 1)
}

func (c *contest) update(entrant *client, rank int64) {
	least := c.standing().best
	now, changed, s := entrant.update(c.keepBest(rank))
	what := fmt.Sprintf("client %d's update with rank %d during %v", entrant.number, rank, s)
	if changed != (c.rankOf(now) == rank) {
		c.Violate(verdict.Linearizable, "%s: %s gave %v, changed: %t", c.scoreboard.name, what, now, changed)
	}
	c.sawBest(what, max(least, rank), c.rankOf(now))
	c.updated(rank)
	c.readBest()
}

// work returns a job, the effects of its finish, and what those add to the jobs done. In a
// keyed space, the keep-best is mostly the only effect on another shard than the job's,
// which a gateway may settle by a shared read.
func (c *contest) work(rank int64) (job shardline.Tuple, e effects, adds int64) {
	e.outs = []shardline.Tuple{c.result(rank)}
	if c.jobTag == jobTag && !oneIn(3) {
		e.updates = []update{c.keepBest(rank)}
		c.run.Add("finishes whose only far effect is a keep-best", 1)
		return shardline.Tuple{c.jobTag, c.ticket(rank), c.name + "-job"}, e, 0
	}
	done := update{kind: add, pattern: c.anyDone(), field: 1, delta: 1, initial: shardline.Tuple{c.anyDone()[0], 0}}
	e.updates = []update{done, c.keepBest(rank)}
	return shardline.Tuple{c.jobTag, c.ticket(rank) + 1e9, c.name}, e, 1
}

// finish may have a rival, who releases the same claim through another gateway: at
// about the same time, or as soon as the result can be seen, which must be too late.
func (c *contest) finish(entrant *client, rank int64) {
	job, e, adds := c.work(rank)
	entrant.out(job)
	held, _ := entrant.claimStored(shardline.Pattern(job))
	finishing, answered := context.WithCancel(c.run.ctx)
	var rivals sync.WaitGroup
	var released bool
	if oneIn(3) {
		rivals.Go(func() {
			pause(finishing, rand.N(4*time.Millisecond))
			_, released = pick(c.clients).settle("release", held.handedOver(), effects{})
		})
	} else {
		rivals.Go(func() { released = c.releaseOnSight(finishing, held.handedOver(), rank) })
	}
	rivals.Go(func() { c.awaitJob(finishing, job, rank) })
	pause(c.run.ctx, rand.N(4*time.Millisecond))
	s, accepted := entrant.settle("finish", held, e)
	answered()
	if accepted {
		c.finished(rank, adds)
	}
	var reads sync.WaitGroup
	reads.Go(c.readBest)
	reads.Go(c.readDone)
	reads.Go(func() { c.readResult(rank, accepted) })
	reads.Wait()
	rivals.Wait()
	if left, _ := entrant.inp(shardline.Pattern(job)); accepted == released || released != (left != nil) {
		c.Violate(verdict.OneResult, "%s: the finish of %v during %v was accepted: %t, its release: %t, and the bag has %v", c.scoreboard.name, job, s, accepted, released, left)
	}
}

func (c *contest) releaseOnSight(finishing context.Context, held *claim, rank int64) (released bool) {
	rival, result := pick(c.clients), shardline.Pattern(c.result(rank))
	var f found
	rival.until(finishing, "rd", result, func(ctx context.Context) (any, error) { return f.matched(rival.door.match(ctx, "rd", result, 0, "")) })
	if f.Tuple == nil {
		return false
	}
	s, released := rival.settle("release", held, effects{})
	c.run.Add("releases on sight of a result", 1)
	if released {
		c.Violate(verdict.OneResult, "%s: %v was seen, and then its claim was released during %v", c.scoreboard.name, f.Tuple, s)
	}
	return released
}

// awaitJob checks that a wait for a claimed job lasts until its result is stored.
func (c *contest) awaitJob(finishing context.Context, job shardline.Tuple, rank int64) {
	waiter, returned := pick(c.clients[:c.run.Clients]), false
	waiter.until(finishing, "wait", job, func(ctx context.Context) (any, error) {
		err := waiter.Wait(ctx, shardline.Pattern(job), shardline.AllowEmpty()) // A wider pattern has claimed it.
		returned = err == nil
		return nil, err
	})
	if !returned {
		return
	}
	c.run.Add("waits that raced a finish", 1)
	if t, what, answered := c.look(shardline.Pattern(c.result(rank)), false); answered && t == nil {
		c.Violate(verdict.OneResult, "%s: a wait for %v returned, and then %s found none", c.scoreboard.name, job, what)
	}
}

// look reads the tuple that matches p through any gateway, directed or open. If it must be
// there, the read may be one that waits.
func (c *contest) look(p shardline.Pattern, surelyThere bool) (t shardline.Tuple, what string, answered bool) {
	reader, op := c.run.anyGateway(c.clients), "rdp"
	if surelyThere && oneIn(3) {
		op = "rd"
	}
	if oneIn(4) {
		p = slices.Clone(p)
		if _, isWildcard := p[1].(shardline.Wildcard); isWildcard {
			p[1] = shardline.Any
		} else {
			p[0] = shardline.String
		}
	}
	var f found
	s, answered := reader.read(op, p, func(ctx context.Context) (any, error) { return f.matched(reader.door.match(ctx, op, p, 0, "")) })
	return f.Tuple, fmt.Sprintf("client %d's %s %v during %v", reader.number, op, p, s), answered
}

func (c *contest) readBest() {
	least := c.standing().best
	if t, what, answered := c.look(c.anyBest(), least > 0); answered {
		c.sawBest(what, least, c.rankOf(t))
	}
}

func (c *contest) readDone() {
	least := c.standing().done
	if t, what, answered := c.look(c.anyDone(), least > 0); answered {
		c.sawDone(what, least, doneIn(t))
	}
}

func doneIn(t shardline.Tuple) int64 {
	if t == nil {
		return 0
	}
	return t[1].(int64)
}

func (c *contest) readResult(rank int64, accepted bool) {
	if t, what, answered := c.look(shardline.Pattern(c.result(rank)), accepted); answered && accepted != (t != nil) {
		c.Violate(verdict.OneResult, "%s: a finish was accepted: %t, and then %s gave %v", c.scoreboard.name, accepted, what, t)
	}
	reader, least := c.run.anyGateway(c.clients), c.standing().results
	var counts shardline.Counts
	if s, answered := reader.read("count", c.anyResult(), func(ctx context.Context) (_ any, err error) {
		counts, err = reader.door.count(ctx, c.anyResult())
		return counts, err
	}); answered && counts.Waiting < least {
		c.Violate(verdict.OneResult, "%s: after %d finishes, client %d counted %d results during %v", c.scoreboard.name, least, reader.number, counts.Waiting, s)
	}
}

// close audits the round, and takes or replaces its best tuple.
func (c *contest) close(judge *client) {
	var results []int64
	judge.drain(c.anyResult(), func(t shardline.Tuple, _ span) { results = append(results, t[1].(int64)-c.ticket(0)) })
	done, _ := judge.inp(c.anyDone())
	best, _ := pick([]func(shardline.Pattern) (shardline.Tuple, span){judge.rdp, judge.inp})(c.anyBest())
	c.audit(c.rankOf(best), doneIn(done), results)
	c.round++
	best, _ = judge.rdp(c.anyBest())
	if best != nil {
		judge.update(update{kind: swap, pattern: c.anyBest(), expected: best, tuple: c.best(0)})
	} else if oneIn(2) {
		judge.out(c.best(0))
	}
}
