package link

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// newFullNetwork returns a network in which reads fill a's window for b.
func newFullNetwork(t *testing.T) *network {
	n := newNetwork(t)
	n.connect()
	for i := range usualWindow {
		n.a.call(fmt.Sprint("filler", i))
	}
	n.run()
	require.Len(t, n.b.served, usualWindow)
	n.b.served = nil
	return n
}

// makeRoom answers the first of the reads that fill the window.
func (n *network) makeRoom(calls int) {
	for i := range calls {
		n.b.answer(fmt.Sprint("filler", i), "")
	}
	n.run()
}

func (n *node) callFor(origin Origin, shard uint32, name string) {
	n.CallFor(origin, shard, &command.Read{Query: command.Query{Pattern: []byte(name)}}, nil)
}

func (n *node) undo(name string) *caller {
	return n.send(&command.Undo{Request: command.Request{Name: name}})
}

func TestCallsWaitUnsentWhileTheWindowIsFull(t *testing.T) {
	n := newFullNetwork(t)
	withdrawn := n.a.out("withdrawn", 1)
	n.a.out("first", 1)
	n.a.out("second", 1)
	n.run()
	require.True(t, withdrawn.Unsent())
	require.Equal(t, 3, n.a.Holdup().Calls[Plain])

	n.a.Withdraw(withdrawn.Call, nil)
	require.Empty(t, n.take(), "giving up costs the leader nothing")
	n.makeRoom(1)
	require.Equal(t, []string{"first"}, n.b.served)
	require.EqualValues(t, 2+heldCallBytes, n.a.Backlog())
}

func TestEndingsGoFirstButEachClassHasAFloor(t *testing.T) {
	n := newFullNetwork(t)
	for range 2 * usualWindow {
		n.a.call("plain")
		n.a.undo("ending")
	}
	n.a.out("load", command.BulkBytes)
	n.run()
	floor := usualWindow / floorShare
	require.Equal(t, append(slices.Repeat([]string{"ending"}, floor), "load"), n.b.served)

	n.makeRoom(usualWindow)
	served := strings.Join(n.b.served, " ")
	require.Equal(t, floor, strings.Count(served, "plain"))
	require.Greater(t, strings.Count(served, "ending"), usualWindow-floor)
}

func TestSpacesAndThenClientsTakeTurns(t *testing.T) {
	n := newFullNetwork(t)
	for range 100 {
		for client := range uint64(3) {
			n.a.callFor(Origin{Space: 1, Client: client}, shard, "crowd")
		}
	}
	for range 100 {
		n.a.callFor(Origin{Space: 1, Client: 9}, shard, "late")
		n.a.callFor(Origin{Space: 2}, shard, "elsewhere")
	}
	n.makeRoom(80)
	served := strings.Join(n.b.served, " ")
	require.Equal(t, 40, strings.Count(served, "elsewhere"))
	require.Equal(t, 10, strings.Count(served, "late"))
}

func TestAClientsOldestRequestGoesFirst(t *testing.T) {
	n := newFullNetwork(t)
	for _, stamp := range []uint64{3, 1, 2} {
		n.a.callFor(Origin{Stamp: stamp}, shard, fmt.Sprint(stamp))
	}
	n.makeRoom(3)
	require.Equal(t, []string{"1", "2", "3"}, n.b.served)
}

func TestTheCallsOfOpenPatternsNeverWait(t *testing.T) {
	n := newFullNetwork(t)
	for _, shared := range []command.Command{&command.Watch{}, &command.Recheck{}, &command.Reserve{}} {
		require.False(t, n.a.send(shared).HeldBack(), "%T", shared)
	}
}

func TestReadsThatHadATurnAtTheirGatewayWaitForNoOther(t *testing.T) {
	n := newFullNetwork(t)
	for range usualWindow {
		for _, read := range []command.Command{&command.Count{}, &command.Top{}, &command.Scan{}, &command.Held{}} {
			require.False(t, n.a.send(read).HeldBack(), "%T", read)
		}
	}
}

