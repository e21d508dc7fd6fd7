package gateway

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// moveRecall is a named move whose target no longer exists. It moves nothing, and gives the answer that its name has, if any.
type moveRecall struct{ Request }

func (o *moveRecall) start() {
	if o.span.IsDirected() {
		o.ask(o.span.Home(), &command.Close{Request: o.identity(), Ending: command.Cancelled})
	} else {
		o.findLastAttempt()
	}
}

func (o *moveRecall) findLastAttempt() {
	o.call(o.homeShard(), &command.Home{Request: o.namedIdentity()}, func(a *command.Answer) {
		switch home := &a.Outcome; {
		case home.Status != command.Done || home.Directed:
			o.conclude(0, home)
		case home.Attempt == 0:
			o.failWithoutTarget()
		default:
			last := o.namedIdentity()
			last.Attempt = home.Attempt
			o.ask(home.Shard, &command.Close{Request: last, Ending: command.Missed})
		}
	})
}

func (o *moveRecall) ask(shard uint32, c *command.Close) {
	o.call(shard, c, func(a *command.Answer) {
		switch a.Outcome.Status {
		case c.Ending:
			o.failWithoutTarget()
		case command.Wide:
			o.findLastAttempt()
		default:
			o.conclude(shard, &a.Outcome)
		}
	})
}

func (o *moveRecall) failWithoutTarget() {
	o.fail(errcode.New(errcode.NoSpace, "there is no space %.64q; make it with: shardline space create", o.Body))
}
