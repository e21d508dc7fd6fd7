package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/query"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAScansViewIsReportedUntilItEndsOrItsClientLeaves(t *testing.T) {
	for _, leaves := range []bool{true, false} {
		r := newRig(t, wire.LatestVersion)
		w, job := r.connect(1), encode("job", 1)
		w.send(wire.Request{Op: wire.OpScan, Pattern: anyJob})
		_, call := expectCall[*command.Scan](r)
		cursor := command.Cursor{Signature: tuple.AppendSignature(nil, tuple.Fields(job, nil)), From: 1, View: 7}
		call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Count: 1, Tuples: job}, Cursor: cursor.Encode()})
		w.expectReply()
		for i := range 3 {
			r.pass(2 * query.ReadersEvery)
			report, call := expectCall[*command.Readers](r)
			require.Equal(t, []uint64{7}, report.Views)
			answer := status(command.Done)
			if i == 2 && leaves {
				w.client.Close()
			} else if i == 2 {
				answer.Claims = report.Views
			}
			call.answer(answer)
		}
		r.pass(4 * query.ReadersEvery)
		r.expectNoCall()
	}
}
