package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The rig's gateway begins with room for this many states of eight pieces.
const firstStates, stateBytes = 16, 8 * limits.PieceBytes

var fullPiece = make([]byte, limits.PieceBytes)

func (w *worker) askTurn(size uint64) {
	w.send(wire.Request{Op: wire.OpAskTurn, ForClaim: &wire.ClaimID{Secret: w.client.ID()}, Value: &wire.Value{Size: size}})
}

func (w *worker) sendForState(op wire.Op, value *wire.Value, body []byte) {
	w.send(wire.Request{Op: op, ForClaim: &wire.ClaimID{Secret: w.client.ID()}, AsState: true, Value: value, Body: body})
}

// storePiece has a piece of the worker's state confirmed.
func (w *worker) storePiece(piece uint32) {
	if piece == 0 {
		w.sendForState(wire.OpBeginPut, nil, fullPiece)
	} else {
		w.sendForState(wire.OpPutPiece, &wire.Value{Serial: 1, Piece: piece}, fullPiece)
	}
	_, call := expectCall[command.Command](w.rig)
	call.answer(status(command.Done))
	require.Empty(w.rig.t, w.expectReply().Code)
}

func (w *worker) seal() {
	w.sendForState(wire.OpSealPut, &wire.Value{Serial: 1, Hash: make([]byte, 32)}, nil)
	expectCall[*command.SealPut](w.rig)
}

// takeAllTurns has states of this size take all turns.
func (r *rig) takeAllTurns(size uint64) (begun []*worker) {
	for id := range uint64(firstStates) {
		w := r.connect(100 + id)
		w.askTurn(size)
		require.True(r.t, w.expectReply().Changed)
		begun = append(begun, w)
	}
	return begun
}

func TestStatesBeginInOrderAsOthersEnd(t *testing.T) {
	r := newRig(t, wire.Version7)
	begun, first, leaving, second := r.takeAllTurns(stateBytes), r.connect(1), r.connect(2), r.connect(3)
	for _, w := range []*worker{first, leaving, second} {
		w.askTurn(stateBytes)
		w.expectNoReply()
	}
	leaving.client.Close()
	begun[0].seal()
	require.True(t, first.expectReply().Changed)
	second.expectNoReply()
	begun[1].seal()
	require.True(t, second.expectReply().Changed)
}

func TestAStateThatWaitsHearsWhatIsAheadAndKeepsItsPlace(t *testing.T) {
	r := newRig(t, wire.Version7)
	begun, first, second := r.takeAllTurns(1<<30), r.connect(1), r.connect(2)
	first.askTurn(1 << 30)
	second.askTurn(1 << 30)
	r.pass(500 * time.Millisecond)
	for _, w := range begun {
		w.sendForState(wire.OpBeginPut, nil, fullPiece)
	}
	_, call := expectCall[*command.BeginPut](r)
	call.answer(status(command.Done))
	begun[0].expectReply()
	begun[0].sendForState(wire.OpPutPiece, &wire.Value{Serial: 1, Piece: 1}, fullPiece)
	r.pass(600 * time.Millisecond)
	r.calls = nil
	// The window has grown by a little, which is enough for one more state.
	require.True(t, first.expectReply().Changed)
	reply := second.expectReply()
	require.False(t, reply.Changed)
	require.EqualValues(t, 1<<30, reply.Count)

	third := r.connect(3)
	third.askTurn(1 << 30)
	second.askTurn(1 << 30)
	begun[1].client.Close()
	require.True(t, second.expectReply().Changed)
	third.expectNoReply()
}

// askMany has so many more states ask for their turns.
func (r *rig) askMany(count uint64) (asking []*worker) {
	for id := range count {
		w := r.connect(1000 + id)
		w.askTurn(1 << 30)
		asking = append(asking, w)
	}
	return asking
}

func TestSlowClientsHoldUpNoOthers(t *testing.T) {
	r := newRig(t, wire.Version7)
	slow, others := r.takeAllTurns(1<<30), r.askMany(2*firstStates)
	r.pass(500 * time.Millisecond)
	others[0].expectNoReply() // Their silence alone shows nothing.
	for _, w := range slow {
		w.storePiece(0)
	}
	r.pass(200 * time.Millisecond)
	for _, w := range others {
		require.True(t, w.expectReply().Changed)
	}
}

func TestNoClientCountsAsSlowWhileTheNodeHoldsFramesBack(t *testing.T) {
	r := newRig(t, wire.Version7)
	begun, others := r.takeAllTurns(1<<30), r.askMany(firstStates)
	r.gateway.NoteHeldFrames(true)
	for _, w := range begun {
		w.storePiece(0)
	}
	r.pass(500 * time.Millisecond)
	others[firstStates-1].expectNoReply()
	r.gateway.NoteHeldFrames(false)
	r.pass(200 * time.Millisecond)
	require.True(t, others[firstStates-1].expectReply().Changed)
}

func TestTheNodesOwnStallsDoNotShrinkTheWindow(t *testing.T) {
	r := newRig(t, wire.Version7)
	w := r.connect(1)
	w.askTurn(1 << 30)
	require.True(t, w.expectReply().Changed)
	w.storePiece(0)
	for piece := range uint32(200) {
		w.sendForState(wire.OpPutPiece, &wire.Value{Serial: 1, Piece: 1 + piece}, fullPiece)
		_, call := expectCall[*command.PutPiece](r)
		r.now += 500 * time.Millisecond
		call.answer(status(command.Done))
		require.Empty(t, w.expectReply().Code)
	}
	r.pass(200 * time.Millisecond)
	r.takeAllTurns(stateBytes)
}

