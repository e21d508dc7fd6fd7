package gateway

import (
	"github.com/tinylib/msgp/msgp"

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
	if wire.Decode(o.Body, a) != nil || len(a.Outs)+len(a.Updates) > wire.AnnouncementBytes {
		return errcode.New(errcode.Invalid, "the body must be an announcement with at most %d bytes of patterns", wire.AnnouncementBytes)
	}
	for _, patterns := range [][]byte{a.Outs, a.Updates} {
		for len(patterns) > 0 {
			rest, err := msgp.Skip(patterns)
			if err == nil {
				_, err = tuple.ParsePattern(patterns[:len(patterns)-len(rest)])
			}
			if err != nil {
				return errcode.New(errcode.Invalid, "an announcement has a malformed pattern: %v", err)
			}
			patterns = rest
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

// awaitsAnnounced reports whether a result that was announced before the client connected could change a request's answer.
func (c *Client) awaitsAnnounced(r *Request) bool {
	if !c.mayAwaitAnnounced || r.Cancel || !r.Op.Finds() || r.Op == wire.OpClaim {
		return false
	}
	c.mayAwaitAnnounced = c.gateway.cluster.Expected("", nil, c.connectedAt, true)
	pattern := r.Sought()
	space, isKnown := c.gateway.cluster.View().SpaceByID(r.Space)
	if _, err := tuple.ParsePattern(pattern); err != nil || !isKnown {
		return false
	}
	isWoken := (r.Op == wire.OpIn || r.Op == wire.OpRd) && r.Max <= 1
	return c.gateway.cluster.Expected(space.Name, pattern, c.connectedAt, !isWoken)
}
