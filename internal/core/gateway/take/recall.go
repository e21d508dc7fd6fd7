package take

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// moveRecall is a named move whose target no longer exists. It moves nothing, and gives the answer that its name has, if any.
type moveRecall struct{ kernel.Request }

func (o *moveRecall) Start() {
	if o.Span.IsDirected() {
		o.ask(o.Span.Home(), &command.Close{Request: o.Identity(), Ending: command.Cancelled})
	} else {
		o.findLastAttempt()
	}
}

func (o *moveRecall) findLastAttempt() {
	o.Call(o.HomeShard(), &command.Home{Request: o.NamedIdentity()}, func(a *command.Answer) {
		switch home := &a.Outcome; {
		case home.Status != command.Done || home.Directed:
			o.Conclude(0, home)
		case home.Attempt == 0:
			o.failWithoutTarget()
		default:
			last := o.NamedIdentity()
			last.Attempt = home.Attempt
			o.ask(home.Shard, &command.Close{Request: last, Ending: command.Missed})
		}
	})
}

func (o *moveRecall) ask(shard uint32, c *command.Close) {
	o.Call(shard, c, func(a *command.Answer) {
		switch a.Outcome.Status {
		case c.Ending:
			o.failWithoutTarget()
		case command.Wide:
			o.findLastAttempt()
		default:
			o.Conclude(shard, &a.Outcome)
		}
	})
}

func (o *moveRecall) failWithoutTarget() {
	o.Fail(errcode.New(errcode.NoSpace, "there is no space %.64q; make it with: shardline space create", o.Body))
}
