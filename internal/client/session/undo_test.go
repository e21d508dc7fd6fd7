package session

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/undoid"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (n *node) expectUndoOf(take *wire.Request, kept uint32) *wire.Request {
	n.t.Helper()
	undo := n.expect(wire.OpUndo)
	require.Equal(n.t, &wire.Request{
		Op: wire.OpUndo, Slot: take.Slot, Seq: take.Seq + 1, Stamp: take.Stamp, Space: take.Space, Pattern: take.Pattern, Attempt: take.Attempt, Kept: kept,
	}, undo)
	return undo
}

func requirePending(t *testing.T, s *Session, undo *wire.Request, err error) {
	t.Helper()
	requireCode(t, errcode.OutcomeUnknown, err)
	pending, ok := errors.AsType[*UndoPending](err)
	require.True(t, ok, "%v", err)
	require.Equal(t, undoid.Of(s.knownAs, undo), pending.ID)
}

// deliver returns the Delivery of a take that is answered with reply, and the take as it was sent.
func deliver(t *testing.T, s *Session, n *node, reply wire.Reply) (*Delivery, *wire.Request) {
	delivered := make(chan *Delivery)
	go func() {
		d, _ := s.Take(t.Context(), new(take))
		delivered <- d
	}()
	sent := n.expect(wire.OpIn)
	n.reply(sent, reply)
	return <-delivered, sent
}

func TestAnUnknownTakeIsUndoneAndItsLateResultIgnored(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, all *nodes, s *Session, n *node) {
		request := take
		request.Attempt = &wire.Attempt{Number: 2, Shard: 3}
		cancel, done := giveUp(t, s, n, request)
		undo, err := n.expectUndoOf(cancel, 0), (<-done).err
		requirePending(t, s, undo, err)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		n.reply(cancel, won)
		n.reply(undo, wire.Reply{Code: string(errcode.Overloaded)})
		n.expectUndoOf(cancel, 0)
		n.crash()
		n = <-all.accepted
		n.expectUndoOf(cancel, 0)
		require.False(t, s.Idle())
		n.reply(undo, wire.Reply{Count: 1})
		n.expectNothing()
		require.True(t, s.Idle())

		begin(t.Context(), s, out)
		next := n.expect(wire.OpOut)
		require.Equal(t, [2]uint64{uint64(undo.Slot), undo.Seq + 1}, [2]uint64{uint64(next.Slot), next.Seq})
	})
}

func TestACloseUndoesItsUndecidedTakesAndNamesThem(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		done := begin(t.Context(), s, take)
		sent := n.expect(wire.OpIn)
		err := s.Close()
		require.True(t, n.expect(wire.OpIn).Cancel)
		undo := n.expectUndoOf(sent, 0)
		requirePending(t, s, undo, err)
		requirePending(t, s, undo, (<-done).err)
	})
}

func TestADeliveryKeepsItsSlotUntilItIsUndone(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		d, sent := deliver(t, s, n, wire.Reply{Tuples: []byte("prizes"), Count: 3})
		other, next := deliver(t, s, n, won)
		require.NotEqual(t, sent.Slot, next.Slot)
		other.Keep()
		require.False(t, s.Idle())

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := d.Undo(ctx, 1)
		undo := n.expectUndoOf(sent, 1)
		requirePending(t, s, undo, err)
		n.reply(undo, wire.Reply{Count: 2})
		d.Keep()
		require.NoError(t, s.Close())
	})
}

func TestADiscardingTakeIsNeverPutBack(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		discard := take
		discard.Discard = true
		cancel, done := giveUp(t, s, n, discard)
		requireCode(t, errcode.OutcomeUnknown, (<-done).err)
		n.reply(cancel, won)
		n.expectNothing()
	})
}

func TestATakeThatItsNodeCallsUnknownIsUndone(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		done := begin(t.Context(), s, take)
		sent := n.expect(wire.OpIn)
		n.reply(sent, wire.Reply{Code: string(errcode.OutcomeUnknown)})
		requirePending(t, s, n.expectUndoOf(sent, 0), (<-done).err)
	})
}

func TestACloseAcknowledgesALargeTake(t *testing.T) {
	script(t, twoNodes, func(t *testing.T, _ *nodes, s *Session, n *node) {
		d, sent := deliver(t, s, n, wire.Reply{Tuples: make([]byte, wire.LargeHaulBytes), Count: 1})
		d.Keep()
		closed := make(chan error)
		go func() { closed <- s.Close() }()
		receipt := n.expect(wire.OpAcknowledge)
		require.Equal(t, sent.Slot, receipt.Slot)
		n.reply(receipt, wire.Reply{})
		require.NoError(t, <-closed)
	})
}
