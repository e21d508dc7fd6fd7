package gateway

import (
	"testing"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// campaignRequest ends this many jobs, each with 22 results and a keep-best, and claims as many with a read.
func campaignRequest(r *rig, jobs int) *wire.Request {
	request := &wire.Request{
		Op: wire.OpSettle, Space: 1, Slot: 3, Seq: 1 << 20, Stamp: 1 << 40, Shard: r.shardOf(anyJob),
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

// BenchmarkDecodeAndPrepare is the work that a server does off the loop for one request.
func BenchmarkDecodeAndPrepare(b *testing.B) {
	for name, jobs := range map[string]int{"finish": 1, "settle of 64": 64} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b, wire.Version2)
			frame := wire.Append(nil, campaignRequest(r, jobs))
			b.ReportAllocs()
			for b.Loop() {
				request := new(wire.Request)
				if err := wire.Decode(frame, request); err != nil {
					b.Fatal(err)
				}
				if refused, ok := Prepare(request, r.view).operation.(*refusal); ok {
					b.Fatal(refused.cause)
				}
			}
		})
	}
}
