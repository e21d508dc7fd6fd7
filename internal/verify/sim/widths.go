package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// With threshold.RestlessSpans, bags widen and narrow by themselves at a few tuples. Every run is then like RunWide: it has an
// owner who keeps changing the width of each bag that a client has written to, and clients that use wide bags.

// widths is that owner's state.
type widths struct {
	isStarted bool
	// bags are in the order in which they were first written to.
	bags []*knownBag
	// ordered is set if the bags whose order is checked stay on one shard.
	ordered bool
}

type knownBag struct {
	space     uint64
	signature tuple.Signature
	// home is nil until it is known.
	home *uint32
	// isPinned leaves its width to its workload.
	isPinned bool
}

// isWide reports whether the run has spans that change.
func (s *simulation) isWide() bool { return s.widths.isStarted }

// startWidths comes before any server starts, and may be repeated.
func (s *simulation) startWidths() {
	if !s.widths.isStarted {
		s.widths.isStarted, s.widths.ordered = true, s.Chance(0.3)
		s.Spawn(s.changeWidths)
	}
}

// keepsOrder reports whether the bags that were given to pinOrder have one order.
func (s *simulation) keepsOrder() bool { return !s.isWide() || s.widths.ordered }

func (s *simulation) bagOf(space uint64, encoded []byte) *knownBag {
	signature := tuple.AppendSignature(nil, tuple.Fields(encoded, nil))
	i := slices.IndexFunc(s.widths.bags, func(b *knownBag) bool { return b.space == space && bytes.Equal(b.signature, signature) })
	if i < 0 {
		i, s.widths.bags = len(s.widths.bags), append(s.widths.bags, &knownBag{space: space, signature: signature})
	}
	return s.widths.bags[i]
}

// noteBags finds the bags that a request writes to in the run's own space.
func (s *simulation) noteBags(request *wire.Request) {
	if !s.isWide() || request.Space != s.space {
		return
	}
	for _, values := range decodeAll(request.Tuples) {
		if !slices.Contains(values, any(tuple.Int)) { // A group that is to be refused has a pattern.
			s.bagOf(request.Space, encode(values...))
		}
	}
	for _, update := range request.Updates {
		if update.Numbers != 0 {
			s.bagOf(request.Space, allFloats(&update))
		}
		if len(update.Initial) > 0 {
			s.bagOf(request.Space, update.Initial)
		}
	}
}

// setWidth may fail, for a keyed bag, before an upgrade, or by a fault.
func (s *simulation) setWidth(t *world.Task, bag *knownBag, width string) bool {
	choice := admin.BagChoice{Space: bag.space, Pattern: bag.signature.Pattern(), Width: width}
	return world.Pick(s.World, s.servers...).ask(t, admin.SetBag, choice, nil)
}

// changeWidths goes on through faults, pauses and audits. Each round keeps to a few bags, so that some change many times.
func (s *simulation) changeWidths(t *world.Task) {
	for {
		t.Sleep(0, 100*time.Millisecond)
		free := slices.DeleteFunc(slices.Clone(s.widths.bags), func(bag *knownBag) bool { return bag.isPinned })
		if len(free) == 0 {
			continue
		}
		bag, gap := world.Pick(s.World, free...), world.Pick(s.World, 2*time.Millisecond, 30*time.Millisecond, 300*time.Millisecond)
		for range 1 + s.Rand.IntN(6) {
			if !bag.isPinned && s.setWidth(t, bag, world.Pick(s.World, admin.Wide, admin.Wide, admin.Ordered, admin.Ordered, admin.Auto)) {
				s.counts["widths chosen"]++
			}
			t.Sleep(0, gap)
		}
	}
}

// pinOrder is for a bag that has no tuples yet, and whose order is checked if keepsOrder says so.
func (s *simulation) pinOrder(t *world.Task, space uint64, example []byte) {
	if !s.isWide() {
		return
	}
	if bag := s.bagOf(space, example); s.widths.ordered {
		bag.isPinned = true
		// A space of an earlier release refuses this, and is ordered anyway.
		s.require(s.setWidth(t, bag, admin.Ordered) || s.supports != nil, "a bag could not be kept ordered", s.openCalls)
		t.Sleep(time.Second, time.Second) // The home's leader must have heard of it.
	}
}

// widen opens parts for bags that have no tuples yet, so that their first ones need not be on the home.
func (s *simulation) widen(t *world.Task, examples ...[]byte) {
	if !s.isWide() {
		return
	}
	for _, example := range examples {
		s.setWidth(t, s.bagOf(s.space, example), admin.Wide)
	}
	t.Sleep(0, 50*time.Millisecond)
}

// useWideBags prepares a request's first copy as the libraries of this release do. A quarter of the clients are older.
// A hint for an out may be of any age, so it names any shard.
func (c *client) useWideBags(r *wire.Request) {
	s := c.s
	switch {
	case !s.isWide() || c.id&12 == 0 || r.Name != "":
	case r.Op == wire.OpIn, r.Op == wire.OpInp, r.Op == wire.OpClaim, r.Op == wire.OpMove, r.Op == wire.OpRequeue:
		r.Token = c.tokens[r.Space]
	case r.Op == wire.OpOut && r.Attempt == nil && s.hasBeenWide(r) && s.Chance(0.8):
		r.Attempt = &wire.Attempt{Number: 1, Shard: s.Rand.Uint32N(uint32(s.shape.shards))}
	}
}

// hasBeenWide reports whether a gateway may have given a hint for the bag of an out's first tuple.
func (s *simulation) hasBeenWide(out *wire.Request) bool {
	tuples := decodeAll(out.Tuples)
	return out.Space == s.space && len(tuples) > 0 && s.spans.homes[s.bagOf(out.Space, encode(tuples[0]...))] != nil
}

func (c *client) noteToken(request *wire.Request, reply *wire.Reply) {
	if reply.Token != 0 {
		if c.tokens == nil {
			c.tokens = map[uint64]uint64{}
		}
		c.tokens[request.Space] = reply.Token
	}
}