func TestACollectorThatAsksForMuchLeavesTheWindowToOthers(t *testing.T) {
	n := newNetwork(t)
	n.connect()
	n.a.send(&command.Take{Max: limits.BatchTuples})
	for range usualWindow - 1 {
		require.False(t, n.a.call("plain").HeldBack())
	}
}

func TestASmallCallPassesHeldLoadsAndAWithdrawnOneKeepsNoRoom(t *testing.T) {
	n := newNetwork(t)
	n.connect()
	n.a.out("fills", usualWindow*command.BytesPerUnit)
	n.a.out("waits", command.BulkBytes)
	n.a.Withdraw(n.a.out("withdrawn", command.BulkBytes).Call, nil)
	n.a.call("passes")
	n.run()
	require.Equal(t, []string{"fills", "passes"}, n.b.served)
	require.EqualValues(t, usualWindow*command.BytesPerUnit+command.BulkBytes+heldCallBytes, n.a.Backlog())

	n.b.answer("fills", "")
	n.b.answer("passes", "")
	n.run()
	require.Equal(t, []string{"fills", "passes", "waits"}, n.b.served)
	require.EqualValues(t, command.BulkBytes, n.a.Backlog())
	require.Equal(t, costs{Bulk: 1 + command.BulkBytes/command.BytesPerUnit}, n.a.stream(shard).window.used)
}

func TestAnEndingOutlivesItsCaller(t *testing.T) {
	n := newFullNetwork(t)
	n.a.Withdraw(n.a.call("read").Call, nil)
	n.a.call("held")
	n.a.Withdraw(n.a.undo("undo").Call, nil)
	n.run()
	require.Equal(t, []string{"undo"}, n.b.served)
}

func TestParkedCallsLeaveTheWindow(t *testing.T) {
	n := newFullNetwork(t)
	n.a.call("next")
	n.run()
	require.Empty(t, n.b.served)
	n.b.answerFences(0)
	n.run()
	require.Equal(t, []string{"next"}, n.b.served)
	require.Empty(t, n.b.fences, "a window with room to spare needs no fence")
}

func TestAnUndoThatWaitsKeepsNoParkedCallInTheWindow(t *testing.T) {
	n := newFullNetwork(t)
	n.a.undo("waiting")
	for range 4 * usualWindow {
		n.a.call("parked")
	}
	for range 10 {
		n.b.answerFences(0)
		n.run()
	}
	require.Len(t, n.b.served, 1+4*usualWindow)
}

func TestAWindowShrinksOnlyIfItsNodeIsBusy(t *testing.T) {
	const delay = lateAfter / 2
	admittedAfter := func(longestTurn time.Duration) int {
		n := newFullNetwork(t)
		for range 2 * usualWindow {
			n.a.call("next")
		}
		n.pass(delay)
		n.b.answerFences(longestTurn)
		n.run()
		return len(n.b.served)
	}
	require.Less(t, admittedAfter(delay/2), usualWindow)
	require.Greater(t, admittedAfter(time.Millisecond), usualWindow, "the node is only far away")
}

func TestLoadsYieldToTheSmallRequestsOfOtherGateways(t *testing.T) {
	inFlight := func(hasSmallCalls bool) int {
		n := newFullNetwork(t)
		for range 100 {
			n.a.out("load", command.BulkBytes)
		}
		n.b.hasSmallCalls = hasSmallCalls
		n.b.answerFences(0)
		n.run()
		return len(n.b.served)
	}
	require.Positive(t, inFlight(true))
	require.Less(t, 4*inFlight(true), inFlight(false))
}

func TestLoadsYieldFurtherWhileTheyQueueForADisk(t *testing.T) {
	inFlight := func(delayOf func(round int) time.Duration) (calls int) {
		n := newNetwork(t)
		n.connect()
		n.b.hasSmallCalls = true
		for round := range 12 {
			for i := 0; n.a.HeldCalls() < 200; i++ {
				n.a.out(fmt.Sprint("load", round, i), command.BulkBytes)
			}
			n.run()
			served := n.b.served
			n.b.served, calls = nil, len(served)
			n.pass(delayOf(round))
			n.b.answerFences(0)
			for _, name := range served {
				n.b.answer(name, "")
			}
			n.run()
		}
		return calls
	}
	require.Equal(t, 1, inFlight(func(round int) time.Duration { return time.Duration(min(round, 1)) * lateAfter / 2 }))
	require.Greater(t, inFlight(func(int) time.Duration { return lateAfter / 2 }), 8, "the node is only far away")
}

