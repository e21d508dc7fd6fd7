package link

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

func TestHeldCallsGoByTheSharesOfTheirSpaces(t *testing.T) {
	var queue fairQueue
	for i := range uint64(1000) {
		queue.push(&Call{origin: Origin{Space: 1, Client: i}, stream: new(stream), command: new(command.Out), Cost: command.Cost{Units: 2}})
		queue.push(&Call{origin: Origin{Space: 2, Share: 3}, stream: new(stream), command: new(command.Out), Cost: command.Cost{Units: 2}})
	}
	served := map[uint64]int{}
	for range 400 {
		served[queue.pop().origin.Space]++
	}
	require.InDelta(t, 300, served[2], 2)
}
