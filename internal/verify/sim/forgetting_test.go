package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// Shards forget a request only after far longer than a run of faults lasts, so this
// has a script of its own.
func TestRetryAfterTheShardHasForgottenRunsNothing(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := perform(seed, nil, retryTooLate)
			require.NoError(t, err)
		})
	}
}

func retryTooLate(s *simulation, t *world.Task) {
	s.found(t)
	s.space = 1
	absent, patient := s.newClient(), s.newClient()
	request := func(op wire.Op, fields ...any) wire.Request {
		if op == wire.OpOut {
			return wire.Request{Op: op, Space: s.space, Tuples: encode(fields...)}
		}
		return wire.Request{Op: op, Space: s.space, Pattern: encode(fields...)}
	}
	expect := func(what string, reply *wire.Reply, code errcode.Code) {
		if reply.Code != string(code) {
			s.unexpected(what, reply)
		}
	}
	for number := range 2 {
		expect("an out", absent.do(t, request(wire.OpOut, "old", number)), "")
	}
	blocked := []*call{
		patient.start(request(wire.OpIn, "awaited", tuple.Int), forever),
		patient.start(request(wire.OpIn, tuple.String, tuple.Bool), forever),
	}

	// These run, but their replies are lost and the client stays away for "a day".
	const absence = 2*limits.CrowdedRecordAge + time.Minute
	absent.conn.down, absent.offlineUntil = s.Now()+forever, s.Now()+absence
	lost := []*call{absent.start(request(wire.OpOut, "new", 0), forever), absent.start(request(wire.OpIn, "old", tuple.Int), forever)}
	t.Sleep(2*time.Second, 2*time.Second)
	ahead := s.servers[0]
	ahead.Skew = limits.RecordAgeAfterStart + time.Hour
	ahead.outage(t, ahead.Kill)
	for range 50 { // the new time spreads with requests
		s.newClient().do(t, request(wire.OpRdp, tuple.Float))
		s.clients[len(s.clients)-1].die()
	}

	for _, call := range lost {
		expect("a forgotten request", call.wait(t), errcode.OutcomeUnknown)
	}
	expect("a new request of the same client", absent.do(t, request(wire.OpOut, "awaited", 1)), "")
	expect("a new request of the same client", absent.do(t, request(wire.OpOut, "awaited", true)), "")
	for _, call := range blocked {
		expect("a take that was blocked all along", call.wait(t), "")
	}
	s.expectOnly(t, patient, "new", 0)
	s.expectOnly(t, patient, "old", 1)
}
