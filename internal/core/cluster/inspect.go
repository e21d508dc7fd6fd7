package cluster

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/sys/durable"
)

// guardTables comes before the store is opened, which deletes the tables that its manifest does not
// list. If the manifest is damaged, those may be the only copy. So a node that cannot repair itself
// refuses a store that has lost anything, and any other first sets the store's files aside.
func (c *Cluster) guardTables(options store.Options) error {
	if !c.me.Joined {
		return nil
	}
	f := c.folder
	headers, err := f.readHeaders()
	if err != nil {
		return err
	}
	contents, err := store.Inspect(c.env, options)
	if err != nil {
		return err
	}
	config := consensus.Config{Self: c.me.ID, Dir: f.path(dataName, logName), Headers: headers, Log: c.log}
	switch {
	case !c.me.mayRepair():
		return consensus.CheckStore(c.env, config, contents.Headers)
	case contents.HasUnlisted && config.StoreIsBehind(contents.Headers):
		aside := f.asidePath(c.env.Random())
		c.log.Warn("the store has lost checkpoints; keeping its files until the node has its replicas again", "dir", aside)
		if err := f.linkFiles(options.Dir, aside); err != nil {
			return fmt.Errorf("set the store in %s aside: %w", options.Dir, err)
		}
	}
	return nil
}

// linkFiles gives each file of a folder a second name in a new one.
func (f *folder) linkFiles(from, to string) error {
	names, err := f.fs.List(from)
	if err == nil {
		err = f.fs.MkdirAll(to, 0o700)
	}
	if err != nil {
		return err
	}
	for _, name := range names {
		path := f.fs.PathJoin(from, name)
		info, err := f.fs.Stat(path)
		if err == nil && !info.IsDir() {
			err = vfs.LinkOrCopy(f.fs, path, f.fs.PathJoin(to, name))
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(durable.SyncDir(f.fs, to), durable.SyncDir(f.fs, f.dir))
}
