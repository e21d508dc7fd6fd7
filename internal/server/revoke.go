package server

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The client of a revoked token cannot reconnect to ask how its requests ended, so a take that had won would
// lose its tuples to a hang-up. Its requests are therefore cancelled and answered first, and no others start.
// The node must not undo such a take by itself: the client may have had the tuples from another node.

// revokedGrace bounds the wait for those answers. After it, the client's error has the ID that recovers a take.
const revokedGrace = 10 * time.Second

var errRevoked = errcode.New(errcode.Unauthorized, "the token has been revoked")

// dropRevoked winds down the clients whose tokens no longer allow what they did.
func (cs *clients) dropRevoked() {
	view, credentials := cs.cluster.View(), cs.credentials.Load()
	if view == cs.checkedView && credentials == cs.checkedCredentials {
		return
	}
	cs.checkedView, cs.checkedCredentials = view, credentials
	for token, use := range cs.tokens {
		if grant, err := credentials.Authenticate(token, view); err == nil && grant.Equal(use.grant) {
			continue
		}
		cs.loop.config.Node.Log.Info("closing the connections of a revoked token", "name", use.grant.Name, "connections", use.clients)
		delete(cs.tokens, token)
		for c := range cs.all {
			if c.token == use {
				c.revoke()
			}
		}
	}
}

func (c *client) revoke() {
	cs := c.clients
	c.token, c.revoked, c.revokedAt = nil, true, cs.loop.Now()
	c.gateway.CancelAll()
	// The HTTP API closes its own session, once it has no take left to undo.
	if !c.conn.inProcess {
		cs.revoked = append(cs.revoked, c)
	}
}

// admitsAfterRevocation lets through only what gives things back. Any other request may be a retry
// that has taken effect, and so is left unanswered, unless it comes from the HTTP API, which stays with its node.
func (c *client) admitsAfterRevocation(r *wire.Request) bool {
	if r.Op == wire.OpPing || r.Op == wire.OpUndo || r.Op == wire.OpRelease {
		return true
	}
	isRepeat := int(r.Slot) < len(c.slots) && r.Seq <= c.slots[r.Slot].seq
	if c.conn.inProcess && !isRepeat {
		c.refuse(r, errRevoked)
	}
	return false
}

// explainRevocation names the cause in the reply to a request that revoke has cancelled.
func explainRevocation(r *wire.Reply) *wire.Reply {
	if r.Code != string(errcode.Timeout) {
		return r
	}
	explained := *r
	explained.Code, explained.Message = string(errRevoked.Code), errRevoked.Message
	return &explained
}

// leavesToItsRepeat reports whether r only says that revoke has cut a setting short. That stays unanswered, as if its reply
// were lost, so a client with a new token repeats it. The HTTP API stays with its node, and needs the answer.
func (c *client) leavesToItsRepeat(to *wire.Request, r *wire.Reply) bool {
	return r.Code == string(errcode.OutcomeUnknown) && (to.Op == wire.OpAdmin || to.Op == wire.OpSetBag) && !c.conn.inProcess
}

// hangUpOnRevoked closes the connections that have had their answers, or their time.
func (cs *clients) hangUpOnRevoked() {
	cs.revoked = slices.DeleteFunc(cs.revoked, func(c *client) bool {
		if c.unanswered+c.paced == 0 || cs.loop.Now()-c.revokedAt >= revokedGrace {
			c.hangUp()
		}
		return c.ended
	})
}
