package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/wal"
)

// StoreIsBehind reports whether the store lacks a checkpoint of which Config.Headers tells. stored has
// its headers by group.
func (c *Config) StoreIsBehind(stored map[uint32][]byte) bool {
	for group, copied := range c.copiedHeaders() {
		if saved, err := parseHeader(stored[group]); err != nil || saved.Applied < copied.Applied {
			return true
		}
	}
	return false
}

// CheckStore gives ErrDamaged unless a store with these headers and the log together hold all that the
// node has had. It blocks and changes nothing, so a node that cannot repair itself calls it before it opens the store.
func CheckStore(e env.Env, c Config, stored map[uint32][]byte) error {
	found := foundLogs{}
	log, err := wal.Open(e, wal.Options{
		Dir: c.Dir, MirrorDir: c.MemoryDir, Owner: uint64(c.Self), OnlyCopy: c.OnlyCopy, DropLastWrite: c.DropLastWrite,
		Log: cmp.Or(c.Log, slog.New(slog.DiscardHandler)),
	}, found)
	if err != nil {
		return classify(err)
	}
	// The log is never started, so what this Host adds to it is never written.
	h := &Host{config: c, log: log}
	return errors.Join(h.checkStore(stored, found), log.Close())
}

func (h *Host) checkStore(stored map[uint32][]byte, found foundLogs) error {
	copies := h.config.copiedHeaders()
	for _, group := range h.log.Groups() {
		if state, _ := h.log.State(group); state.Removed {
			continue
		}
		r, err := h.recoverCheckpoint(group, nil, stored[group], found[group])
		if err != nil {
			return fmt.Errorf("group %d: %w", group, err)
		}
		if had := copies[group].Applied; r != nil && r.log.lastIndex() < had {
			return fmt.Errorf("group %d: %w: the store and the log end before the checkpoint at %d", group, ErrDamaged, had)
		}
	}
	return nil
}
