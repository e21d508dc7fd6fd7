package load

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// steering is the part of a door that has to do with priorities, delays, rankings and stages.
type steering interface {
	outScheduled(ctx context.Context, tuples []shardline.Tuple, s schedule, id string) error
	top(ctx context.Context, p shardline.Pattern, r shardline.Ranking) ([]shardline.Tuple, error)
	// move goes on until no match is left to change. It counts those that it knows to have moved, even if it fails.
	move(ctx context.Context, p shardline.Pattern, to destination) (int, error)
	wait(ctx context.Context, p shardline.Pattern, after []shardline.Pattern) error
}

type schedule struct {
	priority int
	delay    time.Duration
	// then makes the tuples a group, with this last job.
	then shardline.Tuple
}

func (s schedule) options() (options []shardline.Option) {
	if s.priority > 0 {
		options = append(options, shardline.WithPriority(s.priority))
	}
	if s.delay > 0 {
		options = append(options, shardline.WithDelay(s.delay))
	}
	return options
}

func (s schedule) addTo(body object) object {
	if s.then != nil {
		body["then"] = fields(s.then)
	}
	if s.priority > 0 {
		body["priority"] = s.priority
	}
	if s.delay > 0 {
		body["delay_ms"] = s.delay.Milliseconds()
	}
	return body
}

// destination is where a move puts its matches: in a space unless that is empty, and at a priority unless that is samePriority.
type destination struct {
	space    string
	priority int
}

const samePriority = -1

// interval is a range as a field of a pattern, in a form that either door can send.
type interval struct {
	kind                shardline.Wildcard
	low, high           float64
	aboveLow, belowHigh bool
}

func (v interval) holds(x float64) bool {
	return (x > v.low || x == v.low && !v.aboveLow) && (x < v.high || x == v.high && !v.belowHigh)
}

func (v interval) String() string { return fmt.Sprint(v.forHTTP()) }

func (v interval) forHTTP() object {
	lower, upper := "ge", "le"
	if v.aboveLow {
		lower = "gt"
	}
	if v.belowHigh {
		upper = "lt"
	}
	return object{"any": v.kind.String(), lower: v.low, upper: v.high}
}

func (v interval) forLibrary() shardline.Range {
	lower, upper := shardline.Range.Ge, shardline.Range.Le
	if v.aboveLow {
		lower = shardline.Range.Gt
	}
	if v.belowHigh {
		upper = shardline.Range.Lt
	}
	return upper(lower(shardline.Where(v.kind), v.low), v.high)
}

// withRanges turns a pattern's intervals into the library's ranges.
func withRanges(p shardline.Pattern) shardline.Pattern {
	for i, field := range p {
		if v, ok := field.(interval); ok {
			p = slices.Clone(p)
			p[i] = v.forLibrary()
		}
	}
	return p
}

func (d libraryDoor) outScheduled(ctx context.Context, tuples []shardline.Tuple, s schedule, id string) error {
	options := append(s.options(), shardline.WithID(id))
	if s.then != nil {
		return d.OutGroup(ctx, shardline.Group{Members: tuples, Then: s.then}, options...)
	}
	return d.OutMany(ctx, tuples, options...)
}

func (d libraryDoor) top(ctx context.Context, p shardline.Pattern, r shardline.Ranking) ([]shardline.Tuple, error) {
	return d.Top(ctx, withRanges(p), r)
}

func (d libraryDoor) move(ctx context.Context, p shardline.Pattern, to destination) (int, error) {
	options := []shardline.Option{shardline.ToSpace(to.space)}
	if to.priority != samePriority {
		options = append(options, shardline.WithPriority(to.priority))
	}
	return d.Move(ctx, withRanges(p), options...)
}

func (d libraryDoor) wait(ctx context.Context, p shardline.Pattern, after []shardline.Pattern) error {
	var stages []shardline.Pattern
	for _, stage := range after {
		stages = append(stages, withRanges(stage))
	}
	return d.Wait(ctx, withRanges(p), shardline.After(stages...), shardline.AllowEmpty())
}

func (d httpDoor) outScheduled(ctx context.Context, tuples []shardline.Tuple, s schedule, id string) error {
	_, err := d.call(ctx, "out", id, s.addTo(object{"tuples": listOf(tuples)}))
	return err
}

func (d httpDoor) top(ctx context.Context, p shardline.Pattern, r shardline.Ranking) (best []shardline.Tuple, _ error) {
	reply, err := d.call(ctx, "top", "", object{"pattern": fields(p), "field": r.Field, "max": r.Max, "lowest": r.Lowest})
	for _, t := range reply.Tuples {
		best = append(best, shardline.Tuple(t))
	}
	return best, err
}

func (d httpDoor) move(ctx context.Context, p shardline.Pattern, to destination) (moved int, _ error) {
	for {
		n, err := d.moveBatch(ctx, p, to)
		moved += n
		if n == 0 {
			return moved, err
		}
	}
}

func (d httpDoor) moveBatch(ctx context.Context, p shardline.Pattern, to destination) (int, error) {
	body := object{"pattern": fields(p)}
	if to.space != "" {
		body["to_space"] = to.space
	}
	if to.priority != samePriority {
		body["priority"] = to.priority
	}
	reply, err := d.call(ctx, "move", "", body)
	return reply.Moved, err
}

