package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAFullDiskRefusesPiecesAndStillDeletesValues(t *testing.T) {
	r := newRig(t, 1)
	begin := func() command.Outcome { return r.do(r.request(&command.BeginPut{Data: []byte("pose")})).Outcome }
	stored, open := wire.Value{Serial: begin().Count, Size: 4, Hash: make([]byte, 32)}, command.ValueID{Serial: begin().Count}
	require.Empty(t, r.do(r.request(&command.SealPut{Value: stored})).Outcome.Code)

	r.diskFull = true
	require.EqualValues(t, errcode.DiskFull, begin().Code)
	require.EqualValues(t, errcode.DiskFull, r.do(r.request(&command.PutPiece{ID: open, Piece: 1, Data: make([]byte, 100_000)})).Outcome.Code)
	require.Less(t, len(r.log[len(r.log)-1]), 200, "a refused piece is not logged")
	require.True(t, r.do(r.request(&command.DeleteValue{Value: &stored})).Outcome.Changed)
}

func TestAReferenceWithAWrongSizeDeletesNothing(t *testing.T) {
	r := newRig(t, 1)
	stored := wire.Value{Serial: r.do(r.request(&command.BeginPut{Data: []byte("pose")})).Outcome.Count, Size: 4, Hash: make([]byte, 32)}
	r.do(r.request(&command.SealPut{Value: stored}))
	damaged := stored
	damaged.Size++
	require.False(t, r.do(r.request(&command.DeleteValue{Value: &damaged})).Outcome.Changed)
	require.True(t, r.do(r.request(&command.DeleteValue{Value: &stored})).Outcome.Changed)
}

func TestAJobGoesOnPuttingAtTheShardsLimit(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(item{"a", 1, 1})))
	claim := r.do(r.request(&command.Take{Pattern: anyItem, Lease: &wire.Lease{Millis: 3600_000}})).Outcome.Secret
	begin := func(claim *uint64) string { return r.do(r.request(&command.BeginPut{Claim: claim})).Outcome.Code }
	require.Empty(t, begin(&claim))
	for n := 1; n < limits.ShardPuts; n++ {
		if r.send(new(command.BeginPut)); n%500 == 0 {
			r.settle()
		}
	}
	require.EqualValues(t, errcode.Overloaded, begin(nil))
	require.Empty(t, begin(&claim))
	require.Empty(t, begin(&claim))
}

func TestIdlePutsEndAFewHundredAtATime(t *testing.T) {
	const puts = 1000
	r := newRig(t, 1)
	for range puts {
		r.send(r.request(&command.BeginPut{Data: []byte("pose")}))
	}
	left := puts
	r.host.OnApplied = func(_ uint32, _ uint64, m *machine.Machine) {
		open := len(slices.Collect(m.OpenPuts()))
		if r.now > 0 {
			require.LessOrEqual(t, left-open, 256)
			left = open
		}
	}
	r.settle()
	r.pass(limits.PutIdle+15*time.Second, env.TickInterval)
	require.Zero(t, left)
}

func TestPiecesWaitOutsideTheLogWhereOtherCommandsPassThem(t *testing.T) {
	const pieces, roomFor = 4, 1
	r := newRig(t, 1)
	r.host.MemoryBytes = 32 * roomFor * limits.PieceBytes
	r.settle()
	var calls []*link.Call
	stored := 0
	for range pieces {
		put := r.request(&command.BeginPut{Request: command.Request{Space: space}, Data: make([]byte, limits.PieceBytes)})
		calls = append(calls, r.links.Call(0, put, func(*command.Answer) { stored++ }))
	}
	out := r.send(r.request(outOf(item{"a", 1, 1})))
	for out.Outcome.Status == command.Undecided && r.turn() {
	}
	require.Equal(t, command.Done, out.Outcome.Status)
	require.LessOrEqual(t, stored, roomFor)

	// A stream that restarts withdraws its calls too, before it sends them again.
	for _, call := range calls[pieces/2:] {
		r.links.Withdraw(call, nil)
	}
	r.pass(time.Second, env.TickInterval)
	require.Equal(t, pieces/2, stored)
	require.Less(t, len(slices.Concat(r.log...)), (pieces/2+1)*limits.PieceBytes)
}
