package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

func TestAFullShardTakesPartInARecount(t *testing.T) {
	r := newRig(t, 1)
	r.diskFull = true
	stage := (&command.Recount{Base: 1, Shards: farShard + 1, Stage: 1}).Message(0)
	coming := (&command.Announcement{Stage: command.Coming, Shipment: 8, Pattern: anyItem}).Message(0, space)
	deliver := func(first uint64, messages ...command.Message) command.Outcome {
		return r.do(&command.Deliver{From: farShard, First: first, Messages: messages}).Outcome
	}
	require.Equal(t, command.Missed, deliver(10, stage).Status, "a message out of order would fill the log for nothing")
	require.EqualValues(t, 9, deliver(10).Count, "numbers that a recovery has lost are skipped")
	require.Equal(t, command.Missed, deliver(10).Status)
	require.EqualValues(t, 10, deliver(10, stage, coming, stage).Count)
	require.Equal(t, command.Missed, deliver(11, coming, stage).Status)
}
