package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// drops fills one space after another, and drops or empties it. A drop that is acknowledged
// must show through every gateway, and one that is abandoned halfway must end by itself.
type drops struct {
	*Run
	rounds int
	// begun are the spaces that lost a tuple to an abandoned drop, and may still be listed.
	begun []shardline.SpaceInfo
}

const tuplesToDrop = 8

func startDrops(r *Run) (audit func()) {
	d := &drops{Run: r}
	r.repeat(1, d.round)
	kept, drop := r.ownSpace("kept", nil)
	r.repeat(1, func() { d.emptyTwice(kept) })
	return func() {
		drop()
		d.audit()
	}
}

func (d *drops) round() {
	d.rounds++
	c := pick(d.plain).in(fmt.Sprint(d.plain[0].space, "-", d.rounds))
	var space shardline.SpaceInfo
	c.insist("create space", c.space, func(ctx context.Context) (_ any, err error) {
		space, err = c.CreateSpace(ctx, c.space, nil)
		return space.ID, err
	})
	var tuples []shardline.Tuple
	for i := range tuplesToDrop {
		tuples = append(tuples, shardline.Tuple{i})
	}
	c.insist("out many", tuples, func(ctx context.Context) (any, error) { return nil, c.OutMany(ctx, tuples) })
	emptying := oneIn(3)
	op, end := "drop space", c.DropSpace
	if emptying {
		op, end = "empty space", c.EmptySpace
	}
	send := func(ctx context.Context) (any, error) { return nil, end(ctx, c.space) }
	if !emptying && oneIn(2) {
		if _, err := c.try(briefly(), op, c.space, send); err != nil && d.hasBegun(c) {
			d.Add("drops left to end by themselves", 1)
			d.begun = d.stillListed(append(d.begun, space))
			return
		}
	}
	var rival sync.WaitGroup
	if !emptying && oneIn(2) {
		other := pick(d.plain).in(c.space)
		rival.Go(func() {
			other.insist("empty space", c.space, unlessGone(func(ctx context.Context) (any, error) { return nil, other.EmptySpace(ctx, c.space) }))
		})
	}
	c.insist(op, c.space, unlessGone(send))
	rival.Wait()
	if !emptying && slices.ContainsFunc(d.list(), func(s shardline.SpaceInfo) bool { return s.Name == c.space }) {
		d.Violate(verdict.Linearizable, "the space %s is listed after it was dropped", c.space)
	}
	reader, anyTuple := d.anyGateway([]*client{c}), shardline.Pattern{shardline.Int}
	var f found
	s, answered := reader.read("rdp", anyTuple, unlessGone(func(ctx context.Context) (any, error) {
		return f.matched(reader.door.match(ctx, "rdp", anyTuple, 0, ""))
	}))
	d.Add("spaces dropped or emptied", 1)
	if answered && f.Tuple != nil {
		d.Violate(verdict.Linearizable, "after %s %s, client %d read %v during %v", op, c.space, reader.number, f.Tuple, s)
	}
	if emptying {
		c.insist("drop space", c.space, unlessGone(func(ctx context.Context) (any, error) { return nil, c.DropSpace(ctx, c.space) }))
	}
}

// emptyTwice gives a space a new ID and a tuple, and then empties it through a gateway that may
// be cut off, and so may remember an old ID.
func (d *drops) emptyTwice(c *client) {
	const maxWait = 3 * time.Second
	c.insist("empty space", c.space, func(ctx context.Context) (any, error) { return nil, c.EmptySpace(ctx, c.space) })
	c.insist("out", c.space, unlessGone(func(ctx context.Context) (any, error) { return nil, c.Out(ctx, shardline.Tuple{0}) }))
	other := d.anyGateway([]*client{c})
	s, err := other.try(maxWait, "empty space", c.space, func(ctx context.Context) (any, error) { return nil, other.EmptySpace(ctx, c.space) })
	if err == nil && d.count(c) > 0 {
		d.Violate(verdict.Linearizable, "client %d emptied %s during %v, and its tuple is still there", other.number, c.space, s)
	}
}

// unlessGone lets a request end with "no such space".
func unlessGone(do request) request {
	return func(ctx context.Context) (any, error) {
		answer, err := do(ctx)
		if errors.Is(err, shardline.ErrNoSpace) {
			return err, nil
		}
		return answer, err
	}
}

func (d *drops) hasBegun(c *client) bool { return d.count(c) < tuplesToDrop }

// count is zero for a space that has gone.
func (d *drops) count(c *client) int {
	var counts shardline.Counts
	c.insist("count", c.space, unlessGone(func(ctx context.Context) (_ any, err error) {
		counts, err = c.Count(ctx, shardline.Pattern{shardline.Int})
		return counts, err
	}))
	return int(counts.Waiting)
}

func (d *drops) list() (listed []shardline.SpaceInfo) {
	c := pick(d.plain)
	c.insist("list spaces", nil, func(ctx context.Context) (_ any, err error) {
		listed, err = c.Spaces(ctx)
		return len(listed), err
	})
	return listed
}

func (d *drops) stillListed(spaces []shardline.SpaceInfo) []shardline.SpaceInfo {
	listed := d.list()
	return slices.DeleteFunc(spaces, func(s shardline.SpaceInfo) bool {
		return !slices.ContainsFunc(listed, func(other shardline.SpaceInfo) bool { return other.ID == s.ID })
	})
}

// audit gives each drop its own time, since they are taken up one by one.
func (d *drops) audit() {
	for deadline := d.Now() + verdict.Bound*time.Duration(len(d.begun)); len(d.begun) > 0; pause(d.ctx, 100*time.Millisecond) {
		d.begun = d.stillListed(d.begun)
		if len(d.begun) > 0 && d.Now() > deadline {
			d.Violate(verdict.NoLeftovers, "the drops of %v began, but have not ended", d.begun)
			return
		}
	}
}
