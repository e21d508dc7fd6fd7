package cluster

import (
	"fmt"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/store"
)

// guardTables comes before the store is opened, which deletes the tables that its manifest does not
// list. If the manifest is damaged, those may be the only copy. So a node that cannot repair itself
// refuses a store that has lost anything, and any other first sets the store's files aside.
func (c *Cluster) guardTables(options store.Options) error {
	if !c.me.Joined {
		return nil
	}
	f := c.folder
	headers, err := f.ReadHeaders()
	if err != nil {
		return err
	}
	contents, err := store.Inspect(c.env, options)
	if err != nil {
		return err
	}
	config := c.hostConfig(headers)
	switch {
	case !c.me.MayRepair():
		return consensus.CheckStore(c.env, config, contents.Headers)
	case contents.HasUnlisted && config.StoreIsBehind(contents.Headers):
		aside := f.AsidePath(c.env.Random())
		c.log.Warn("the store has lost checkpoints; keeping its files until the node has its replicas again", "dir", aside)
		if err := f.LinkFiles(options.Dir, aside); err != nil {
			return fmt.Errorf("set the store in %s aside: %w", options.Dir, err)
		}
	}
	return nil
}
