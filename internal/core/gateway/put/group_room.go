package put

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// An attempt of a wide bag's groups stores some runs and posts the others, which cannot be refused afterwards. So the
// shards that it would post to are asked for room first. If one has none, the attempt is closed on its own shard,
// since only that knows whether another copy has run.

// roomPatience is how long the home's attempt waits for those answers. It may be a repeat, which needs no other shard.
const roomPatience = time.Second

func (o *out) asksForRoom(shard uint32) bool {
	return o.hasGroups() && (shard != o.home() || o.Gateway.Cluster.View().IsListed(o.Space, o.lone))
}

// roomCheck is an attempt that waits for answers. It is emptied when it ends, so that its timer holds no tuples.
type roomCheck struct {
	out     *out
	shard   uint32
	attempt *command.Out
	awaited int
}

func (o *out) sendIfRoom(shard uint32, attempt *command.Out) {
	g, others := o.Gateway, attempt.Parcel.OtherHomes(shard)
	if len(others) == 0 {
		o.sendAttempt(shard, attempt.Attempt, attempt, shard)
		return
	}
	check := &roomCheck{out: o, shard: shard, attempt: attempt, awaited: len(others)}
	if shard == o.home() {
		g.Later(roomPatience*g.Cluster.View().TimeoutScale(), func() { check.end(check.attempt, check.shard) })
	}
	for _, other := range others {
		if shard != o.home() && (o.HasNoRoomFor(other) || g.Links.IsStuck(other) && o.Client.Resends() && !o.Cancel) {
			o.StandBy(other, &command.Standby{})
			return
		}
	}
	for _, other := range others {
		o.Call(other, &command.CheckRoom{}, func(a *command.Answer) { check.hear(other, a) })
	}
}

func (c *roomCheck) hear(other uint32, a *command.Answer) {
	c.awaited--
	switch {
	case c.out == nil:
	case a.Outcome.Code == string(errcode.DiskFull):
		closing := &command.Close{Request: c.attempt.Request, Ending: command.Missed}
		if c.shard == c.out.home() {
			closing.Ending = command.TargetFull
		}
		c.end(closing, other)
	case c.awaited == 0:
		c.end(c.attempt, c.shard)
	}
}

func (c *roomCheck) end(sent command.Command, blamed uint32) {
	ended := *c
	*c = roomCheck{}
	if o := ended.out; o != nil && !o.Ended() {
		o.WithdrawCalls()
		o.sendAttempt(ended.shard, ended.attempt.Attempt, sent, blamed)
	}
}
