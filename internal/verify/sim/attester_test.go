package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// A leader is frozen and replaced. When it wakes, it hears only a gateway that has a copy of the setting, and that hears only it.
func TestADeposedLeaderConfirmsNoCopyOfAGatewayWithoutAReplica(t *testing.T) {
	t.Parallel()
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 3, gateways: 1, replicas: 3, shards: 1, logBytes: 1 << 20, rebuildAfter: time.Minute}
		s.startServers()
		s.mend(task)
		gateway := s.servers[3]
		id, _ := gateway.node.Cluster().Leader(0)
		at := slices.IndexFunc(s.servers, func(v *server) bool { return v.id == id })
		leader, followers := s.servers[at], slices.Delete(slices.Clone(s.servers[:3]), at, at+1)
		reader, writer := s.newClientAt(gateway), s.newClientAt(followers[0])
		s.space = writer.createSpace(task, admin.Space{Name: "plain"}).ID
		s.raiseSetting(task, writer)
		read := wire.Request{Op: wire.OpRdp, Space: s.space, Pattern: jobReads[0]}
		for range 6 { // the gateway comes to trust its copy, and finds an attester
			task.Sleep(60*time.Millisecond, 60*time.Millisecond)
			reader.must(task, read)
		}
		heal := s.Net.Split([]*world.Machine{leader.Machine, gateway.Machine}, []*world.Machine{followers[0].Machine, followers[1].Machine})
		thaw := leader.Life().Freeze()
		s.raiseSetting(task, writer)
		thaw()
		s.After(time.Second, heal)
		if setting := decodeAll(reader.insist(task, read).Tuples)[0][1].(int64); setting != s.jobs.setting {
			s.Failf("the gateway got a stale read: setting %d, which had reached %d", setting, s.jobs.setting)
		}
	})
	require.NoError(t, err)
}
