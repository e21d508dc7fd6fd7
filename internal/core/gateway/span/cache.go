package span

import (
	"cmp"
	"container/list"
	"iter"
	"slices"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// lingerTicks is how long a home's waiting call outlasts its last use, since the next is seldom far off.
const lingerTicks = 250

// Cache is what one gateway has heard of wide bags from their homes. Its methods are called on the loop.
type Cache struct {
	links *link.Links
	homes map[homeKey]*home
	// all has the same homes, in an order that does not vary from run to run.
	all []*home
}

type homeKey struct {
	space uint64
	shard uint32
}

// home is one shard's wide bags in one space. It has one call at a time, so it hears of their changes in order.
type home struct {
	homeKey
	cache *Cache
	epoch uint64
	// bags are by signature.
	bags map[string]*wideBag
	call *link.Call
	// asking wait for the answer to that call, and askingNext came after it was sent.
	asking, askingNext []func(refusal *command.Outcome)
	followers          list.List
	// linger counts the ticks for which it keeps its waiting call without a follower.
	linger int
	// isSilent is set while that call's link is stuck.
	isSilent bool
}

// wideBag has a bag's shards, and those that take new tuples. Both include the home, and are in rising order.
type wideBag struct {
	shards, open []uint32
	grewAt       uint64
}

// NewCache returns a cache that knows of no wide bag.
func NewCache(links *link.Links) *Cache { return &Cache{links: links, homes: map[homeKey]*home{}} }

// IsWide reports whether a home has said that one of a pattern's bags is wide.
func (c *Cache) IsWide(s Span) bool {
	if len(c.homes) == 0 {
		return false
	}
	for _, shard := range s.Homes() {
		if h := c.homes[homeKey{s.bags.space, shard}]; h != nil {
			for range h.admitted(s.bags) {
				return true
			}
		}
	}
	return false
}

// Current returns the span of the same pattern, as its homes last gave it.
func (c *Cache) Current(s Span) Span {
	b := s.bags
	if b == nil || len(c.homes) == 0 && s.epochs == nil {
		return s
	}
	now := Span{shards: b.homes, isDirected: b.signature != nil, bags: b, epochs: make([]uint64, len(b.homes))}
	for i, shard := range b.homes {
		h := c.homes[homeKey{b.space, shard}]
		if h == nil {
			continue
		}
		now.epochs[i] = h.epoch
		for wide := range h.admitted(b) {
			now.shards, now.isDirected = wide.union(now.shards), false
		}
	}
	return now
}

// HasGrown reports whether a shard may have joined a span since Current gave it, even if that has left again.
func (c *Cache) HasGrown(s Span) bool {
	for i, shard := range s.Homes() {
		var epoch uint64
		if s.epochs != nil {
			epoch = s.epochs[i]
		}
		h := cmp.Or(c.homes[homeKey{s.bags.space, shard}], &home{})
		if h.epoch < epoch {
			return true
		}
		for wide := range h.admitted(s.bags) {
			if wide.grewAt > epoch {
				return true
			}
		}
	}
	return false
}

// admitted yields the home's wide bags that are among b, in no order.
func (h *home) admitted(b *bags) iter.Seq[*wideBag] {
	return func(yield func(*wideBag) bool) {
		if b.signature != nil {
			if wide := h.bags[string(b.signature)]; wide != nil {
				yield(wide)
			}
			return
		}
		for signature, wide := range h.bags {
			if b.pattern.Admits(tuple.Signature(signature)) && !yield(wide) {
				return
			}
		}
	}
}

// union takes shards that include the bag's home.
func (w *wideBag) union(shards []uint32) []uint32 {
	if len(shards) == 1 {
		return w.shards
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(shards, w.shards))))
}

