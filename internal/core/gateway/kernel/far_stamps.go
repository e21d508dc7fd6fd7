package kernel

import "github.com/shardline/shardline/internal/core/shard/command"

// A node that has just started knows only its own calendar, and the cluster's clock may be far ahead of that.
// So a stamp is judged only once the leaders have been heard. Each answer brings its leader's clock.

// clockCheck stands in for the operation of a write whose stamp seems too far ahead. A cancel takes effect at the write's start.
type clockCheck struct {
	*Request
	write      Operation
	unanswered uint32
}

// checkClock admits a write as soon as some leader's clock explains its stamp, and refuses it if none does.
func (r *Request) checkClock() {
	if r.Client.charge(r); r.lackOfRoom() != nil {
		r.Fail(ErrFarStamp)
		return
	}
	r.operation = &clockCheck{Request: r, write: r.operation}
	r.operation.Start()
}

func (c *clockCheck) Start() {
	c.unanswered = c.Gateway.Cluster.View().Shards
	for shard := range c.unanswered {
		c.Call(shard, &command.CheckLeader{}, c.hear)
	}
}

func (c *clockCheck) hear(*command.Answer) {
	r := c.Request
	switch c.unanswered--; {
	case r.Stamp <= r.Gateway.LatestStamp():
		r.WithdrawCalls()
		r.refund()
		r.operation = c.write
		r.Client.admit(r)
	case c.unanswered == 0:
		r.Fail(ErrFarStamp)
	}
}
