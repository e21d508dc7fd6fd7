package cluster

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/wal"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/durable"
)

// Whatever a node has computed may rest on the damage that it finds, so it restarts, and
// all repairs are made while it opens. Each keeps what is sound:
//
//	A small file  Its copy is read (folder.go).
//	The store     The groups that can be read whole are copied to a new one.
//	The log       The damaged records are skipped.
//
// Package consensus then has the affected replicas copied from the others. Only if none
// of that helps, as when the whole log is gone, does the node start afresh (open.go).

const (
	// headersName holds consensus.Config.Headers.
	headersName = "headers"
	// damageName is in a store that must be salvaged, and says why.
	damageName = "DAMAGED"
	// salvageName holds the new store until it is complete.
	salvageName = "salvage"
)

// mayRepair reports whether other nodes hold what this one would give up.
func (me *identity) mayRepair() bool { return me.Joined && me.Replicas > 1 }

func isDamage(err error) bool {
	return errors.Is(err, store.ErrDamaged) || errors.Is(err, consensus.ErrDamaged)
}

func needsSalvage(err error) bool {
	return errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrMalformed)
}

// stopFor sets the error with which a failure of the log or the store stops the node.
func (c *Cluster) stopFor(err error) {
	switch {
	case errors.Is(err, store.ErrStopped), c.me.mayRepair() && (needsSalvage(err) || errors.Is(err, wal.ErrDamaged)):
		c.err = fmt.Errorf("%w to repair itself: %w", ErrRestart, err)
	case errors.Is(err, consensus.ErrSuperseded):
		c.err = fmt.Errorf("%w to check its disk against the other replicas: %w", ErrRestart, err)
	case isDamage(err):
		c.condemn(err)
	default:
		c.err = err
	}
}

// noteStoreDamage has the next start salvage the store, if cause calls for that.
func (c *Cluster) noteStoreDamage(cause error) error {
	if !c.me.mayRepair() || !needsSalvage(cause) {
		return nil
	}
	return c.folder.write(c.folder.path(dataName, storeName, damageName), []byte(cause.Error()+"\n"))
}

// openStore first makes or completes the salvage that an earlier start called for.
func (c *Cluster) openStore() (*store.Engine, error) {
	f := c.folder
	options := store.Options{
		Dir: f.path(dataName, storeName), MemoryBytes: c.config.MemoryBytes, Cores: c.config.Cores, OpenTables: c.config.OpenTables, Log: c.log,
		ShortensKeys: func() bool { return c.me.Marked >= wire.Version3 },
	}
	damaged, err := f.exists(dataName, storeName, damageName)
	if damaged {
		err = c.salvageStore(options)
	}
	if err == nil {
		err = f.adoptSalvage()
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
	options.Dir = f.path(dataName, salvageName, storeName)
	saved, err := store.Salvage(c.env, damaged, options)
	if err != nil {
		return err
	}
	c.log.Info("salvaged the store", "sound_replicas", len(saved))
	if err := f.fs.Rename(damaged, f.asidePath(c.env.Random())); err != nil {
		return err
	}
	return errors.Join(durable.SyncDir(f.fs, f.dir), durable.SyncDir(f.fs, f.path(dataName)))
}

// adoptSalvage puts a salvaged store in place, if there is one and the old one is gone.
func (f *folder) adoptSalvage() error {
	salvaged, err := f.exists(dataName, salvageName, storeName)
	if !salvaged {
		return err
	}
	taken, err := f.exists(dataName, storeName)
	if err == nil && !taken {
		err = f.fs.Rename(f.path(dataName, salvageName, storeName), f.path(dataName, storeName))
	}
	if err == nil {
		err = durable.SyncDir(f.fs, f.path(dataName))
	}
	if err != nil {
		return err
	}
	return f.fs.RemoveAll(f.path(dataName, salvageName))
}

func (f *folder) exists(names ...string) (bool, error) {
	_, err := f.fs.Stat(f.path(names...))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// readHeaders returns nil for a file that is missing or damaged. The next checkpoint replaces it.
func (f *folder) readHeaders() ([]byte, error) {
	headers, err := f.read(f.path(dataName, headersName))
	if lost(err) {
		return nil, nil
	}
	return headers, err
}

func (f *folder) writeHeaders(headers []byte) error {
	return f.write(f.path(dataName, headersName), headers)
}

// pruneDamaged deletes the damaged replicas that their groups have removed meanwhile.
func (c *Cluster) pruneDamaged() {
	for _, number := range c.host.Damaged() {
		if group := &c.state.Groups[number]; !group.Holds(uint64(c.me.ID)) {
			c.host.Prune(number, membership(group.Settled))
		}
	}
}
