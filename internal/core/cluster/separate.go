package cluster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/core/wal"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Copies of all nodes become a branch by themselves (branch.go). Whoever knows that they are copies, and not a
// cluster that has moved, also gives them another cluster ID, which keeps the original's clients away.

// ErrInseparable is the refusal of Separate and SuspectCopies, which changes nothing.
var ErrInseparable = errors.New("nodes outside the folder hold some of its cluster's replicas")

// Separate makes the stopped nodes in dirs a cluster with this ID and the same data.
// It blocks, and skips folders that have never been in a cluster. It is safe to repeat.
func Separate(disk vfs.FS, dirs []string, id uint64) error {
	if err := requireAllHolders(disk, dirs); err != nil {
		return err
	}
	return editNodes(disk, dirs, func(f *folder, me *identity) error {
		state, err := f.readCatalog()
		if err == nil {
			state.Cluster = id
			err = f.writeCatalog(wire.Append(nil, state))
		}
		if err != nil && !lost(err) {
			return err
		}
		me.Cluster, me.Separated, me.Branch, me.Copy, me.Place = id, true, nil, nil, ""
		return f.writeIdentity(*me)
	})
}

// requireAllHolders returns ErrInseparable unless the nodes in dirs hold all the replicas of their cluster.
func requireAllHolders(disk vfs.FS, dirs []string) error {
	inside := map[uint64]bool{}
	newest := &catalog.State{}
	err := editNodes(disk, dirs, func(f *folder, me *identity) error {
		inside[uint64(me.ID)], inside[uint64(me.Former)] = true, true
		if state, err := f.readCatalog(); err == nil && state.Version > newest.Version {
			newest = state
		}
		return nil
	})
	usesOutsider := func(g catalog.Group) bool {
		return slices.ContainsFunc(g.Holders(), func(node uint64) bool { return !inside[node] })
	}
	if err == nil && slices.ContainsFunc(newest.Groups, usesOutsider) {
		return ErrInseparable
	}
	return err
}

// SuspectCopies makes those of the stopped nodes in dirs that have never recorded their place start as copies do.
// If they hold all replicas, they become a branch with mirrors of its own, whether they are copies or originals.
// Otherwise they go on as the members that they were, so it returns ErrInseparable, and changes nothing, if one is
// to leave its address. nextAddrs has the addresses by folder.
func SuspectCopies(disk vfs.FS, dirs []string, nonce uint64, nextAddrs map[string]string) error {
	suspect := func(me *identity) bool { return me.Joined && me.Place == "" && me.Marked < wire.Version3 }
	err := requireAllHolders(disk, dirs)
	complete := err == nil
	if errors.Is(err, ErrInseparable) {
		err = editNodes(disk, dirs, func(f *folder, me *identity) error {
			if next, starts := nextAddrs[f.dir]; starts && suspect(me) && next != me.Addr {
				return fmt.Errorf("%w, and know %s at %s", ErrInseparable, f.dir, me.Addr)
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	return editNodes(disk, dirs, func(f *folder, me *identity) error {
		if !suspect(me) {
			return nil
		}
		if me.Copy = (&copyState{Nonce: nonce}); complete {
			me.OwnMirror = nonce
		}
		return f.writeIdentity(*me)
	})
}

// editNodes calls edit for each folder that has been in a cluster, while it is locked.
func editNodes(disk vfs.FS, dirs []string, edit func(*folder, *identity) error) error {
	for _, dir := range dirs {
		held, err := HoldsNode(disk, dir)
		if held {
			err = editNode(disk, dir, edit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func editNode(disk vfs.FS, dir string, edit func(*folder, *identity) error) (err error) {
	f, err := lockFolder(disk, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.lock.Close()) }()
	me, err := f.readIdentity()
	if err == nil && me.Cluster != 0 {
		return edit(f, &me)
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

// mirrorDir keeps a separated or suspected copy from the mirror of its original, which has the same NodeID.
func (c *Cluster) mirrorDir(me identity) string {
	name := me.OwnMirror
	if me.Separated {
		name = me.Cluster
	}
	if name == 0 || c.config.MemoryDir == "" {
		return c.config.MemoryDir
	}
	return c.folder.fs.PathJoin(c.config.MemoryDir, catalog.ClusterName(name))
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
