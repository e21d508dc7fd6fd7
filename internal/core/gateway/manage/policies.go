package manage

import (
	"encoding/json"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// enforce has every shard log a space's policy, as this node's catalog has it. Any shard may get a part of a bag, and one
// that is silent may still serve. trimmed is nil, or a bag that must by then have dropped what its cap does not keep.
func (o *catalogCommand) enforce(space uint64, trimmed tuple.Signature, done func()) {
	view := o.Gateway.Cluster.View()
	var c command.Command
	switch {
	case view.ClusterVersion >= wire.Version6:
		c = &command.SetPolicy{Policy: *view.Policy(space), Trimmed: string(trimmed)}
	case trimmed == nil:
		c = command.PauseOf(view.Policy(space))
	default:
		c = &command.SetCap{Bag: command.Bag{Space: space, Signature: trimmed}, Cap: command.Cap(view.Cap(space, trimmed))}
	}
	callAllShards(o.Gateway, c, o.Call, done)
}

func (o *catalogCommand) stopAsking() {
	o.Fail(errcode.New(errcode.OutcomeUnknown, "the catalog or some shard has not answered in time; the command may yet take effect, and is safe to repeat"))
}

// pauseChange has the catalog record a pause or its end, and answers once that is in force.
type pauseChange struct{ catalogCommand }

var _ kernel.Setting = (*pauseChange)(nil)

func (o *pauseChange) Start() { o.run(func([]byte) { o.tellShards() }) }

func (o *pauseChange) OnCancel() { o.stopAsking() }

func (o *pauseChange) tellShards() {
	var asked admin.PauseChange
	_ = json.Unmarshal(o.Body, &asked) // the catalog has accepted it
	space, exists := o.Gateway.Cluster.View().SpaceByName(asked.Name)
	if !exists {
		o.Fail(wire.ErrDroppedMeanwhile)
		return
	}
	o.enforce(space.ID, nil, func() { o.ReplyJSON(space) })
}

func (*pauseChange) IsSetting() {}