// OpenShards returns the shards that probably take a wide bag's new tuples, its home among them, or nil if that
// home has not said that the bag is wide. The answer stays up to date while it is asked for. The caller must not change it.
func (c *Cache) OpenShards(space uint64, home uint32, signature tuple.Signature) []uint32 {
	h := c.homeOf(space, home)
	h.use()
	if wide := h.bags[string(signature)]; wide != nil {
		return wide.open
	}
	return nil
}

// Catch calls done once Current is at least as new as a home's answer with this epoch, or with the home's
// refusal to say. That may be before it returns.
func (c *Cache) Catch(space uint64, shard uint32, epoch uint64, done func(refusal *command.Outcome)) {
	h := c.homes[homeKey{space, shard}]
	if h == nil && epoch == 0 || h != nil && h.epoch == epoch {
		done(nil)
		return
	}
	h = c.homeOf(space, shard)
	h.askingNext = append(h.askingNext, done)
	h.ask()
}

func (c *Cache) homeOf(space uint64, shard uint32) *home {
	key := homeKey{space, shard}
	h := c.homes[key]
	if h == nil {
		h = &home{homeKey: key, cache: c}
		c.homes[key], c.all = h, append(c.all, h)
	}
	return h
}

func (h *home) use() {
	h.linger = lingerTicks
	h.ask()
}

// ask makes the call that is due, if it is not under way.
func (h *home) ask() {
	links := h.cache.links
	switch {
	case len(h.asking) > 0:
	case len(h.askingNext) > 0:
		h.hangUp()
		h.asking, h.askingNext = h.askingNext, nil
		h.call = links.Call(h.shard, &command.Spans{Space: h.space}, h.answered)
	case h.call == nil && h.linger > 0 && !links.View().WasSpace(h.space):
		h.call = links.Call(h.shard, &command.Spans{Space: h.space, Epoch: h.epoch, Wait: true}, h.answered)
	}
}

func (h *home) hangUp() {
	if h.call != nil {
		h.cache.links.Withdraw(h.call, nil)
		h.call = nil
	}
}

func (h *home) answered(a *command.Answer) {
	asking := h.asking
	h.call, h.asking = nil, nil
	var refusal *command.Outcome
	if a.Outcome.Status != command.Done {
		refusal = new(a.Outcome)
	} else if a.Epoch != h.epoch {
		h.learn(a)
		h.tellFollowers()
	}
	for _, done := range asking {
		done(refusal)
	}
	if refusal == nil || len(h.askingNext) > 0 { // Otherwise the next tick asks again.
		h.ask()
	}
}

func (h *home) learn(a *command.Answer) {
	h.epoch, h.bags = a.Epoch, map[string]*wideBag{}
	if a.Wide == nil {
		return
	}
	for _, bag := range a.Wide.Bags {
		wide := &wideBag{shards: []uint32{h.shard}, open: []uint32{h.shard}, grewAt: bag.GrewAt}
		for _, part := range bag.Parts {
			wide.shards = append(wide.shards, part.Shard)
			if part.Order == command.Open {
				wide.open = append(wide.open, part.Shard)
			}
		}
		slices.Sort(wide.shards)
		slices.Sort(wide.open)
		h.bags[string(bag.Signature)] = wide
	}
}

// Tick looks after the waiting calls, and forgets the homes that there is nothing to know about.
func (c *Cache) Tick() {
	for _, h := range c.all { // Followers may add homes meanwhile.
		h.tick()
	}
	c.all = slices.DeleteFunc(c.all, func(h *home) bool {
		isIdle := h.call == nil && h.linger == 0 && (h.epoch == 0 || c.links.View().WasSpace(h.space))
		if isIdle {
			delete(c.homes, h.homeKey)
		}
		return isIdle
	})
}

func (h *home) tick() {
	switch {
	case h.followers.Len() > 0:
		h.use()
	case h.linger > 0:
		h.linger--
	case len(h.asking) == 0:
		h.hangUp()
	}
	if isSilent := h.call != nil && h.cache.links.IsStuck(h.shard); isSilent != h.isSilent {
		h.isSilent = isSilent
		h.tellFollowers()
	}
}
