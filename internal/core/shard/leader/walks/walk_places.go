package walks

import (
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
)

// Each count or top that observes makes the writes to its bags dearer, so only mostWalks observe the same bags. Those of
// other bags do not wait behind them, since a walk may take any time. Each also holds memory, so a shard has walkGroups times as many in all.
var mostWalks = threshold.Of(64, 2)

const walkGroups = 8

// walkPlaces admits a shard's walks.
type walkPlaces struct {
	all     walkLine
	byGroup map[store.BagKey]*walkLine
}

// walkLine counts the walks that have a place, and can start again those that found none.
type walkLine struct {
	running int
	waiting []func()
}

// walkGroup is the query's bag, or if it may have several, its space and types.
func walkGroup(q *search.Query) store.BagKey {
	if q.Bag != "" {
		return q.PlainBag()
	}
	shape := []byte{byte(len(q.Pattern.Fields))}
	for i := range q.Pattern.Fields {
		shape = append(shape, byte(q.Pattern.Fields[i].Kind))
	}
	return store.NewBagKey(q.Space, 0, shape)
}

// enter reports whether a walk has its place. Otherwise retry is called once there may be one.
func (s *walkPlaces) enter(q *search.Query, retry func()) bool {
	key := walkGroup(q)
	group := s.byGroup[key]
	switch {
	case group != nil && group.running >= mostWalks:
		group.waiting = append(group.waiting, retry)
		s.all.wake(walkGroups * mostWalks)
		return false
	case s.all.running >= walkGroups*mostWalks:
		s.all.waiting = append(s.all.waiting, retry)
		return false
	case group == nil:
		if s.byGroup == nil {
			s.byGroup = map[store.BagKey]*walkLine{}
		}
		group = &walkLine{}
		s.byGroup[key] = group
	}
	group.running++
	s.all.running++
	s.wake(q)
	return true
}

func (s *walkPlaces) leave(q *search.Query) {
	s.byGroup[walkGroup(q)].running--
	s.all.running--
	s.wake(q)
}

// wake passes the turn on. It also follows a walk that has needed no place, since that may have been woken for one.
func (s *walkPlaces) wake(q *search.Query) {
	if s.all.wake(walkGroups * mostWalks); len(s.byGroup) == 0 {
		return
	}
	key := walkGroup(q)
	if group := s.byGroup[key]; group != nil {
		if group.wake(mostWalks); group.running+len(group.waiting) == 0 {
			delete(s.byGroup, key)
		}
	}
}

func (w *walkLine) wake(places int) {
	if len(w.waiting) > 0 && w.running < places {
		retry := w.waiting[0]
		w.waiting = kernel.DropFirst(w.waiting)
		retry()
	}
}
