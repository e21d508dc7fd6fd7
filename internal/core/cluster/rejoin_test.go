package cluster_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// The machines are cloned with their memory, so no node takes a new start until the clone meets the originals.
func TestTheOriginalsGoOnBesideAUsedCloneOfARunningMachine(t *testing.T) {
	arrivals := map[string]func(clone *testNode){
		"it runs on":           func(*testNode) {},
		"its process restarts": func(clone *testNode) { clone.Kill(); clone.Start() },
		"it reboots":           func(clone *testNode) { clone.PowerOff(); clone.Start() },
	}
	for name, arrive := range arrivals {
		for _, writes := range []uint64{0, 20} {
			t.Run(fmt.Sprintf("%s after %d writes", name, writes), func(t *testing.T) {
				r := found(t, 3, cluster.Config{Shards: 1})
				nodes := r.nodes
				for _, n := range nodes {
					r.restartAfter(func() { n.SetBootID(n.Addr()) }, n)
				}
				r.whole(10 * time.Second)
				r.requireCounts(1)
				originals, clone := nodes[:2], nodes[2]
				r.Run(time.Second)
				copies := r.copies(true, nodes...)

				// The originals sleep, while their copies rehearse at the same addresses.
				var thaws []func()
				for i, n := range originals {
					thaws = append(thaws, n.Life().Freeze())
					copies[i].config = n.config
					n.Move(fmt.Sprint("asleep", i))
					copies[i].Move(n.config.Addr)
					copies[i].SetBootID(n.config.Addr)
					copies[i].Start()
					require.Zero(t, copies[i].Stats().Consensus.Unvouched, "the copy knows that it is one")
				}
				r.nodes = []*testNode{copies[0], copies[1], clone}
				r.whole(10 * time.Second)
				for count := range uint64(5) {
					r.requireCounts(2 + count)
				}
				for i := range 3 {
					require.NoError(t, r.admin(clone, admin.CreateSpace, admin.Space{Name: fmt.Sprint("rehearsed", i)}, nil))
				}
				require.NoError(t, r.admin(clone, admin.EmptySpace, admin.Space{ID: 1}, nil))
				r.Run(100 * time.Millisecond)

				heal := r.Net.Isolate(clone.Machine)
				for i, n := range originals {
					copies[i].PowerOff()
					copies[i].Move(fmt.Sprint("gone", i))
					n.Move(n.config.Addr)
				}
				for _, thaw := range thaws {
					thaw()
				}
				r.nodes = originals
				r.Run(3 * time.Second)
				for count := range writes {
					r.requireCounts(2 + count)
				}
				heal()
				arrive(clone)
				r.Run(15 * time.Second)
				for _, n := range originals {
					require.NotNil(t, n.Life(), "%v", n.err)
					require.Equal(t, 1+writes, n.counters[0].value)
					require.False(t, n.View().WasSpace(1), "it took the clone's catalog")
				}
				assert.Contains(t, strings.Join(r.status(originals[0]).Advice, "\n"), "clone")
				r.requireCounts(2 + writes)

				r.nodes = nodes
				r.reboot(clone, copies[2].Disk.Backup())
				r.whole(20 * time.Second)
				r.requireCounts(3 + writes)
			})
		}
	}
}
