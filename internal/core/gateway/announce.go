package gateway

import (
	"slices"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// announce has the cluster tell every node of a result that is on its way.
type announce struct {
	Request
	space        string
	announcement wire.Announcement
}

func (o *announce) check(p *preparer) error {
	a := &o.announcement
	if wire.Decode(o.Body, a) != nil || a.Size() > wire.AnnouncementBytes {
		return errcode.New(errcode.Invalid, "the body must be an announcement with at most %d bytes of patterns", wire.AnnouncementBytes)
	}
	if err := a.Check(); err != nil {
		return err
	}
	outs := a.Outs
	for a.Outs = nil; len(outs) > 0; {
		var out []byte
		out, outs = tuple.Cut(outs)
		if bag, isKnown := tuple.MustParsePattern(out).Signature(); isKnown && p.view.Cap(o.Space, bag).Keep <= 0 {
			a.Outs = append(a.Outs, out...)
		} else { // In a bag with a cap, it may take another's place.
			a.Updates = append(a.Updates, out...)
		}
	}
	space, _ := p.view.SpaceByID(o.Space)
	o.space = space.Name
	return nil
}

func (o *announce) start() {
	o.gateway.cluster.Announce(o.space, o.announcement, func(isKnownToAll bool) { o.reply(&wire.Reply{Changed: isKnownToAll}) })
}

// afterAnnounced stands in for a request that must first wait for announced results. A job's library may be unable to ask
// its worker's gate, as from a container. But its connection is younger than its slot's announcements, so older ones never wait.
type afterAnnounced struct{ Request }

func (o *afterAnnounced) start() {
	if o.client.awaitsAnnounced(&o.Request) {
		o.after(env.TickInterval, o.start)
		return
	}
	o.end()
	again := Prepare(o.Request.Request, o.gateway.cluster.View())
	if refused, ok := again.operation.(*refusal); ok {
		o.client.send(o.Request.Request, errorReply(refused.cause))
	} else {
		o.client.run(again)
	}
}

func (c *Client) noteAnnounced() {
	_, c.mayAwaitAnnounced = c.gateway.cluster.Expected("", nil, false, c.connectedAt)
}

// announcedFor reports whether results that were announced before the client connected could add to a request's matches, or change them.
func (c *Client) announcedFor(r *Request) (adds, changes bool) {
	isOnValues := r.Op == wire.OpGetPiece || r.Op == wire.OpValues
	if !c.mayAwaitAnnounced || r.Cancel || r.Op == wire.OpClaim || !r.Op.Finds() && r.Op != wire.OpWait && !isOnValues {
		return false, false
	}
	c.noteAnnounced()
	space, isKnown := c.gateway.cluster.View().SpaceByID(r.Space)
	if !isKnown {
		return false, false
	}
	if isOnValues { // Any result may bring some.
		_, adds = c.gateway.cluster.Expected(space.Name, nil, false, c.connectedAt)
		return adds, false
	}
	patterns := [][]byte{r.Sought()}
	if r.Op == wire.OpWait {
		patterns = slices.Concat(patterns, r.After)
	}
	for _, pattern := range patterns {
		if _, err := tuple.ParsePattern(pattern); err == nil {
			hasOuts, hasUpdates := c.gateway.cluster.Expected(space.Name, pattern, r.Op.SeesClaims(), c.connectedAt)
			adds, changes = adds || hasOuts, changes || hasUpdates
		}
	}
	return adds, changes
}

// awaitsAnnounced reports whether a request must not start yet.
func (c *Client) awaitsAnnounced(r *Request) bool {
	adds, changes := c.announcedFor(r)
	return changes || adds && !r.wantsOne()
}

// wantsOne reports whether further matches make no difference to a request that has one.
// It leaves out an inp, whose "none" a shard would record, and which must not wait there for a client that may die.
func (r *Request) wantsOne() bool {
	switch r.Op {
	case wire.OpIn, wire.OpRd, wire.OpRdp, wire.OpGetPiece:
		return r.Max <= 1 && r.askedArea == wire.Waiting
	default:
		return false
	}
}

// blockIfAnnounced has such a request wait for a match, in place of saying "none", for as long as one is announced.
func (r *Request) blockIfAnnounced() {
	if !r.client.mayAwaitAnnounced || !r.wantsOne() || r.Op == wire.OpIn || r.Op == wire.OpRd {
		return
	}
	var again func()
	switch o := r.operation.(type) {
	case *directedRead:
		again = func() { r.runAs(new(directedRead)) }
	case *openRead:
		again = func() { r.runAs(new(openRead)) }
	case *valueRequest:
		again = func() { r.runAs(&valueRequest{shard: o.shard, command: o.command}) }
	default:
		return
	}
	var look func()
	look = func() {
		adds, changes := r.client.announcedFor(r)
		wasBlocking := r.isBlocking
		if r.isBlocking = adds || changes; r.isBlocking {
			r.after(env.TickInterval, look)
		} else if wasBlocking && !r.Cancel {
			again()
		}
	}
	look()
}