func TestSilentAndHugeStatesHoldUpNoOthers(t *testing.T) {
	r := newRig(t, wire.Version7)
	begun, huge, small := r.takeAllTurns(1<<30), r.connect(1), r.connect(2)
	huge.askTurn(1 << 30)
	small.askTurn(stateBytes)
	require.True(t, small.expectReply().Changed)
	huge.expectNoReply()
	r.pass(500 * time.Millisecond)
	huge.cancel()
	huge.expectReply()
	huge.askTurn(1 << 30)
	r.pass(700 * time.Millisecond)
	require.True(t, huge.expectReply().Changed)
	// A slow link has not cost a state its turn.
	r.takeAllTurns(1 << 30)
	begun[0].storePiece(0)
}

func TestOneSpacesWaveHoldsUpNoOtherSpace(t *testing.T) {
	r := newRig(t, wire.Version7)
	r.view = topology.NewView(&catalog.State{Shards: 64, Spaces: []catalog.Space{{ID: 1, Name: "default"}, {ID: 2, Name: "other"}}, ClusterVersion: wire.Version7})
	begun := r.takeAllTurns(stateBytes)
	r.askMany(100)
	other := r.connect(1)
	other.last = wire.Request{Op: wire.OpAskTurn, Space: 2, Seq: 1, ForClaim: &wire.ClaimID{Secret: 1}, Value: &wire.Value{Size: stateBytes}}
	other.repeat(func(*wire.Request) {})
	other.expectNoReply()
	for _, w := range begun[:3] {
		w.seal()
	}
	require.True(t, other.expectReply().Changed)
}

func TestAFirstPieceThatComesBeforeItsTurnWaitsAndReachesNoShard(t *testing.T) {
	r := newRig(t, wire.Version6)
	begun, library, simple := r.takeAllTurns(stateBytes), &worker{rig: r}, r.connect(2)
	library.client, _ = r.gateway.Connect(library, &wire.Hello{Version: wire.Version, Client: 1, Resends: true})
	library.sendForState(wire.OpBeginPut, nil, fullPiece)
	simple.sendForState(wire.OpBeginPut, nil, fullPiece)
	r.expectNoCall()
	require.Zero(t, r.gateway.Backlog())

	begun[0].seal()
	require.True(t, library.expectReply().Again)
	library.repeat(func(*wire.Request) {})
	put, _ := expectCall[*command.BeginPut](r)
	require.EqualValues(t, 1, *put.Claim)

	begun[1].seal()
	put, _ = expectCall[*command.BeginPut](r)
	require.EqualValues(t, 2, *put.Claim)
	require.Len(t, put.Data, limits.PieceBytes)
}

// A gateway reads this many pieces at once.
const fetches = 16

// fetchBesideABacklog has states wait for over a second, with the last of them from waiting. Then it begins the fetches.
func (r *rig) fetchBesideABacklog(waiting *worker, hasDeadline bool) (calls int) {
	begun := r.takeAllTurns(1 << 30)
	keepBusy := func() {
		for id := range uint64(50) {
			r.connect(1000 + uint64(r.now) + id).askTurn(1 << 30)
		}
		begun[0].storePiece(1)
		r.pass(600 * time.Millisecond)
	}
	keepBusy()
	keepBusy()
	waiting.send(wire.Request{Op: wire.OpAskTurn, ForClaim: &wire.ClaimID{Secret: 1}, Value: &wire.Value{Size: 1 << 30}, HasDeadline: hasDeadline})
	begun[0].storePiece(1)
	for id := range uint64(fetches) {
		r.connect(200 + id).send(wire.Request{Op: wire.OpGetState, Claim: &wire.ClaimID{Secret: id}, Value: &wire.Value{Serial: 1}})
		_, call := expectCall[*command.GetState](r)
		located := status(command.Done)
		located.Body = wire.Append(nil, &command.OwnedValue{Value: wire.Value{Serial: command.ScatteredSerial | 1, Size: stateBytes}})
		call.answer(located)
		r.endTurn()
		calls, r.calls = calls+len(r.calls), nil
	}
	return calls
}

func TestFetchesOfStatesDoNotYieldToSteadySaves(t *testing.T) {
	r := newRig(t, wire.Version7)
	require.Equal(t, fetches, r.fetchBesideABacklog(r.connect(1), false))
}

func TestFetchesOfStatesYieldOnlyWhileAStateWithADeadlineWaits(t *testing.T) {
	r := newRig(t, wire.Version7)
	waiting := r.connect(1)
	require.Zero(t, r.fetchBesideABacklog(waiting, true))
	waiting.client.Close()
	r.pass(200 * time.Millisecond)
	require.Len(t, r.calls, fetches)
}

func TestFetchesOfStatesGetAShareBesideStatesWithDeadlines(t *testing.T) {
	r := newRig(t, wire.Version7)
	require.Zero(t, r.fetchBesideABacklog(r.connect(1), true))
	r.pass(200 * time.Millisecond)
	require.InDelta(t, 6, len(r.calls), 2)
	require.EqualValues(t, 1, r.calls[0].command.(*command.GetPiece).Value.Piece, "a state that began with no bytes has its first in piece 1")
	r.pass(time.Second)
	require.Len(t, r.calls, fetches)
}

func TestPiecesOnTheirWayCountAsBacklog(t *testing.T) {
	r := newRig(t, wire.Version7)
	r.connect(1).sendForState(wire.OpBeginPut, nil, fullPiece)
	_, call := expectCall[*command.BeginPut](r)
	require.EqualValues(t, limits.PieceBytes, r.gateway.Backlog())
	call.answer(status(command.Done))
	r.endTurn()
	require.Zero(t, r.gateway.Backlog())
}
