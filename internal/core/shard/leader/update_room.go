package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine/updates"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A client's update needs room under a quota only if it grows, which only the shard with its match can tell. In a wide
// bag, that is a part for a Try, and the home for a round that has found no match. A finish's update needs no room.

// roomMoment is how long a Try or a round waits for room, since finishes may be behind it.
const roomMoment = 2 * env.TickInterval

func (l *leader) goesOnWithoutRoom(since time.Duration) bool {
	return l.now()-since >= roomMoment*l.quotas.view.TimeoutScale()
}

// awaitsRoom sees a call that is about to be logged, and reports whether it has taken the call over. Only now is it
// known whether an update is likely to grow. The replicas hold it to the room that it has got.
func (l *leader) awaitsRoom(c *call) bool {
	q := l.quotas.bySpace[c.Space]
	if q == nil || c.refusal != "" {
		return false
	}
	switch asked := c.Command.(type) {
	case *command.Update:
		if c.quota == nil && l.updateAwaitsRoom(c, asked.Update, q) {
			return true
		}
	case *command.Try:
		if c.quota == nil && l.tryAwaitsRoom(c, asked, q) {
			return true
		}
	case *command.Resolve:
	default:
		return false
	}
	c.LimitGrowth(c.quotaBytes)
	return false
}

func (l *leader) updateAwaitsRoom(c *call, u wire.Update, q *quota) bool {
	if l.machine.Updates.MayPostpone(c.Space, &u) {
		u.Initial = nil
	}
	if bytes := l.growthOf(c, &u); bytes == 0 || l.admitsAtOnce(c, q, bytes) {
		return false
	}
	c.Decision = command.Decision{}
	return true
}

func (l *leader) growthOf(c *call, u *wire.Update) int64 {
	if grows, _ := l.machine.Updates.UpdateGrows(c.Space, u, &c.Decision); grows {
		return command.MostGrowth(u)
	}
	return 0
}

// refuseGrowingTrials has the replicas do that, as on a full disk. That would stop a finish's growing update too, so
// if such updates come first, only they run. The home sends the rest again.
func (l *leader) refuseGrowingTrials(c *call, try *command.Try, refusal string) {
	c.refusal = refusal
	if effects := slices.IndexFunc(try.Trials, func(t command.Trial) bool { return !t.IsEffect }); effects > 0 {
		try.Trials, c.Encoded = try.Trials[:effects], nil
	} else {
		c.DiskFull = true
	}
	l.match.ProposeEffects(&c.matching)
}

// explainRefusals names the quota in the outcomes of a Try.
func (c *call) explainRefusals(outcomes []command.Outcome) {
	for i := range outcomes {
		if c.refusal != "" && outcomes[i].Code == string(errcode.DiskFull) {
			outcomes[i].Message, outcomes[i].IsForQuota = c.refusal, true
		}
	}
}

// creators hold room for the tuples that a wide bag's pending updates may create, by their requests.
type creators struct {
	leader *leader
	bag    store.BagKey
	calls  map[*command.Request]*call
}

// Ask implements rounds.Creators. A copy of the update asks for the room, and a refusal of that copy ends the update.
func (f *creators) Ask(sought command.Sought) (creator *command.Request, hasRoom bool) {
	l := f.leader
	q := l.quotas.bySpace[f.bag.Space()]
	if q == nil {
		return nil, true
	}
	queue := l.machine.Updates.Pending(f.bag)
	at := slices.IndexFunc(queue, func(p *updates.Pending) bool { return p.Sought == sought && len(p.Update.Initial) > 0 })
	if at < 0 || queue[at].Request == nil || l.machine.Requests.Decided(queue[at].Request).Status != command.Undecided {
		return nil, true
	}
	p := queue[at]
	c := f.calls[p.Request]
	if c == nil {
		c = l.newCall(&command.Update{Request: *p.Request, Update: p.Update})
		c.holdsRoomOnly, f.calls[p.Request] = true, c
		l.admitsAtOnce(c, q, command.MostGrowth(&p.Update))
	}
	return p.Request, c.quota != nil || len(q.waiting) > 0 && l.goesOnWithoutRoom(q.waiting[0].since)
}

// Spend implements rounds.Creators.
func (f *creators) Spend(resolve *kernel.Call, request *command.Request) {
	c, q := callOf(resolve), f.leader.quotas.bySpace[resolve.Space]
	if creator := f.calls[request]; creator != nil && q != nil && creator.quota == q {
		c.quota, c.quotaBytes = q, c.quotaBytes+creator.quotaBytes
		delete(f.calls, request)
	}
}

// ReleaseEnded gives back the room of the updates that are no longer pending.
func (f *creators) ReleaseEnded() {
	l := f.leader
	maps.DeleteFunc(f.calls, func(_ *command.Request, c *call) bool {
		if c.Withdrawn = l.quotas.bySpace[c.Space] == nil || !l.machine.Updates.IsPending(c.Request()) || c.refusal != ""; c.Withdrawn {
			c.returnRoom()
		}
		return c.Withdrawn
	})
}
