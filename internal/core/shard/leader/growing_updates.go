package leader

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/quota"
	"github.com/shardline/shardline/internal/core/shard/machine/updates"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A client's update needs room only if it grows, which only the shard with its match can tell. Even that is a guess, since
// earlier entries may change the match, so the replicas hold updates to the room that their entry has. A finish's update needs none.
//
// A wide bag's home runs its updates in batches, as a Try or a Resolve. A batch never waits for quota, since that would block
// the finishes behind it. Instead, an update that lacks room asks for more, and goes to the end of its queue.
// models/deferred.pml checks that it still runs once.

// admitsUpdates is admitsToLog for the commands that grow by their matches.
func (l *leader) admitsUpdates(c *call, a *quota.Allowance) bool {
	switch asked := c.Command.(type) {
	case *command.Update:
		return l.admitsOneUpdate(c, asked.Update, a)
	case *command.Try:
		l.admitTrials(c, asked, a)
	case *command.Resolve:
		l.admitCreations(c, asked, a)
	}
	return true
}

func (l *leader) admitsOneUpdate(c *call, u wire.Update, a *quota.Allowance) bool {
	if l.machine.Updates.MayPostpone(c.Space, &u) {
		u.Initial = nil
	}
	if !c.grant.IsHeld() && l.grows(c, &u) && !l.spendsOrAsks(c, a, command.MostGrowth(&u)) {
		c.Decision = command.Decision{}
		return false
	}
	if c.LimitGrowth(c.grant.Bytes()); c.IsNamed() && a.RefusalOfAnswers() != "" {
		c.refuse(command.OverQuota, a.RefusalOfAnswers())
	}
	return true
}

func (l *leader) grows(c *call, u *wire.Update) bool {
	grows, _ := l.machine.Updates.UpdateGrows(c.Space, u, &c.Decision)
	return grows && command.MostGrowth(u) > 0
}

// askKey is the same for equal updates.
func askKey(u *wire.Update) uint64 { return xxhash.Sum64(wire.Append(nil, u)) }

// growingTrial is a client's update that would grow now.
type growingTrial struct {
	index int
	key   uint64
}

func (l *leader) admitTrials(c *call, try *command.Try, a *quota.Allowance) {
	var growing []growingTrial
	for i := range try.Trials {
		if trial := &try.Trials[i]; !trial.IsEffect && l.grows(c, &trial.Update) {
			growing = append(growing, growingTrial{i, askKey(&trial.Update)})
		}
	}
	if len(growing) > 0 && a.RefusalOf(growing[0].key) != "" {
		c.refuseTrials(try, growing, a)
		return
	}
	for _, trial := range growing {
		a.Collect(&c.grant, trial.key, command.MostGrowth(&try.Trials[trial.index].Update))
	}
	c.LimitGrowth(c.grant.Bytes())
}

// refuseTrials has the replicas refuse what grows, as on a full disk. So it first ends the Try before any growing trial
// that is not refused, and if finishes' updates come first, only they run. The home sends the rest again.
func (c *call) refuseTrials(try *command.Try, growing []growingTrial, a *quota.Allowance) {
	if effects := slices.IndexFunc(try.Trials, func(t command.Trial) bool { return !t.IsEffect }); effects > 0 {
		try.Trials, c.Encoded = try.Trials[:effects], nil
		return
	}
	if end := slices.IndexFunc(growing, func(t growingTrial) bool { return a.RefusalOf(t.key) == "" }); end >= 0 {
		try.Trials, c.Encoded, growing = try.Trials[:growing[end].index], nil, growing[:end]
	}
	c.DiskFull, c.refusal = true, a.RefusalOf(growing[0].key)
	for _, trial := range growing {
		a.Forget(trial.key)
	}
}

// admitCreations finds room for the first update of each round that has found no match, or refuses that update and its equals.
func (l *leader) admitCreations(c *call, resolve *command.Resolve, a *quota.Allowance) {
	queue := l.machine.Updates.Pending(kernel.KeyOf(resolve.Bag))
	for _, finding := range resolve.Findings {
		if !finding.IsNone {
			continue
		}
		mayCreate := func(p *updates.Pending) bool {
			return p.Sought == finding.Sought && len(p.Update.Initial) > 0 && (p.Request == nil || l.machine.Requests.Decided(p.Request).Status == command.Undecided)
		}
		first := slices.IndexFunc(queue, mayCreate)
		if first < 0 || queue[first].Request == nil {
			continue
		}
		key := askKey(&queue[first].Update)
		refusal := a.RefusalOf(key)
		if refusal == "" {
			a.Collect(&c.grant, key, command.MostGrowth(&queue[first].Update))
			continue
		}
		a.Forget(key)
		for _, p := range queue[first:] {
			if p.Request != nil && p.Number <= finding.Through && mayCreate(p) && askKey(&p.Update) == key {
				l.proposeOwn(&command.Close{Request: *p.Request, Ending: command.OverQuota})
			}
		}
	}
	c.LimitGrowth(c.grant.Bytes())
}
