package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// newSlowNetwork returns a network in which b has taken a second over a round of one load, for no fault of that load.
func newSlowNetwork(t *testing.T) *network {
	n := newNetwork(t)
	n.connect()
	n.b.hasSmallCalls = true
	n.a.out("first", usualWindow*command.BytesPerUnit)
	n.run()
	n.pass(time.Second)
	n.b.answerFences(0)
	n.b.answer("first", "")
	n.run()
	w := n.a.stream(shard).window
	require.True(t, w.isPrivate)
	w.size = leastWindow
	return n
}

func (n *node) admitted(calls int, asked command.Command) (count int) {
	for range calls {
		if !n.send(asked).HeldBack() {
			count++
		}
	}
	return count
}

func TestLoadsAndMovesKeepATrickleOnASlowNode(t *testing.T) {
	n := newSlowNetwork(t)
	for i := range 8 {
		n.a.out(fmt.Sprint("load", i), command.BulkBytes)
	}
	require.Equal(t, 4, n.a.HeldCalls())
	require.Equal(t, 64, newSlowNetwork(t).a.admitted(64, &command.Step{}))
}

func TestATrickleCountsPiecesByTheirSize(t *testing.T) {
	require.Equal(t, 1, newSlowNetwork(t).a.admitted(8, &command.PutPiece{Data: make([]byte, limits.PieceBytes)}))
	require.Equal(t, 1, newSlowNetwork(t).a.admitted(8, &command.GetPiece{Value: wire.Value{Size: 1 << 30}}))
}

func TestOneSlowRoundGrowsAWindowToItsTrickleUnlessItsNodeIsBusy(t *testing.T) {
	admittedAfter := func(longestTurn time.Duration) int {
		n := newSlowNetwork(t)
		for range usualWindow {
			n.a.call("next")
		}
		n.run()
		n.pass(time.Second)
		n.b.served = nil
		n.b.answerFences(longestTurn)
		n.run()
		return len(n.b.served)
	}
	require.Equal(t, mostTrickle, admittedAfter(targetDelay))
	require.Equal(t, leastWindow, admittedAfter(time.Second))
}
