package consensus

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/store"
)

// Pebble takes a damaged end of its manifest for a torn write, and opens an older state
// without a word. The node must then refuse to start, or have all that it acknowledged.
func TestAStoreThatSilentlyGoesBackForgetsNothing(t *testing.T) {
	for name, live := range map[string]func(w *world, n *node){
		"after a checkpoint": func(w *world, _ *node) {
			w.write(0, 3, 100)
			w.run((checkpointTicks + 50) * 20 * ms)
		},
		"after a snapshot": func(w *world, n *node) {
			n.kill()
			w.write(0, 100, 12000)
			w.run(time.Second)
			n.start()
			w.until("the snapshot", 5*time.Second, func() bool { return w.snapshots() == 1 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 3, 3, 1, func(c *Config) { c.RetainBytes = 128 << 10 })
			n := w.follower(0)
			live(w, n)
			w.until("the follower to catch up", 5*time.Second, w.settled)
			before := n.host.replicas[0]
			n.cutPower()
			whole := n.disk

			path, manifest := lastManifest(t, whole)
			wentBack := 0
			for size := len(manifest) - 1; size > 0; size -= 13 {
				n.disk, n.memory = whole.CrashClone(vfs.CrashCloneCfg{}), vfs.NewMem()
				file, err := n.disk.Create(path, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.Write(slices.Clone(manifest[:size]))
				require.NoError(t, errors.Join(err, file.Close()))

				switch err := n.open(); {
				case errors.Is(err, store.ErrDamaged):
				case errors.Is(err, ErrDamaged):
					wentBack++
				default:
					require.NoError(t, err)
					after := n.host.replicas[0]
					require.Equal(t, before.log.last(), after.log.last())
					require.LessOrEqual(t, after.log.base.index, after.saved.Applied, "the log must lead on from the store")
					if after.saved.Applied < before.saved.Applied {
						wentBack++
					}
					n.kill()
				}
			}
			require.Positive(t, wentBack, "Pebble noticed every cut, so the log's check was not tried")
		})
	}
}

func lastManifest(t *testing.T, disk vfs.FS) (path string, content []byte) {
	names, err := disk.List("store")
	require.NoError(t, err)
	path = disk.PathJoin("store", slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") })))
	file, err := disk.Open(path)
	require.NoError(t, err)
	content, err = io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return path, content
}
