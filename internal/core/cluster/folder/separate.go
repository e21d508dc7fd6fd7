package folder

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/topology/catalog"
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
	return editNodes(disk, dirs, func(f *Folder, me *Identity) error {
		state, err := f.ReadCatalog()
		if err == nil {
			state.Cluster = id
			err = f.WriteCatalog(wire.Append(nil, state))
		}
		if err != nil && !Lost(err) {
			return err
		}
		me.Cluster, me.Separated, me.Branch, me.Copy, me.Place = id, true, nil, nil, ""
		return f.WriteIdentity(*me)
	})
}

// requireAllHolders returns ErrInseparable unless the nodes in dirs hold all the replicas of their cluster.
func requireAllHolders(disk vfs.FS, dirs []string) error {
	inside := map[uint64]bool{}
	newest := &catalog.State{}
	err := editNodes(disk, dirs, func(f *Folder, me *Identity) error {
		inside[uint64(me.ID)], inside[uint64(me.Former)] = true, true
		if state, err := f.ReadCatalog(); err == nil && state.Version > newest.Version {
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
	suspect := func(me *Identity) bool { return me.Joined && me.Place == "" && me.Marked < wire.Version3 }
	err := requireAllHolders(disk, dirs)
	complete := err == nil
	if errors.Is(err, ErrInseparable) {
		err = editNodes(disk, dirs, func(f *Folder, me *Identity) error {
			if next, starts := nextAddrs[f.Dir]; starts && suspect(me) && next != me.Addr {
				return fmt.Errorf("%w, and know %s at %s", ErrInseparable, f.Dir, me.Addr)
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	return editNodes(disk, dirs, func(f *Folder, me *Identity) error {
		if !suspect(me) {
			return nil
		}
		if me.Copy = (&CopyState{Nonce: nonce}); complete {
			me.OwnMirror = nonce
		}
		return f.WriteIdentity(*me)
	})
}

// editNodes calls edit for each folder that has been in a cluster, while it is locked.
func editNodes(disk vfs.FS, dirs []string, edit func(*Folder, *Identity) error) error {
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

func editNode(disk vfs.FS, dir string, edit func(*Folder, *Identity) error) (err error) {
	f, err := Lock(disk, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Unlock()) }()
	me, err := f.ReadIdentity()
	if err == nil && me.Cluster != 0 {
		return edit(f, &me)
	} else if Lost(err) {
		return nil
	}
	return err
}
