package manage

import (
	"encoding/json"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// pauseChange has the catalog record a pause or its end, and answers once every shard has logged that. Any shard may get a part of the bag.
type pauseChange struct{ catalogCommand }

var _ kernel.Setting = (*pauseChange)(nil)

func (o *pauseChange) Start() { o.run(func([]byte) { o.tellShards() }) }

func (o *pauseChange) OnCancel() { o.stopAsking() }

func (o *catalogCommand) stopAsking() {
	o.Fail(errcode.New(errcode.OutcomeUnknown, "the catalog or some shard has not answered in time; the command may yet take effect, and is safe to repeat"))
}

func (o *pauseChange) tellShards() {
	var asked admin.PauseChange
	_ = json.Unmarshal(o.Body, &asked) // the catalog has accepted it
	space, exists := o.Gateway.Cluster.View().SpaceByName(asked.Name)
	if !exists {
		o.Fail(wire.ErrDroppedMeanwhile)
		return
	}
	o.logPauses(space.ID, func() { o.ReplyJSON(space) })
}

// logPauses has every shard log which bags of a space are paused.
func (o *catalogCommand) logPauses(space uint64, done func()) {
	view := o.Gateway.Cluster.View()
	callAllShards(o.Gateway, command.NewPause(space, view.ClusterID, view.Version, view.Pauses()[space]), o.Call, done)
}

func (*pauseChange) IsSetting() {}
