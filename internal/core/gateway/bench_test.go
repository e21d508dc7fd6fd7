package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/reads"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// campaignRequest ends this many jobs, each with 22 results and a keep-best, and claims as many with a read.
func campaignRequest(r *rig, jobs int) *wire.Request {
	request := &wire.Request{
		Op: wire.OpSettle, Space: 1, Slot: 3, Seq: 1 << 20, Stamp: 1 << 39, Shard: r.shardOf(anyJob),
		Pattern: anyJob, Max: uint32(jobs), Lease: &wire.Lease{}, Reads: paramOfJob,
	}
	for job := range jobs {
		id, before := 1<<33+job*7919, len(request.Tuples)
		for pose := range 22 {
			request.Tuples = append(request.Tuples, encode("result", id, pose, 1/float64(id+pose))...)
		}
		request.Updates = append(request.Updates, wire.Update{
			Kind: wire.KeepMax, Pattern: encode("best", tuple.Int, tuple.Float), Field: 2, Operand: encode("best", id, 0.5), Initial: encode("best", 0, -1.0),
		})
		request.Groups = append(request.Groups,
			wire.Group{Ending: wire.EndFinish, Claims: []uint64{1<<60 + uint64(job)}, TupleBytes: uint32(len(request.Tuples) - before), Updates: 1})
	}
	if jobs == 1 {
		request.Op, request.Claim, request.Groups, request.Max = wire.OpFinish, &wire.ClaimID{Shard: request.Shard, Secret: 1 << 60}, nil, 0
	}
	return request
}

// answerCampaign answers calls as a cluster would whose bags never change, and whose best score is out of reach.
func answerCampaign(r *rig, jobs []byte) {
	for r.endTurn(); len(r.calls) > 0; r.endTurn() {
		calls := r.calls
		r.calls = nil
		for _, call := range calls {
			switch c := call.command.(type) {
			case *command.Settle:
				outcomes := make([]command.Outcome, len(c.Requests))
				for i := range outcomes {
					outcomes[i] = command.Outcome{Status: command.Done, Count: uint64(c.Requests[i].Max), Secret: 1 << 60, Tuples: jobs}
				}
				call.answer(status(command.Dry))
				r.endTurn()
				for _, check := range r.calls {
					check.answer(versions(1))
				}
				r.calls = nil
				call.answer(command.Answer{Outcome: outcomes[0], Others: outcomes[1:], Noticed: true})
			case *command.Read:
				call.answer(found(encode("best", 1, 1.0), 1))
			default:
				call.answer(versions(1))
			}
		}
	}
}

// BenchmarkCampaign is a gateway's work for 64 jobs, from their frames to their replies, with the link's.
func BenchmarkCampaign(b *testing.B) {
	for _, batch := range []int{1, 64} {
		b.Run(fmt.Sprint("batches of ", batch), func(b *testing.B) {
			r := newRig(b, wire.LatestVersion)
			var jobs []byte
			for job := range batch {
				jobs = append(jobs, encode("job", job%40)...)
			}
			var workers []*worker
			for id := range 64 / batch {
				workers = append(workers, r.connect(uint64(id+1)))
			}
			frame := wire.Append(nil, campaignRequest(r, batch))
			round := func() {
				for _, w := range workers {
					request := new(wire.Request)
					if err := wire.Decode(frame, request); err != nil {
						b.Fatal(err)
					}
					w.replies = w.replies[:0]
					w.client.Handle(r.gateway.Prepare(request, r.view))
				}
				answerCampaign(r, jobs)
			}
			for range 2 {
				round()
				r.pass(reads.SteadyAfter)
			}
			b.ReportAllocs()
			for b.Loop() {
				round()
			}
			require.Len(b, workers[0].expectReply().Claims, batch)
		})
	}
}
