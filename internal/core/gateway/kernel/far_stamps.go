package gateway

import "github.com/shardline/shardline/internal/core/shard/command"

// A node that has just started knows only its own calendar, and the cluster's clock may be far ahead of that.
// So a stamp is judged only once the leaders have been heard. Each answer brings its leader's clock.

// clockCheck stands in for the operation of a write whose stamp seems too far ahead. A cancel takes effect at the write's start.
type clockCheck struct {
	*Request
	write      operation
	unanswered uint32
}

// checkClock admits a write as soon as some leader's clock explains its stamp, and refuses it if none does.
func (r *Request) checkClock() {
	if r.client.charge(r); r.lackOfRoom() != nil {
		r.fail(errFarStamp)
		return
	}
	r.operation = &clockCheck{Request: r, write: r.operation}
	r.operation.start()
}

func (c *clockCheck) start() {
	c.unanswered = c.gateway.cluster.View().Shards
	for shard := range c.unanswered {
		c.call(shard, &command.CheckLeader{}, c.hear)
	}
}

func (c *clockCheck) hear(*command.Answer) {
	r := c.Request
	switch c.unanswered--; {
	case r.Stamp <= r.gateway.latestStamp():
		r.withdrawCalls()
		r.refund()
		r.operation = c.write
		r.client.admit(r)
	case c.unanswered == 0:
		r.fail(errFarStamp)
	}
}
