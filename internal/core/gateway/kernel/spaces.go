package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// catalogTimeout is how long a name waits for the catalog before the shards are asked too.
const catalogTimeout = 300 * time.Millisecond

// unlikelyPattern is for a read whose match does not matter.
var unlikelyPattern, _ = tuple.Append(nil, "\x00") // a valid string

// unknownSpace is a request for a space that the view did not have. It is prepared again, and
// started in the same slot, once the node has caught up with the catalog.
type unknownSpace struct{ Request }

func (o *unknownSpace) start() {
	if o.gateway.cluster.View().WasSpace(o.Space) || o.gateway.cluster.View().WasSpace(targetOf(o.Request.Request)) {
		o.conclude(0, new(command.SpaceDropped()))
		return
	}
	o.afterSync(func() {
		again := o.gateway.Prepare(o.Request.Request, o.gateway.cluster.View())
		switch next := again.operation.(type) {
		case *unknownSpace:
			o.fail(errcode.New(errcode.NoSpace, "there is no space with the ID %d", o.Space))
		case *refusal:
			o.fail(next.cause)
		default:
			o.handOver(again)
		}
	})
}

// afterSync runs next once the view is as new as the catalog was at this call.
func (r *Request) afterSync(next func()) {
	answered := r.moveIfUnanswered()
	r.gateway.cluster.Sync(func(err error) {
		answered()
		switch {
		case r.ended:
		case err != nil:
			r.suggestMoveToCatalog()
			r.after(catalogTimeout, func() { r.afterSync(next) })
		default:
			next()
		}
	})
}

// moveIfUnanswered sends the client elsewhere if the catalog stays silent for as long as a shard
// that is out of this node's reach. The caller reports the catalog's answer.
func (r *Request) moveIfUnanswered() (answered func()) {
	waiting := true
	r.after(unreachableAfter*r.gateway.cluster.View().TimeoutScale(), func() {
		if waiting {
			r.suggestMoveToCatalog()
		}
	})
	return func() { waiting = false }
}
