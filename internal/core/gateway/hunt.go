package gateway

import (
	"container/list"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A hunt gets reservations for all of one gateway's takers of one open pattern.
//
// Every candidate shard either has an unanswered Reserve from the hunt, or is about to
// get its first, or is listed as stocked because its last one succeeded. So no match goes unnoticed. While
// takers outnumber the fresh asks, stocked shards are asked again. A dry shard keeps
// one ask waiting however many takers there are, which is why one out wakes one.

const (
	// An ask that is unanswered after askPatience no longer stands for a taker, so that
	// a shard that is down holds nobody up.
	askPatience = 100 * time.Millisecond
	// huntLinger keeps what a hunt knows of the shards between one taker and the next.
	huntLinger = time.Second
)

var maxWindow = threshold.Of(256, 2)

// queryKey names what hunts and probes are shared by.
type queryKey struct {
	space   uint64
	area    wire.Area
	mode    probeMode
	pattern string
}

type hunt struct {
	gateway *Gateway
	key     queryKey
	reserve *command.Reserve

	takers list.List
	// probers are the takers that end if there is no match, and may need a probe.
	probers []*task
	// asks are all unanswered Reserves. fresh counts those that stand for a taker.
	asks    list.List
	fresh   int
	stocked []*source
	// firstAsks reaches the shards that have not been asked yet.
	firstAsks *fan
	usedAt    time.Duration
	ticking   bool
	closed    bool
}

// source is one candidate shard.
type source struct {
	shard uint32
	// window is how many asks may be pending: sent, and neither answered nor told Dry.
	pending, window int
	parked          int
	isStocked       bool
}

type ask struct {
	source        *source
	call          *link.Call
	place         *list.Element
	sentAt        time.Duration
	fresh, parked bool
}

func (g *Gateway) huntFor(t *task) *hunt {
	key := t.query()
	h := g.hunts[key]
	if h != nil {
		return h
	}
	h = &hunt{gateway: g, key: key, reserve: &command.Reserve{Query: t.commandQuery()}}
	g.hunts[key] = h
	shards := t.shards
	h.firstAsks = g.fanOut(len(shards), func(i int) { h.ask(&source{shard: shards[i], window: 1}) })
	return h
}

func (h *hunt) join(t *task) {
	t.hunt, t.place = h, h.takers.PushBack(t)
	if t.probes() {
		h.probers = append(h.probers, t)
	}
	h.pump()
	h.keepTicking()
}

func (h *hunt) leave(t *task) {
	h.takers.Remove(t.place)
	t.hunt, t.place = nil, nil
	h.usedAt = h.gateway.env.Now()
	h.keepTicking()
}

// pump asks the stocked shards in turn until every taker has an ask that stands for it.
func (h *hunt) pump() {
	for h.takers.Len() > h.fresh && len(h.stocked) > 0 {
		s := h.stocked[0]
		h.stocked, s.isStocked = h.stocked[1:], false
		if s.pending < s.window {
			h.ask(s)
		}
		if s.pending < s.window {
			h.stock(s)
		}
	}
	if h.fresh == 0 {
		h.startProbes()
	}
}

func (h *hunt) stock(s *source) {
	if !s.isStocked {
		s.isStocked = true
		h.stocked = append(h.stocked, s)
	}
}

func (h *hunt) ask(s *source) {
	a := &ask{source: s, sentAt: h.gateway.env.Now(), fresh: true}
	s.pending++
	h.fresh++
	a.place = h.asks.PushBack(a)
	a.call = h.gateway.links.Call(s.shard, h.reserve, func(answer *command.Answer) { h.answered(a, answer) })
	h.keepTicking()
}

func (h *hunt) age(a *ask) {
	if a.fresh {
		a.fresh = false
		h.fresh--
	}
}

func (h *hunt) answered(a *ask, answer *command.Answer) {
	s := a.source
	h.age(a)
	if a.parked {
		s.parked--
	} else {
		s.pending--
	}
	switch answer.Outcome.Status {
	case command.Dry:
		a.parked, s.parked, s.window = true, s.parked+1, 1
		if s.isStocked {
			s.isStocked = false
			h.stocked = slices.DeleteFunc(h.stocked, func(other *source) bool { return other == s })
		}
	case command.Done:
		h.asks.Remove(a.place)
		if !a.parked {
			s.window = min(s.window+1, maxWindow)
		}
		if s.parked == 0 {
			h.stock(s)
		}
		if front := h.takers.Front(); front != nil {
			front.Value.(*task).accept(s.shard, answer.Token)
		} else {
			h.gateway.decline(wire.Attempt{Shard: s.shard, Reservation: answer.Token})
		}
	default:
		h.close()
		for h.takers.Len() > 0 {
			h.takers.Front().Value.(*task).conclude(s.shard, &answer.Outcome)
		}
		return
	}
	if h.takers.Len() > 0 {
		h.firstAsks.advance()
	}
	h.pump()
}

// startProbes asks, for the takers that do not wait, whether there is any match at all.
func (h *hunt) startProbes() {
	probers := h.probers
	h.probers = nil
	for _, t := range probers {
		if t.hunt != h || t.probe != nil {
			continue
		}
		h.gateway.probeFor(t, t.query(), t.shards, probeOnce, func(outcome *command.Outcome) {
			switch outcome.Status {
			case command.None:
				t.foundNone()
			case command.Done:
				// The match may be reserved for someone else. The probe can say neither "none"
				// nor wait behind thousands, so it takes the next offer.
				h.takers.MoveToFront(t.place)
				t.after(0, func() {
					h.probers = append(h.probers, t)
					h.keepTicking()
				})
			default:
				t.conclude(0, outcome)
			}
		})
	}
}

func (h *hunt) keepTicking() {
	if !h.ticking && !h.closed {
		h.ticking = true
		h.gateway.after(0, h.tick)
	}
}

// tick runs until the hunt has only to wait for the shards, or has closed.
func (h *hunt) tick() {
	h.ticking = false
	now := h.gateway.env.Now()
	for place := h.asks.Front(); place != nil && h.fresh > 0; place = place.Next() {
		if a := place.Value.(*ask); a.fresh && now-a.sentAt >= askPatience {
			h.age(a)
			a.source.window = 1
		}
	}
	if h.closed {
		return
	}
	h.pump()
	h.startProbes()
	switch {
	case h.takers.Len() == 0 && now-h.usedAt >= huntLinger:
		h.close()
	case h.takers.Len() == 0 || h.fresh > 0:
		h.keepTicking()
	}
}

func (h *hunt) close() {
	h.closed = true
	h.firstAsks.stop()
	delete(h.gateway.hunts, h.key)
	for place := h.asks.Front(); place != nil; place = place.Next() {
		h.gateway.links.Withdraw(place.Value.(*ask).call, nil)
	}
}
