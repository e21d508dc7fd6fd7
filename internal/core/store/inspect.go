package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/core/env"
)

// Contents is what Open would find in a store.
type Contents struct {
	// Headers has the header of each group's checkpoint.
	Headers map[uint32][]byte
	// HasUnlisted says that Open would delete tables, because the manifest does not list them.
	HasUnlisted bool
}

// Inspect reads a store, blocking, and changes nothing in it. Pebble takes a damaged manifest for one
// that ends early, and a missing one for an empty store. Open would then delete the tables that
// hold the rest, so a caller that has no other copy of them checks the Contents first.
func Inspect(e env.Env, o Options) (Contents, error) {
	names, err := e.Disk().List(o.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return Contents{}, nil
	} else if err != nil {
		return Contents{}, err
	}
	tables := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })

	d := newDisk(e.Disk(), o.Dir, newTuning(cmp.Or(o.MemoryBytes, DefaultMemoryBytes)), cmp.Or(o.Log, slog.New(slog.DiscardHandler)))
	d.options.ReadOnly, d.options.DisableTableStats = true, true
	if err := d.openPebble(o.Dir); errors.Is(err, pebble.ErrDBDoesNotExist) {
		return Contents{HasUnlisted: len(tables) > 0}, nil
	} else if err != nil {
		return Contents{}, fmt.Errorf("open the store in %s: %w", o.Dir, err)
	}
	defer func() { _ = d.close() }() // Nothing was written to it.
	headers, err := d.newView().headers()
	d.fail(err)
	levels, err := d.db.SSTables()
	d.fail(err)
	listed := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		listed[table.BackingSSTNum.String()+".sst"] = true
	}
	return Contents{headers, slices.ContainsFunc(tables, func(name string) bool { return !listed[name] })}, d.err()
}

// Headers returns the header of each group's last checkpoint. It is nil where that cannot be read.
func (e *Engine) Headers() (map[uint32][]byte, error) {
	headers, err := e.view.headers()
	e.fail(err)
	return headers, e.Err()
}

func (v *view) headers() (map[uint32][]byte, error) {
	groups, err := v.groups()
	headers := map[uint32][]byte{}
	for _, group := range groups {
		record, _, err := v.get(groupKey(kindShard, group))
		if err != nil {
			return nil, err
		}
		switch s, err := decodeShard(nil, group, record); {
		case err == nil:
			headers[group] = s.header
		case errors.Is(err, ErrDamaged):
			headers[group] = nil
		default:
			return nil, err
		}
	}
	return headers, err
}

// Failed reports whether Engine.Err is set. Any answer of the shard since then may be false.
func (s *Shard) Failed() bool { return s.engine.Err() != nil }
