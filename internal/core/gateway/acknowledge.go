package gateway

import "github.com/shardline/shardline/internal/core/shard/command"

// acknowledge goes to the shard that decided a named take: for an open one, that of its last attempt.
type acknowledge struct{ Request }

func (o *acknowledge) start() {
	tell := func(shard uint32) {
		o.call(shard, &command.Acknowledge{Request: o.namedIdentity()}, func(a *command.Answer) { o.conclude(shard, &a.Outcome) })
	}
	if o.directed {
		tell(o.shards[0])
		return
	}
	o.call(o.homeShard(), &command.Home{Request: o.namedIdentity()}, func(a *command.Answer) {
		if home := &a.Outcome; home.Status == command.Done && home.Attempt > 0 {
			tell(home.Shard)
		} else {
			o.conclude(0, home)
		}
	})
}
