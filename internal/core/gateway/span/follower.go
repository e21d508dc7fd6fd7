package span

import (
	"container/list"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Follower is the span of something that waits for matches. A call waits at each home for its next change. While a home is
// silent, the span is every shard, since asking one that has no part is harmless. So a match is found wherever it is.
type Follower struct {
	Span
	cache   *Cache
	changed func(before Span)
	// places has one in each home's list, until it stops.
	places []*list.Element
}

// Follow keeps a span up to date until Stop. It calls changed whenever the shards have changed, but not before it returns.
func (c *Cache) Follow(s Span, changed func(before Span)) *Follower {
	f := &Follower{Span: s, cache: c, changed: changed}
	for _, shard := range s.Homes() {
		h := c.homeOf(s.bags.space, shard)
		f.places = append(f.places, h.followers.PushBack(f))
		h.use()
	}
	f.update()
	return f
}

// Stop may be repeated.
func (f *Follower) Stop() {
	for i, place := range f.places {
		f.home(i).followers.Remove(place)
	}
	f.places = nil
}

func (f *Follower) home(index int) *home { return f.cache.homeOf(f.bags.space, f.bags.homes[index]) }

func (f *Follower) update() {
	f.Span = f.cache.Current(f.Span)
	for i := range f.places {
		if f.home(i).isSilent {
			f.shards = (&tuple.Placement{Shards: f.cache.links.View().Shards}).All()
			return
		}
	}
}

func (h *home) tellFollowers() {
	var followers []*Follower // Each may start and stop others.
	for place := h.followers.Front(); place != nil; place = place.Next() {
		followers = append(followers, place.Value.(*Follower))
	}
	for _, f := range followers {
		if before := f.Span; f.places != nil {
			if f.update(); !slices.Equal(f.shards, before.shards) {
				f.changed(before)
			}
		}
	}
}
