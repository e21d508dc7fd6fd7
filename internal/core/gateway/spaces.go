package gateway

import (
	"encoding/json"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// catalogTimeout is how long a name waits for the catalog before the shards are asked too.
const catalogTimeout = 300 * time.Millisecond

// unlikelyPattern is for a read whose match does not matter.
var unlikelyPattern, _ = tuple.Append(nil, "\x00") // a valid string

// spaceLookup answers with an ID that the name had at some instant of the call.
type spaceLookup struct{ readOnly }

func (o *spaceLookup) start() {
	o.after(catalogTimeout, func() { o.confirmCachedSpace(0) })
	o.afterSync(func() {
		if space, ok := o.gateway.cluster.View().SpaceByName(o.Name); ok {
			o.replySpace(space)
		} else {
			o.fail(errcode.New(errcode.NoSpace, "there is no space %q; make it with: shardline space create", o.Name))
		}
	})
}

func (o *spaceLookup) replySpace(space admin.Space) {
	reply := &wire.Reply{Space: space.ID, JoinsNumbers: space.JoinsNumbers}
	if recoveries := o.gateway.cluster.View().RecoveriesOf(space.ID); recoveries.Last() != 0 {
		reply.Body, _ = json.Marshal(recoveries) // plain data
	}
	o.reply(reply)
}

// confirmCachedSpace lets clients start while the catalog is down. The catalog retires an ID only
// after every shard has dropped it, so any one shard that still serves it proves the cached ID current.
// asked counts the shards that have been tried, and each round tries four times as many.
func (o *spaceLookup) confirmCachedSpace(asked uint32) {
	view := o.gateway.cluster.View()
	space, ok := view.SpaceByName(o.Name)
	if !ok || asked == view.Shards {
		return
	}
	probe := &command.Read{Query: command.Query{Space: space.ID, Pattern: unlikelyPattern}, IfNone: command.Probe}
	for end := min(4*asked+4, view.Shards); asked < end; asked++ {
		o.call((uint32(o.gateway.cluster.Self())%view.Shards+asked)%view.Shards, probe, func(a *command.Answer) {
			if status := a.Outcome.Status; status == command.Done || status == command.None {
				o.replySpace(space)
			}
		})
	}
	o.after(catalogTimeout, func() { o.confirmCachedSpace(asked) })
}

// unknownSpace is a request for a space that the view did not have. It is prepared again, and
// started in the same slot, once the node has caught up with the catalog.
type unknownSpace struct{ Request }

func (o *unknownSpace) start() {
	if o.gateway.cluster.View().WasSpace(o.Space) || o.gateway.cluster.View().WasSpace(targetOf(o.Request.Request)) {
		o.conclude(0, new(command.SpaceDropped()))
		return
	}
	o.afterSync(func() {
		again := Prepare(o.Request.Request, o.gateway.cluster.View())
		switch next := again.operation.(type) {
		case *unknownSpace:
			o.fail(errcode.New(errcode.NoSpace, "there is no space with the ID %d", o.Space))
		case *refusal:
			o.fail(next.cause)
		default:
			o.end()
			o.client.run(again)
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
