package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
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
	r.reach(wire.Version5)
	stored := wire.Value{Serial: r.do(r.request(&command.BeginPut{Data: []byte("pose")})).Outcome.Count, Size: 4, Hash: make([]byte, 32)}
	r.do(r.request(&command.SealPut{Value: stored}))
	damaged := stored
	damaged.Size++
	require.False(t, r.do(r.request(&command.DeleteValue{Value: &damaged})).Outcome.Changed)
	require.True(t, r.do(r.request(&command.DeleteValue{Value: &stored})).Outcome.Changed)
}
