package gateway

import "github.com/shardline/shardline/internal/core/shard/command"

// acknowledge goes to the shard that decided a named take: for an open one, that of its last attempt.
func (t *task) acknowledge() {
	tell := func(shard uint32) {
		t.call(shard, &command.Acknowledge{Request: t.name()}, func(a *command.Answer) { t.conclude(shard, &a.Outcome) })
	}
	if t.directed {
		tell(t.shards[0])
		return
	}
	t.call(t.homeShard(), &command.Home{Request: t.name()}, func(a *command.Answer) {
		if home := &a.Outcome; home.Status == command.Done && home.Attempt > 0 {
			tell(home.Shard)
		} else {
			t.conclude(0, home)
		}
	})
}