func (d httpDoor) wait(ctx context.Context, p shardline.Pattern, after []shardline.Pattern) error {
	stages := []fields{}
	for _, stage := range after {
		stages = append(stages, fields(stage))
	}
	_, err := d.call(ctx, "wait", "", object{"pattern": fields(p), "after": stages, "allow_empty": true})
	return err
}

// outScheduled stores each tuple once, even if some of their shards refuse them at first.
func (c *client) outScheduled(tuples []shardline.Tuple, s schedule) {
	var id string
	if len(tuples) > 1 {
		id = newName()
	}
	c.insist("out many", []any{len(tuples), tuples[0][:len(tuples[0])-1], s}, func(ctx context.Context) (any, error) {
		return nil, c.door.outScheduled(ctx, tuples, s, id)
	})
}

// A move or cancel makes request after request, and each is owed at once. One that went on for ever would
// pass that, so its end is owed too, after timePerTuple for each tuple: a request may find only one.
const timePerTuple = 250 * time.Millisecond

// insistInSteps is insist for a request that is many, one after another, on at most this many tuples. Each is owed at once.
func (c *client) insistInSteps(most int, op string, argument any, do func(ctx context.Context, step func()) (any, error)) {
	c.insistAfter(time.Duration(most)*timePerTuple, op, argument, c.inSteps(op, argument, do))
}

// move runs a move of at most this many tuples to its end. The library hides its batches, so it gets
// only moves whose steps can be seen from outside, or that have one. The others go through the run's session.
func (c *client) move(p shardline.Pattern, to destination, most int) (moved int) {
	if d, ok := c.door.(httpDoor); ok {
		for n := -1; n != 0; {
			c.insist("move", []any{p, to}, func(ctx context.Context) (_ any, err error) {
				n, err = d.moveBatch(ctx, p, to)
				moved += n
				return n, err
			})
			if moved > most { // so it might never end
				c.run.Violate(verdict.Linearizable, "a move of %v to %v over HTTP has changed %d of %d tuples", p, to, moved, most)
				break
			}
		}
		return moved
	}
	if (to.space != "" || most <= 1) && oneIn(2) {
		c.insistInSteps(most, "move", []any{p, to}, func(ctx context.Context, step func()) (any, error) {
			defer c.watchMatchesLeave(ctx, p, most, step)()
			n, err := c.door.move(ctx, p, to)
			moved += n
			return n, err
		})
		return moved
	}
	c.insistInSteps(most, "move", []any{p, to}, func(ctx context.Context, step func()) (_ any, err error) {
		var request wire.Request
		if to.priority != samePriority {
			request.ToPriority = new(uint8(to.priority))
		}
		request.Space, request.Pattern, err = c.encode(ctx, withRanges(p))
		if err == nil && to.space != "" {
			request.ToSpace, err = c.run.session.SpaceID(ctx, to.space)
		}
		if err != nil {
			return nil, err
		}
		n, err := c.run.session.Move(ctx, request, step)
		moved += n
		return n, err
	})
	return moved
}

// watchMatchesLeave calls step whenever p has fewer matches than before, until stop returns.
func (c *client) watchMatchesLeave(ctx context.Context, p shardline.Pattern, most int, step func()) (stop func()) {
	const period = 200 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		left := int64(most)
		for pause(ctx, period); ctx.Err() == nil; pause(ctx, period) {
			if counts, err := c.door.count(ctx, p); err == nil && counts.Waiting < left {
				left = counts.Waiting
				step()
			}
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

// cancel runs the code of `shardline cancel`, on at most this many tuples.
func (c *client) cancel(p shardline.Pattern, most int) (removed int) {
	c.insistInSteps(most, "cancel", p, func(ctx context.Context, step func()) (any, error) {
		space, pattern, err := c.encode(ctx, withRanges(p))
		if err != nil {
			return nil, err
		}
		var stepping sync.Mutex
		remover := bulk.Space{Session: c.run.session, ID: space, MaxWait: time.Hour, AfterBatch: func() {
			stepping.Lock()
			defer stepping.Unlock()
			step()
		}}
		n, err := remover.RemoveAll(ctx, wire.Waiting, pattern)
		removed += int(n)
		return n, err
	})
	return removed
}

// finishWith makes a job of its own, and finishes it with these effects.
func (c *client) finishWith(name string, e effects) {
	job := shardline.Tuple{name + " job"}
	c.out(job)
	held, _ := c.claimStored(shardline.Pattern(job))
	c.end("finish", held, e)
}

// end settles a claim from claimStored, which cannot have run out.
func (c *client) end(op string, held *claim, e effects) span {
	s, accepted := c.settle(op, held, e)
	if !accepted {
		c.run.Violate(verdict.FullLease, "client %d's %s of %.200s during %v found its claim lost", c.number, op, fmt.Sprint(held.tuple), s)
	}
	return s
}

// layout is one way to place the tuples of a workload, which begin (first field, key, ...).
type layout struct {
	kind    string
	clients []*client
	// first gives the first field that goes with a key.
	first func(key int64) any
	// anyFirst matches them all.
	anyFirst any
}

// layouts puts tuples in one bag, in a bag for each key, and in a keyed space.
func (r *Run) layouts(tag string) []layout {
	return []layout{
		{"directed", withHTTP(r.plain), func(int64) any { return tag }, tag},
		{"open", withHTTP(r.plain), func(key int64) any { return key }, shardline.Int},
		{"keyed", withHTTP(r.keyed), func(int64) any { return keyedItem }, keyedItem},
	}
}
