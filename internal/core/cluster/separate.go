package cluster

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/core/wal"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Starts tell one copied node from its original (stamp.go). Copies of all nodes vouch for each
// other instead, and make a second history whose terms and indexes are the original's. Raft must never
// see both, so whoever knows that a whole cluster was copied gives the copies another cluster ID.

// Separate makes the stopped node in dir a member of the cluster id, with the same peers and data.
// It blocks, and does nothing to a folder that has never been in a cluster. It is safe to repeat.
func Separate(disk vfs.FS, dir string, id uint64) (err error) {
	if held, err := HoldsNode(disk, dir); !held {
		return err
	}
	f, err := lockFolder(disk, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.lock.Close()) }()
	state, err := f.readCatalog()
	if err == nil {
		state.Cluster = id
		err = f.writeCatalog(wire.Append(nil, state))
	}
	if err != nil && !lost(err) {
		return err
	}
	me, err := f.readIdentity()
	if err == nil && me.Cluster != 0 {
		me.Cluster, me.Separated = id, true
		return f.writeIdentity(me)
	} else if lost(err) {
		return nil
	}
	return err
}

// underOwnID returns state with this node's cluster ID. The catalog's log keeps the ID of the founding.
func (c *Cluster) underOwnID(state *catalog.State) *catalog.State {
	if state.Cluster == c.me.Cluster {
		return state
	}
	renamed := *state
	renamed.Cluster = c.me.Cluster
	return &renamed
}

// mirrorDir keeps a separated node from the mirror of its original, which has the same NodeID.
func (c *Cluster) mirrorDir(me identity) string {
	if !me.Separated || c.config.MemoryDir == "" {
		return c.config.MemoryDir
	}
	return c.folder.fs.PathJoin(c.config.MemoryDir, clusterName(me.Cluster))
}

// refuseRunningOriginal keeps a copy from starting on the machine where its original runs, or
// the reverse. One copy would be ignored, but the copies of all nodes would vouch for each other.
func (c *Cluster) refuseRunningOriginal(me identity) error {
	if dir := c.mirrorDir(me); dir != "" && wal.MirrorInUse(c.env.Memory(), dir, uint64(me.ID)) {
		return fmt.Errorf("another process on this machine runs the node in %s, from a copy of that folder or from its original; "+
			"stop that one, or make a second cluster with `shardline backup` and `shardline restore`", c.folder.dir)
	}
	return nil
}
