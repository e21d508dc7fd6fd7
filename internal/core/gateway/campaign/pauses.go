package campaign

import (
	"container/list"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
)

// A wait looks again after waitPollEvery while there is work, or more slowly if this node has so many
// that they would look more often than once in waitPollGap.
const waitPollEvery, waitPollGap = 100 * time.Millisecond, 500 * time.Microsecond

// A short campaign should not take a whole waitPollEvery. So a wait's first pauses double from firstWaitPause,
// as long as this node averages no more than one such early look in earlyPollGap.
const firstWaitPause, earlyPollGap = 4 * time.Millisecond, 4 * time.Millisecond

// Once a wait has found no work, the others with its stages end their pauses, wakeGap apart. So a fleet leaves together.
const wakeGap = 10 * time.Microsecond

// pause is a wait that has found work, and will look again.
type pause struct {
	wait *wait
	look func()
	key  kernel.QueryKey
	// place is nil once it is no longer among the room's pauses.
	place *list.Element
}

// pauseForWork is lookAgain for a wait that has found work, and so has news as soon as another finds none.
func (o *wait) pauseForWork(look func()) {
	g := o.room
	p := &pause{wait: o, look: look, key: o.scope.Key()}
	if g.pauses[p.key] == nil {
		g.pauses[p.key] = list.New()
	}
	o.paused, p.place = p, g.pauses[p.key].PushBack(p)
	o.lookAgain(p.end)
}

func (o *wait) lookAgain(look func()) {
	g, now := o.room, o.Gateway.Env.Now()
	o.pause = min(max(2*o.pause, firstWaitPause), waitPollEvery)
	if o.pause < waitPollEvery && g.earlyPollsUntil <= now+waitPollEvery {
		g.earlyPollsUntil = max(g.earlyPollsUntil, now) + earlyPollGap
		o.Later(o.pause, look)
		return
	}
	g.lastWaitPoll = max(g.lastWaitPoll+waitPollGap, now+waitPollEvery)
	o.Later(g.lastWaitPoll-now, look)
}

// end has the wait look, unless it has done so since the pause began.
func (p *pause) end() {
	if p.wait.paused == p {
		p.wait.stopPausing()
		p.look()
	}
}

func (o *wait) stopPausing() {
	if p := o.paused; p != nil && p.place != nil {
		others := o.room.pauses[p.key]
		if others.Remove(p.place); others.Len() == 0 {
			delete(o.room.pauses, p.key)
		}
	}
	o.paused = nil
}

// wakeOthers follows a probe that has found no work.
func (o *wait) wakeOthers() {
	others := o.room.pauses[o.scope.Key()]
	if others == nil {
		return
	}
	delete(o.room.pauses, o.scope.Key())
	for place, after := others.Front(), time.Duration(0); place != nil; place, after = place.Next(), after+wakeGap {
		p := place.Value.(*pause)
		p.place = nil
		p.wait.Later(after, p.end)
	}
}
