package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

func TestAReplicaNamesTheWideBagsOfItsStateAndOfItsUnappliedEntries(t *testing.T) {
	for _, c := range []command.Command{&command.Widen{Bag: bagA}, &command.Obey{Bag: bagA, Home: otherShard, Order: command.Open, Epoch: 2}} {
		r := newRig(t, 1)
		r.send(c)
		for r.links.Flush() || r.host.Flush() {
		}
		require.Empty(t, r.host.Contents(0, nil).WideBags)
		require.Equal(t, []command.Bag{bagA}, r.host.Contents(0, r.log[r.applied:]).WideBags)
		r.settle()
		require.Equal(t, []command.Bag{bagA}, r.host.Contents(0, nil).WideBags)
	}
}
