package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// catalogPatience is how long a name waits for the catalog before the shards are asked too.
const catalogPatience = 300 * time.Millisecond

// unlikelyPattern is for a read whose match does not matter.
var unlikelyPattern, _ = tuple.Append(nil, "\x00") // a valid string

// resolveSpace answers with an ID that the name had at some instant of the call.
func (t *task) resolveSpace() {
	t.onCancel = (*task).timeOut
	t.after(catalogPatience, func() { t.confirmCachedSpace(0) })
	t.afterSync(func() {
		if space, ok := t.gateway.cluster.View().SpaceByName(t.Name); ok {
			t.reply(&wire.Reply{Space: space.ID})
		} else {
			t.fail(errcode.New(errcode.NoSpace, "there is no space %q; make it with: shardline space create", t.Name))
		}
	})
	if t.Cancel {
		t.timeOut()
	}
}

// confirmCachedSpace lets clients start while the catalog is down. The catalog retires an ID only
// after every shard has dropped it, so any one shard that still serves it proves the cached ID current.
// asked counts the shards that have been tried, and each round tries four times as many.
func (t *task) confirmCachedSpace(asked uint32) {
	view := t.gateway.cluster.View()
	space, ok := view.SpaceByName(t.Name)
	if !ok || asked == view.Shards {
		return
	}
	probe := &command.Read{Query: command.Query{Space: space.ID, Pattern: unlikelyPattern}, Patience: command.Probe}
	for end := min(4*asked+4, view.Shards); asked < end; asked++ {
		t.call((uint32(t.gateway.cluster.Self())%view.Shards+asked)%view.Shards, probe, func(a *command.Answer) {
			if status := a.Outcome.Status; status == command.Done || status == command.None {
				t.reply(&wire.Reply{Space: space.ID})
			}
		})
	}
	t.after(catalogPatience, func() { t.confirmCachedSpace(asked) })
}

// learnSpace starts a request again once the node has caught up with the catalog.
func (t *task) learnSpace() {
	if t.gateway.cluster.View().WasSpace(t.Space) {
		t.conclude(0, new(command.SpaceDropped()))
		return
	}
	t.afterSync(func() {
		switch t.Request = Prepare(t.Request.Request, t.gateway.cluster.View()); {
		case t.unknownSpace:
			t.fail(errcode.New(errcode.NoSpace, "there is no space with the ID %d", t.Space))
		case t.err != nil:
			t.fail(t.err)
		default:
			t.start()
		}
	})
}

// afterSync runs next once the view is as new as the catalog was at this call.
func (t *task) afterSync(next func()) {
	t.gateway.cluster.Sync(func(err error) {
		switch {
		case t.ended:
		case err != nil:
			t.client.send(t.Request, &wire.Reply{Move: true})
			t.after(catalogPatience, func() { t.afterSync(next) })
		default:
			next()
		}
	})
}