func TestALateShardDoesNotHoldUpItsNodesOthers(t *testing.T) {
	n := newFullNetwork(t)
	n.b.OpenServer(shard+1, n.b)
	n.a.call("same shard")
	n.a.callFor(Origin{}, shard+1, "other shard")
	n.run()
	require.Empty(t, n.b.served)
	n.pass(lateAfter)
	require.Equal(t, []string{"other shard"}, n.b.served)
}

func TestANewLeaderGetsOneWindowOfTheBacklog(t *testing.T) {
	n := newFullNetwork(t)
	held := n.a.out("held", 1)
	n.elect(n.c)
	n.run()
	require.Len(t, n.c.served, usualWindow)
	require.True(t, held.Unsent())

	n.c.answerFences(0)
	n.run()
	n.c.answer("held", "")
	n.run()
	require.Zero(t, n.a.Backlog())
	for _, w := range n.a.windows {
		require.Zero(t, w.used)
	}
}

// flood keeps calls waiting for twenty rounds, and returns how many the leader got in the last. Its turns are short.
func flood(t *testing.T, delayOf func(calls int) time.Duration) int {
	n := newNetwork(t)
	n.connect()
	for round := 0; ; round++ {
		n.b.served = nil
		for n.a.HeldCalls() < 6*ampleWindow {
			n.a.call("next")
		}
		n.run()
		calls := len(n.b.served)
		if round == 20 || calls > 4*ampleWindow {
			return calls
		}
		n.pass(delayOf(calls))
		n.b.answerFences(time.Millisecond)
	}
}

func TestASlowSyncDoesNotCapTheRate(t *testing.T) {
	require.Greater(t, flood(t, func(int) time.Duration { return lateAfter / 2 }), 4*ampleWindow)
}

func TestAWindowStopsGrowingOnceThatOnlyAddsDelay(t *testing.T) {
	narrowNetwork := func(calls int) time.Duration { return targetDelay * time.Duration(calls) / time.Duration(ampleWindow) }
	require.LessOrEqual(t, flood(t, narrowNetwork), 4*ampleWindow)
}

func TestACancelGoesBeforeNewCalls(t *testing.T) {
	require.False(t, newFullNetwork(t).a.send(&command.Close{}).HeldBack())
}

func TestARenewalGoesBeforeNewCalls(t *testing.T) {
	require.False(t, newFullNetwork(t).a.send(&command.Renew{}).HeldBack())
}

func TestCallsWithAReservationGoBeforeNewOnes(t *testing.T) {
	n := newFullNetwork(t)
	n.a.out("load", usualWindow*command.BytesPerUnit)
	require.False(t, n.a.send(&command.Advance{}).HeldBack())
	require.False(t, n.a.send(&command.Ship{Take: command.Take{Move: &command.Move{}, Token: 1}}).HeldBack())
	require.True(t, n.a.send(&command.Ship{Take: command.Take{Move: &command.Move{}}}).HeldBack())
}

func TestAStreamThatIsNoLongerLateKeepsWhatItsWindowHasGrown(t *testing.T) {
	n := newFullNetwork(t)
	n.pass(lateAfter)
	s := n.a.stream(shard)
	require.True(t, s.window.isPrivate)
	s.window.size, s.flight.began = 4*usualWindow, n.a.Now()-time.Millisecond
	n.b.answerFences(0)
	n.makeRoom(usualWindow)
	require.False(t, s.window.isPrivate)
	require.Equal(t, 4*usualWindow, s.window.size)
}

func TestASmallWindowLapsesNoFasterThanALargeOne(t *testing.T) {
	defer func(usual int) { usualWindow = usual }(usualWindow)
	usualWindow = 4
	for _, size := range []int{16, 8192} {
		w := newNetwork(t).a.newWindow(1, size)
		for range 64 {
			w.tick(time.Second)
		}
		require.InEpsilon(t, 0.6*float64(size), w.size, 0.1)
	}
}
