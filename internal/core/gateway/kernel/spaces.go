package kernel

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// CatalogTimeout is how long a name waits for the catalog before the shards are asked too.
const CatalogTimeout = 300 * time.Millisecond

// UnlikelyPattern is for a read whose match does not matter.
var UnlikelyPattern, _ = tuple.Append(nil, "\x00") // a valid string

// unknownSpace is a request for a space that the view did not have. It is prepared again, and
// started in the same slot, once the node has caught up with the catalog.
type unknownSpace struct{ Request }

func (o *unknownSpace) Start() {
	if o.Gateway.Cluster.View().WasSpace(o.Space) || o.Gateway.Cluster.View().WasSpace(targetOf(o.Request.Request)) {
		o.Conclude(0, new(command.SpaceDropped()))
		return
	}
	o.AfterSync(func() {
		again := o.Gateway.Prepare(o.Request.Request, o.Gateway.Cluster.View())
		switch next := again.operation.(type) {
		case *unknownSpace:
			o.Fail(errcode.New(errcode.NoSpace, "there is no space with the ID %d", o.Space))
		case *refusal:
			o.Fail(next.cause)
		default:
			o.HandOver(again)
		}
	})
}

// AfterSync runs next once the view is as new as the catalog was at this call.
func (r *Request) AfterSync(next func()) {
	answered := r.MoveIfUnanswered()
	r.Gateway.Cluster.Sync(func(err error) {
		answered()
		switch {
		case r.ended:
		case err != nil:
			if !r.awaitsBusyNodes() {
				r.SuggestMoveToCatalog()
			}
			r.Later(CatalogTimeout, func() { r.AfterSync(next) })
		default:
			next()
		}
	})
}

// MoveIfUnanswered sends the client elsewhere if the catalog stays silent for as long as a shard
// that is out of this node's reach. The caller reports the catalog's answer.
func (r *Request) MoveIfUnanswered() (answered func()) {
	waiting := true
	r.moveIf(&waiting)
	return func() { waiting = false }
}

func (r *Request) moveIf(waiting *bool) {
	r.Later(UnreachableAfter*r.Gateway.Cluster.View().TimeoutScale(), func() {
		if *waiting && r.awaitsBusyNodes() {
			r.moveIf(waiting)
		} else if *waiting {
			r.SuggestMoveToCatalog()
		}
	})
}

// awaitsBusyNodes reports whether no other node would serve the request sooner, since all are only behind.
func (r *Request) awaitsBusyNodes() bool {
	return r.Gateway.Cluster.AreOnlyBusy() && r.Gateway.Env.Now()-r.began < BusyUnreachableAfter
}
