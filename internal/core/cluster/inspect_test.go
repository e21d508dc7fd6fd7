package cluster_test

import (
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
)

// filesUnder returns the contents of a stopped node's files whose path has this text, by name.
func (n *testNode) filesUnder(text string) map[string]string {
	files := map[string]string{}
	for _, name := range n.Disk.Files("/node") {
		if strings.Contains(name, text) && !strings.Contains(name, "staging") && path.Base(name) != "LOCK" {
			n.Disk.Rewrite(name, func(data []byte) { files[path.Base(name)] = string(data) })
		}
	}
	return files
}

func (n *testNode) manifest() string {
	return slices.Max(slices.DeleteFunc(n.Disk.Files(storeDir), func(name string) bool { return !strings.HasPrefix(path.Base(name), "MANIFEST") }))
}

// outgrowLog makes checkpoints until the log no longer has the first entries, and returns shard 0's count.
func (r *rig) outgrowLog() (count uint64) {
	for range 20 {
		count = r.propose(0, make([]byte, 10<<10))
	}
	r.Run(20 * time.Second)
	return count
}

func TestALoneNodeWithADamagedManifestServesEverythingOrChangesNothing(t *testing.T) {
	r := newRig(t, cluster.Config{Shards: 1, Replicas: 1, LogBytes: 16 << 10})
	n := r.add(nil)
	r.count(0)
	count := r.outgrowLog()
	n.PowerOff()
	manifest := n.manifest()
	size := len(n.filesUnder(storeDir)[path.Base(manifest)])
	harms := []func(){func() { n.Disk.Delete(manifest) }}
	for at := 0; at < size; at += size / 40 {
		harms = append(harms, func() { n.Disk.Rewrite(manifest, func(data []byte) { data[at] ^= 1 }) })
	}
	sound, refusals := n.Disk.Backup(), 0
	for i, harm := range harms {
		n.Disk.Restore(sound)
		sound = n.Disk.Backup()
		harm()
		before := n.filesUnder("/node/data")
		if n.Start(); n.Life() == nil {
			refusals++
			require.ErrorContains(t, n.err, "left as it is")
			require.True(t, maps.Equal(before, n.filesUnder("/node/data")), "harm %d changed the folder", i)
			continue
		}
		require.Equal(t, count+1, r.count(0))
		n.PowerOff()
	}
	require.Greater(t, refusals, len(harms)/2)
}

func TestTablesThatADamagedManifestOmitsAreKeptUntilTheRepair(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1, LogBytes: 16 << 10})
	count := r.outgrowLog()
	for _, n := range r.nodes {
		n.Kill()
	}
	n := r.nodes[0]
	n.Disk.Rewrite(n.manifest(), func(data []byte) { clear(data[100:]) })
	before := n.filesUnder(storeDir)
	n.Start()
	r.Run(10 * time.Second)
	require.True(t, maps.Equal(before, n.filesUnder("set-aside")))

	r.nodes[1].Start()
	r.nodes[2].Start()
	r.whole(10 * time.Second)
	require.Equal(t, count+1, r.count(0))
	r.within(5*time.Second, "the tables are deleted", func() bool { return !n.hasSetAside() })
}
