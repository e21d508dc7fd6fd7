package shardline

import (
	"context"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// Group is jobs that lead to one more. Then appears exactly once, after every member has been
// cancelled or has finished with its results stored. Until then it counts as a delayed tuple.
type Group struct {
	Members []Tuple
	Then    Tuple
	// AllowParked lets Then appear although some members are parked.
	AllowParked bool
}

// OutGroup writes a group, whole or not at all. [WithPriority] applies to all its jobs, and [WithDelay] to its members.
func (c *Client) OutGroup(ctx context.Context, group Group, opts ...Option) error {
	request, o := wire.Request{Op: wire.OpOut}, gather(opts)
	if err := o.apply(&request); err != nil {
		return err
	}
	schedule, _ := o.schedule() // apply has checked it
	e := newEncoder()
	defer e.Release()
	if request.Tuples = e.appendGroup(nil, &group, schedule); e.err != nil {
		return e.err
	}
	_, err := c.space.Call(ctx, &request)
	return err
}

// appendGroup needs a batch that has no spare room in the encoder.
func (e *encoder) appendGroup(batch []byte, group *Group, schedule wire.Schedule) []byte {
	schedule.AllowParked = group.AllowParked
	return schedule.AppendGroup(batch, e.encode(group.Then), e.encodeAll(group.Members, nil))
}
