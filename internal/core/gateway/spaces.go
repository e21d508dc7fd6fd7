package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// catalogPatience is how long a name waits for the catalog before the cached one is used.
// A stale ID is safe: its shards refuse it.
const catalogPatience = 300 * time.Millisecond

func (t *task) resolveSpace() {
	t.onCancel = (*task).timeOut
	fromView := func() bool {
		space, ok := t.gateway.cluster.View().SpaceByName(t.Name)
		if ok {
			t.reply(&wire.Reply{Space: space.ID})
		}
		return ok
	}
	t.after(catalogPatience, func() { fromView() })
	t.afterSync(func() {
		if !fromView() {
			t.fail(errcode.New(errcode.NoSpace, "there is no space %q; make it with: shardline space create", t.Name))
		}
	})
	if t.Cancel {
		t.timeOut()
	}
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
