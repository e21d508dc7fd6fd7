package cluster

import (
	"errors"
	"fmt"

	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/wal"
	"github.com/shardline/shardline/internal/sys/durable"
)

// Whatever a node has computed may rest on the damage that it finds, so it restarts, and
// all repairs are made while it opens. Each keeps what is sound:
//
//	A small file  Its copy is read (folder.go).
//	The store     The groups that can be read whole go on in a new one, which shares the sound tables.
//	The log       The damaged records are skipped.
//
// Package consensus then has the affected replicas copied from the others. Only if none
// of that helps, as when the whole log is gone, does the node start afresh (open.go).

func isDamage(err error) bool {
	return errors.Is(err, store.ErrDamaged) || errors.Is(err, consensus.ErrDamaged)
}

func needsSalvage(err error) bool {
	return errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrMalformed)
}

// stopFor sets the error with which a failure of the log or the store stops the node.
func (c *Cluster) stopFor(err error) {
	switch {
	case errors.Is(err, store.ErrStopped), c.me.MayRepair() && (needsSalvage(err) || errors.Is(err, wal.ErrDamaged)):
		c.err = fmt.Errorf("%w to repair itself: %w", ErrRestart, err)
	case errors.Is(err, consensus.ErrSuperseded):
		c.err = fmt.Errorf("%w to check its disk against the other replicas: %w", ErrRestart, err)
	case errors.Is(err, consensus.ErrOlder):
		c.err = fmt.Errorf("%w to keep a copy of its data: %w", ErrRestart, err)
	case isDamage(err):
		c.condemn(err)
	default:
		c.err = err
	}
}

// noteStoreDamage has the next start salvage the store, if cause calls for that.
func (c *Cluster) noteStoreDamage(cause error) error {
	if !c.me.MayRepair() || !needsSalvage(cause) {
		return nil
	}
	return c.folder.Write(c.folder.Path(folder.DataName, folder.StoreName, folder.DamageName), []byte(cause.Error()+"\n"))
}

// openStore first makes or completes the salvage that an earlier start called for.
func (c *Cluster) openStore() (*store.Engine, error) {
	f := c.folder
	options := store.Options{
		Dir: f.Path(folder.DataName, folder.StoreName), MemoryBytes: c.config.MemoryBytes, Cores: c.config.Cores, OpenTables: c.config.OpenTables, Log: c.log,
	}
	damaged, err := f.Exists(folder.DataName, folder.StoreName, folder.DamageName)
	if damaged {
		err = c.salvageStore(options)
	}
	if err == nil {
		err = f.AdoptSalvage()
	}
	if err != nil {
		// This is never damage, which would cost the node its identity.
		return nil, fmt.Errorf("salvage the store in %s: %s", options.Dir, err.Error())
	}
	if err := c.guardTables(options); err != nil {
		return nil, err
	}
	return store.Open(c.env, options)
}

// salvageStore copies what is sound, and then sets the damaged store aside.
func (c *Cluster) salvageStore(options store.Options) error {
	f, damaged := c.folder, options.Dir
	c.log.Warn("the store is damaged; copying its sound shards to a new one", "dir", damaged)
	options.Dir = f.Path(folder.DataName, folder.SalvageName, folder.StoreName)
	saved, err := store.Salvage(c.env, damaged, options)
	if err != nil {
		return err
	}
	c.log.Info("salvaged the store", "sound_replicas", len(saved))
	if err := f.FS.Rename(damaged, f.AsidePath(c.env.Random())); err != nil {
		return err
	}
	return errors.Join(durable.SyncDir(f.FS, f.Dir), durable.SyncDir(f.FS, f.Path(folder.DataName)))
}

// pruneDamaged deletes the damaged replicas that their groups have removed meanwhile.
func (c *Cluster) pruneDamaged() {
	for _, number := range c.host.Damaged() {
		if group := &c.state.Groups[number]; !group.Holds(uint64(c.me.ID)) {
			c.host.Prune(number, membership(group.Settled))
		}
	}
}
