package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// fanIn is one group of jobs, in bags that no other is using.
type fanIn struct {
	run     *Run
	clients []*client
	name    string
	round   int64
}

func startGroups(r *Run) (audit func()) {
	const owners = 4
	var groups []*fanIn
	for i := range owners {
		f := &fanIn{run: r, clients: withHTTP(r.plain), name: fmt.Sprint("group-", i)}
		groups = append(groups, f)
		r.repeat(r.OpsPerSecond/1000, func() {
			f.round++
			members := 1 + rand.IntN(5)
			f.write(members)
			f.end(members, rand.IntN(2))
			r.Add("groups", 1)
		})
	}
	return func() {
		for _, f := range groups {
			if counts := r.plain[0].count(f.anyLastJob()); counts != (shardline.Counts{}) {
				r.Violate(verdict.Once, "%s: last jobs %+v are left after all were taken", f.name, counts)
			}
		}
	}
}

func (f *fanIn) anyMember() shardline.Pattern {
	return shardline.Pattern{f.name + " member", shardline.Int}
}
func (f *fanIn) anyLastJob() shardline.Pattern {
	return shardline.Pattern{f.name + " last", shardline.Int}
}
func (f *fanIn) result() shardline.Tuple { return shardline.Tuple{f.name + " result", f.round} }

func (f *fanIn) write(count int) {
	var members []shardline.Tuple
	for i := range int64(count) {
		members = append(members, shardline.Tuple{f.name + " member", i})
	}
	s := schedule{priority: rand.IntN(priorities), then: shardline.Tuple{f.name + " last", f.round}}
	if c := pick(f.clients); oneIn(2) {
		c.outScheduled(members, s)
	} else {
		c.finishWith(f.name, effects{outs: members, schedule: s})
	}
}

// end cancels some members, and finishes the others at once, while a take and a wait watch.
func (f *fanIn) end(members, cancelled int) {
	var claims []*claim
	c := pick(f.clients)
	for range members - cancelled {
		held, _ := c.claimStored(f.anyMember())
		claims = append(claims, held)
	}
	if early, _ := pick(f.clients).rdp(f.anyLastJob()); early != nil {
		f.run.Violate(verdict.NotEarly, "%v appeared before any member had ended", early)
	}
	pick(f.clients).cancel(f.anyMember(), cancelled)

	var steps sync.WaitGroup
	steps.Go(func() { f.awaitLastJob(len(claims)) })
	steps.Go(f.awaitMembers)
	for _, held := range claims {
		c.end("finish", held, effects{outs: []shardline.Tuple{f.result()}})
	}
	paid := c.owe("last job", f.anyLastJob())
	steps.Wait()
	paid()
	if last, _ := c.inp(f.anyLastJob()); last == nil || last.Int(1) != f.round {
		f.run.Violate(verdict.Once, "%s: the last job of round %d is %v", f.name, f.round, last)
	}
}

func (f *fanIn) awaitLastJob(results int) {
	c := pick(f.clients)
	_, err := c.try(0, "rd", f.anyLastJob(), func(ctx context.Context) (any, error) { return c.door.match(ctx, "rd", f.anyLastJob(), 0, "") })
	if counts := c.count(shardline.Pattern(f.result())); err == nil && counts.Waiting != int64(results) {
		f.run.Violate(verdict.NotEarly, "%s: the last job of round %d came with %d of %d results", f.name, f.round, counts.Waiting, results)
	}
}

func (f *fanIn) awaitMembers() {
	c := pick(f.clients)
	waited, err := c.try(0, "wait", f.anyMember(), func(ctx context.Context) (any, error) { return nil, c.door.wait(ctx, f.anyMember(), nil) })
	if last, _ := c.rdp(f.anyLastJob()); err == nil && last == nil {
		f.run.Violate(verdict.OneResult, "%s: a wait ended during %v, before the last job had appeared", f.name, waited)
	}
}
