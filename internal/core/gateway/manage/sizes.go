package manage

import (
	"encoding/json"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	// sizesTimeout is how long a list of spaces waits for a shard's sizes.
	sizesTimeout = time.Second
	// easingTimeout is how long the answer to a new share, or to a quota's end, waits for a shard to follow it.
	easingTimeout = 3 * time.Second
	// longestMeasureGap bounds the pause before a shard that is behind is asked again.
	longestMeasureGap = 250 * time.Millisecond
)

// spaceList adds the spaces' sizes to the catalog's list, if it is asked to.
type spaceList struct{ catalogCommand }

func (o *spaceList) Start() {
	var query admin.SpaceQuery
	_ = json.Unmarshal(o.Body, &query) // It is optional.
	switch {
	case query.Cached:
		o.ReplyJSON(o.Gateway.Cluster.View().Spaces())
		return
	case query.Name != "":
		o.AfterSync(func() { o.replyNamed(query.Name) })
		return
	}
	o.run(func(body []byte) {
		var spaces []admin.Space
		if !query.Sizes || json.Unmarshal(body, &spaces) != nil {
			o.Reply(&wire.Reply{Body: body})
			return
		}
		o.InTurn(kernel.Listing, func() { o.measure(spaces, &command.Measure{}, sizesTimeout, func() { o.ReplyJSON(spaces) }) })
	})
}

func (o *spaceList) replyNamed(name string) {
	view := o.Gateway.Cluster.View()
	space, _ := view.SpaceByName(name)
	space.Name, space.Version = name, admin.Version(view.Version)
	o.ReplyJSON([]admin.Space{space})
}

// spaceSet changes a space's quota or share, and answers once the shards' leaders go by that.
type spaceSet struct{ catalogCommand }

var _ kernel.Setting = (*spaceSet)(nil)

func (*spaceSet) IsSetting() {}

func (o *spaceSet) OnCancel() { o.stopAsking() }

func (o *spaceSet) Start() {
	o.run(func(body []byte) {
		spaces := make([]admin.Space, 1)
		_ = json.Unmarshal(body, &spaces[0]) // this node has encoded it
		var asked admin.SpaceChange
		_ = json.Unmarshal(o.Body, &asked) // the catalog has accepted it
		measure, done := &command.Measure{Catalog: o.Gateway.Cluster.View().Version}, func() { o.ReplyJSON(spaces[0]) }
		if asked.MaxBytes == nil || *asked.MaxBytes <= 0 {
			o.measure(spaces, measure, easingTimeout, done)
			return
		}
		o.enforce(spaces[0].ID, nil, func() { o.measure(spaces, measure, 0, done) })
	})
}

// measure adds up the sizes of spaces, from the shards that answer in time. A timeout of 0 waits for all.
func (o *catalogCommand) measure(spaces []admin.Space, measure *command.Measure, timeout time.Duration, done func()) {
	byID, pending := map[uint64]*admin.Space{}, o.Gateway.Cluster.View().Shards
	for i := range spaces {
		byID[spaces[i].ID], spaces[i].Bytes = &spaces[i], new(int64)
	}
	end := sync.OnceFunc(func() {
		for i := range spaces {
			spaces[i].AtLeast = spaces[i].AtLeast || pending > 0
		}
		done()
	})
	var ask func(shard uint32)
	ask = func(shard uint32) {
		o.Call(shard, measure, func(a *command.Answer) {
			var sizes command.Sizes
			if _, err := sizes.UnmarshalMsg(a.Body); a.Outcome.Status != command.Done || err != nil {
				o.Later(min((o.Gateway.Env.Now()-o.Began())/16, longestMeasureGap), func() { ask(shard) })
				return
			}
			for _, size := range sizes {
				if space := byID[size.Space]; space != nil {
					*space.Bytes, space.AtLeast = *space.Bytes+size.Bytes, space.AtLeast || size.IsPartial
				}
			}
			if pending--; pending == 0 {
				end()
			}
		})
	}
	for shard := range pending {
		ask(shard)
	}
	if timeout > 0 {
		o.Later(timeout, end)
	}
}
