package sim

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// TestAnInterruptedDropEndsByItself loses the client and its node at each stage of a drop.
// The space must then be whole, or gone from every shard and from the catalog.
func TestAnInterruptedDropEndsByItself(t *testing.T) {
	const tuples = 50
	kept, gone := 0, 0
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 3, replicas: 3, shards: 8, logBytes: 1 << 20, rebuildAfter: time.Minute}
		s.startServers()
		s.mend(task)
		s.Net.Latency = 5 * time.Millisecond
		operator := s.newClient()
		for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 10 * time.Millisecond {
			space := operator.createSpace(task, admin.Space{Name: s.newName()})
			s.space = space.ID
			var batch []byte
			for i := range tuples {
				batch = append(batch, encode(i)...)
			}
			v := world.Pick(s.World, s.servers...)
			dropper := s.newClientAt(v)
			dropper.must(task, wire.Request{Op: wire.OpOut, Tuples: batch})
			body, _ := json.Marshal(space) // plain data
			dropper.start(wire.Request{Op: wire.OpAdmin, Name: admin.DropSpace, Body: body}, forever)
			task.Sleep(delay, delay)
			dropper.die()
			v.Kill()
			v.start()
			task.Sleep(progressTime, progressTime)

			var spaces []admin.Space
			_ = json.Unmarshal(operator.admin(task, admin.ListSpaces, nil), &spaces) // a bad reply lists none
			if !slices.ContainsFunc(spaces, func(other admin.Space) bool { return other.ID == space.ID }) {
				gone++
			} else if kept++; len(operator.scan(task, tuple.Int)) != tuples {
				s.Failf("a listed space has lost tuples")
			}
			if notes := operator.admin(task, admin.ListSettings, nil); string(notes) != "[]" {
				s.Failf("a note is left: %s", notes)
			}
		}
	})
	require.NoError(t, err)
	require.Positive(t, kept)
	require.Positive(t, gone)
}
