package store

import (
	"cmp"
	"errors"
	"log/slog"

	"github.com/shardline/shardline/internal/core/env"
)

const salvageChunkBytes = 1 << 20

// Salvage copies every group that can be read whole from the damaged store in from to a
// new store in o.Dir, and returns those groups. It blocks, and changes nothing in from.
// Only damage makes it leave a group out: after any other failure it may be tried again.
//
// The store cannot be mended in place, because groups share tables, and Pebble can neither
// compact a table that it cannot read nor cut the bad part out of it.
func Salvage(e env.Env, from string, o Options) (saved []uint32, err error) {
	if err := e.Disk().RemoveAll(o.Dir); err != nil {
		return nil, err
	}
	target, err := Open(e, o)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, target.Err(), target.Close()) }()

	source := newDisk(e.Disk(), from, target.tuning.pebbleCacheBytes, cmp.Or(o.Log, slog.New(slog.DiscardHandler)))
	source.options.ReadOnly, source.options.DisableConsistencyCheck, source.options.DisableTableStats = true, true, true
	if err := source.openPebble(from); err != nil {
		return nil, unlessDamage(err)
	}
	defer func() { _ = source.close() }() // Nothing was written to it.
	groups, err := source.newView().groups()
	if err = unlessDamage(err); err != nil {
		return nil, err
	}
	for _, group := range groups {
		switch err := target.copyGroup(source, group); {
		case err == nil:
			saved = append(saved, group)
		case !errors.Is(err, ErrDamaged):
			return nil, err
		}
	}
	return saved, nil
}

func unlessDamage(err error) error {
	if err == nil || errors.Is(classify(err), ErrDamaged) {
		return nil
	}
	return err
}

// copyGroup takes a group's state from another disk, as a snapshot.
func (e *Engine) copyGroup(source *disk, group uint32) error {
	v := source.newView()
	defer v.close()
	record, _, err := v.get(groupKey(kindShard, group))
	if err != nil {
		return classify(err)
	}
	exporter, err := newExporter(v, group, record)
	if err != nil {
		return err
	}
	defer exporter.Close()
	importer, err := e.Import(group)
	for last := false; !last && err == nil; {
		var chunk []byte
		if chunk, last, err = exporter.Next(salvageChunkBytes); err == nil {
			err = importer.Write(chunk)
		}
	}
	if err != nil {
		importer.Abort()
		return err
	}
	return importer.tables.ingest()
}
