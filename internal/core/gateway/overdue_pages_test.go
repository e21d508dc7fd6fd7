package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAPageDoesNotWaitLongForShardsThatItCanLeaveToTheNext(t *testing.T) {
	for patience, endsAfter := range map[uint32]time.Duration{0: 3 * time.Second, 1500: 1500 * time.Millisecond} {
		r := newRig(t, wire.LatestVersion)
		w, scan := r.connect(1), wire.Request{Op: wire.OpScan, Pattern: encode(tuple.Int), PatienceMillis: patience}
		w.send(scan)
		_, first := expectCall[*command.Scan](r)
		r.pass(time.Second)
		first.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Count: 1, Tuples: encode(7)}})
		r.endTurn()
		require.NotEmpty(t, r.takeCalls(), "it asks no shard ahead")
		r.pass(endsAfter - time.Second - 200*time.Millisecond)
		w.expectNoReply()
		r.pass(400 * time.Millisecond)
		page := w.expectReply()
		require.Equal(t, encode(7), page.Tuples)

		scan.Cursor = page.Cursor
		w.send(scan)
		_, second := expectCall[*command.Scan](r)
		require.Equal(t, first.shard+1, second.shard)
	}
}
