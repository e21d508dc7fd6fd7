package leader

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A client's update needs room under a quota only if it grows, which only the shard with its match can tell. In a wide
// bag, that is a part for a Try, and the home for a round that has found no match. A finish's update needs no room.

// updateGrowth is the most by which a call's updates would now enlarge their space.
func (l *leader) updateGrowth(c *call) (bytes int64) {
	switch asked := c.Command.(type) {
	case *command.Update:
		u := asked.Update
		if l.machine.MayPostpone(c.Space, &u) {
			u.Initial = nil
		}
		return l.growthOf(c, &u)
	case *command.Try:
		for i := range asked.Trials {
			if trial := &asked.Trials[i]; !trial.IsEffect {
				bytes += l.growthOf(c, &trial.Update)
			}
		}
	}
	return bytes
}

func (l *leader) growthOf(c *call, u *wire.Update) int64 {
	if grows, _ := l.machine.UpdateGrows(c.Space, u, &c.Decision); grows {
		return mostGrowth(u)
	}
	return 0
}

func mostGrowth(u *wire.Update) int64 { return int64(max(len(u.Operand), len(u.Initial))) }

// refuseGrowingTrials has the replicas do that, as on a full disk. That would stop a finish's growing update too, so
// if such updates come first, only they run. The home sends the rest again.
func (l *leader) refuseGrowingTrials(c *call, try *command.Try, refusal string) {
	c.refusal = refusal
	if effects := slices.IndexFunc(try.Trials, func(t command.Trial) bool { return !t.IsEffect }); effects > 0 {
		try.Trials, c.encoded = try.Trials[:effects], nil
	} else {
		c.DiskFull = true
	}
	l.proposeEffects(c)
}

// defersGrowingTrials reports whether it has logged a Try without the updates for which that has long awaited room.
// A home has one Try under way to each part, so finishes would otherwise wait too.
func (l *leader) defersGrowingTrials(c *call) bool {
	if c.Kind != command.KindTry || l.logVersion() < wire.Version5 {
		return false
	}
	c.Deferred = 1
	l.proposeEffects(c)
	return true
}

// explainRefusals names the quota in the outcomes of a Try.
func (c *call) explainRefusals(outcomes []command.Outcome) {
	for i := range outcomes {
		if c.refusal != "" && outcomes[i].Code == string(errcode.DiskFull) {
			outcomes[i].Message = c.refusal
		}
	}
}

// hasRoomToCreate reports whether a round's finding may be logged. If a client's update would create a tuple, a copy of
// it first gets the room. A refusal of that copy ends the update.
func (l *leader) hasRoomToCreate(f *family, r *round) bool {
	q := l.quotas.bySpace[f.bag.Space()]
	if q == nil || !r.IsNone {
		return true
	}
	queue := l.machine.Pending(f.bag)
	at := slices.IndexFunc(queue, func(p *machine.Pending) bool { return p.Sought == r.Sought && len(p.Update.Initial) > 0 })
	if at < 0 || queue[at].Request == nil || l.machine.Decided(queue[at].Request).Status != command.Undecided {
		return true
	}
	p := queue[at]
	if finishCreatesAsMuch(queue, r.Sought) {
		return true
	}
	c := f.creators[p.Number]
	if c == nil {
		c = l.newCall(&command.Update{Request: *p.Request, Update: p.Update})
		c.holdsRoomOnly, f.creators[p.Number] = true, c
		l.admitsAtOnce(c, q, mostGrowth(&p.Update))
	}
	return c.quota != nil
}

// finishCreatesAsMuch reports whether a finish, which needs no room, would create a tuple as large, but for one number,
// as any that clients' updates of its pattern may store. All of those count, since they run once the tuple is there.
func finishCreatesAsMuch(queue []*machine.Pending, sought command.Sought) bool {
	const numberBytes = 8
	var created, stored int64
	for _, p := range queue {
		switch {
		case p.Sought != sought:
		case p.Request == nil:
			created = max(created, int64(len(p.Update.Initial)))
		default:
			stored = max(stored, mostGrowth(&p.Update))
		}
	}
	return created > 0 && created+numberBytes >= stored
}

// endCreators gives back the room of the updates that are no longer pending.
func (l *leader) endCreators(f *family) {
	maps.DeleteFunc(f.creators, func(_ uint64, c *call) bool {
		if c.withdrawn = l.quotas.bySpace[c.Space] == nil || !l.machine.IsPending(c.request()) || c.refusal != ""; c.withdrawn {
			c.returnRoom()
		}
		return c.withdrawn
	})
}
