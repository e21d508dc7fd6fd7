package gateway

import (
	"encoding/json"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// pauseChange has the catalog record a pause or its end, and answers once every shard has logged that. Any shard may get a part of the bag.
type pauseChange struct{ catalogCommand }

func (o *pauseChange) start() { o.run(func([]byte) { o.tellShards() }) }

func (o *pauseChange) cancel() { o.stopAsking() }

func (o *catalogCommand) stopAsking() {
	o.fail(errcode.New(errcode.OutcomeUnknown, "the catalog or some shard has not answered in time; the command may yet take effect, and is safe to repeat"))
}

func (o *pauseChange) tellShards() {
	var asked admin.PauseChange
	_ = json.Unmarshal(o.Body, &asked) // the catalog has accepted it
	space, exists := o.gateway.cluster.View().SpaceByName(asked.Name)
	if !exists {
		o.fail(wire.ErrDroppedMeanwhile)
		return
	}
	o.logPauses(space.ID, func() { o.replyJSON(space) })
}

// logPauses has every shard log which bags of a space are paused.
func (o *catalogCommand) logPauses(space uint64, done func()) {
	view := o.gateway.cluster.View()
	callAllShards(o.gateway, command.NewPause(space, view.ClusterID, view.Version, view.Pauses()[space]), o.call, done)
}

func (*pauseChange) isSetting() {}
