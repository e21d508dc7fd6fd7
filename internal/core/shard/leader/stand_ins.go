package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A home has one Try under way to each part, so finishes would wait behind a Try that waits for room. After a moment it is
// therefore logged without room, and its home sends the growing updates again later (rounds/put_off.go). Each of those leaves a
// stand-in among the waiting writes, so that it finds its room or its refusal when it is back.

// standIn lasts for standInLife after its update was last seen. A refused one holds no room, and lasts for refusalLife.
type standIn struct {
	*call
	seenAt time.Duration
}

const standInLife, refusalLife = time.Second, time.Minute

// growingTrial is a client's update that would grow now. Equal updates have the same key.
type growingTrial struct {
	index int
	key   uint64
	bytes int64
}

func (l *leader) growingTrials(c *call, try *command.Try) (trials []growingTrial, bytes int64) {
	for i := range try.Trials {
		if u := &try.Trials[i].Update; !try.Trials[i].IsEffect && l.growthOf(c, u) > 0 {
			trials = append(trials, growingTrial{i, xxhash.Sum64(wire.Append(nil, u)), command.MostGrowth(u)})
			bytes += command.MostGrowth(u)
		}
	}
	return trials, bytes
}

// tryAwaitsRoom is awaitsRoom for a Try.
func (l *leader) tryAwaitsRoom(c *call, try *command.Try, q *quota) bool {
	trials, bytes := l.growingTrials(c, try)
	hasStandIn := func(t growingTrial) bool { return q.standIns[t.key] != nil }
	isStandIn := func(w waitingWrite) bool { return w.call.holdsRoomOnly && w.call.Kind == command.KindTry }
	switch {
	case len(trials) == 0:
		return false
	case l.isRefused(q, trials[0]):
		l.refuseFirstTrials(c, try, q, trials)
		return true
	case slices.ContainsFunc(trials, hasStandIn) || slices.ContainsFunc(q.waiting, isStandIn):
		l.useStandIns(c, q, trials)
		return false
	case l.admitsAtOnce(c, q, bytes):
		return false
	default:
		c.Decision, q.waiting[len(q.waiting)-1].trials = command.Decision{}, trials
		return true
	}
}

// isRefused reports whether a trial's stand-in has been refused, for a cause that still holds.
func (l *leader) isRefused(q *quota, t growingTrial) bool {
	s := q.standIns[t.key]
	return s != nil && s.refusal != "" && (l.keepsTooMuch(q) || !q.fits(q.least(l.ownSize(q)), t.bytes))
}

// refuseFirstTrials ends a Try before its first growing trial that is not refused.
func (l *leader) refuseFirstTrials(c *call, try *command.Try, q *quota, trials []growingTrial) {
	if end := slices.IndexFunc(trials, func(t growingTrial) bool { return !l.isRefused(q, t) }); end >= 0 {
		try.Trials, c.Encoded, trials = try.Trials[:trials[end].index], nil, trials[:end]
	}
	c.Decision = command.Decision{}
	if l.refuseGrowingTrials(c, try, q.standIns[trials[0].key].refusal); c.DiskFull {
		for _, t := range trials {
			delete(q.standIns, t.key)
		}
	}
}

// useStandIns gives a Try the room that its stand-ins have got, and makes those that it lacks.
func (l *leader) useStandIns(c *call, q *quota, trials []growingTrial) {
	var room int64
	for _, t := range trials {
		s := q.standIns[t.key]
		if s == nil || s.refusal != "" && !l.isRefused(q, t) {
			s = &standIn{call: l.newCall(&command.Try{})}
			s.holdsRoomOnly, q.standIns[t.key] = true, s
			l.admitsAtOnce(s.call, q, t.bytes)
		}
		if s.seenAt = l.now(); s.quota != nil {
			room += s.quotaBytes
			delete(q.standIns, t.key)
		}
	}
	c.quota, c.quotaBytes = q, room
}

// tickStandIns ends those whose updates have not come back, and logs the Tries that have waited for their moment.
func (l *leader) tickStandIns(q *quota) {
	scale := l.quotas.view.TimeoutScale()
	maps.DeleteFunc(q.standIns, func(_ uint64, s *standIn) bool {
		age := l.now() - s.seenAt
		if s.Withdrawn = age > refusalLife*scale || s.refusal == "" && age > standInLife*scale; s.Withdrawn {
			s.returnRoom()
		}
		return s.Withdrawn
	})
	isOverdue := func(w waitingWrite) bool { return w.trials != nil && l.goesOnWithoutRoom(w.since) }
	for i := slices.IndexFunc(q.waiting, isOverdue); i >= 0; i = slices.IndexFunc(q.waiting, isOverdue) {
		w := q.waiting[i]
		if q.waiting = slices.Delete(q.waiting, i, i+1); i < q.covered {
			q.covered--
		}
		l.useStandIns(w.call, q, w.trials)
		l.match.ProposeEffects(&w.call.matching)
	}
}
