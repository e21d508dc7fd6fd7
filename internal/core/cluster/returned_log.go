package cluster

import (
	"errors"

	"github.com/shardline/shardline/internal/core/wal"
	"github.com/shardline/shardline/internal/sys/durable"
)

// A log whose files were moved to a disk that is not mounted yet looks exactly like one that is lost. The node
// then sets the rest of its data aside, so that step can be undone for as long as it keeps that data.

// reuniteWithLog makes the node the member that it was before, if that one's log is back. Its successor's log is
// then out of sight. The cluster treats it as any folder whose place an empty one took. It is safe to repeat.
func (c *Cluster) reuniteWithLog() error {
	f := c.folder
	me, err := f.readIdentity()
	if err != nil || me.Displaced == 0 || me.Marked > c.supports() || NodeID(wal.Owner(f.fs, f.path(dataName, logName))) != me.Displaced {
		return nil //nolint:nilerr // The caller reads the identity again.
	}
	aside := f.asidePath(uint64(me.ID))
	if kept, err := f.exists(f.fs.PathBase(aside)); !kept {
		return err
	}
	if err := f.takeBack(aside, f.asidePath(c.env.Random())); err != nil {
		return err
	}
	c.log.Info("the log that this node had lost is back")
	me.ID, me.Displaced, me.Former, me.Joined = me.Displaced, 0, 0, true
	return f.writeIdentity(me)
}

// takeBack returns all but the log from aside to the data folder, and moves what is in its way to spoiled.
func (f *folder) takeBack(aside, spoiled string) error {
	names, err := f.contents(f.fs.PathBase(aside))
	if err = errors.Join(err, durable.MakeDir(f.fs, spoiled)); err != nil {
		return err
	}
	for _, name := range names {
		if name == logName {
			continue
		}
		if err := f.fs.Rename(f.path(dataName, name), f.fs.PathJoin(spoiled, name)); err != nil && !lost(err) {
			return err
		}
		if err := f.fs.Rename(f.fs.PathJoin(aside, name), f.path(dataName, name)); err != nil {
			return err
		}
	}
	return errors.Join(durable.SyncDir(f.fs, f.path(dataName)), durable.SyncDir(f.fs, aside))
}
