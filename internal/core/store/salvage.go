package store

import (
	"errors"
	"math"

	"github.com/shardline/shardline/internal/core/env"
)

const salvageChunkBytes = 1 << 20

// Salvage copies every group that can be read whole from the damaged store in from to a
// new store in o.Dir, and returns those groups. It blocks, and changes nothing in from.
// It leaves a group out only for damage, or for a disk that could never hold both stores.
// After any other failure it may be tried again.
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

	source := newDisk(e.Disk(), from, target.tuning, target.disk.log)
	source.options.ReadOnly, source.options.DisableConsistencyCheck, source.options.DisableTableStats = true, true, true
	if err := source.openPebble(from); err != nil {
		return nil, unlessDamage(err)
	}
	defer func() { _ = source.close() }() // Nothing was written to it.
	if size, room := source.db.Metrics().DiskSpaceUsage(), freeBytes(e, o.Dir); size+size/4 > room {
		source.log.Warn("the disk has no room for a second store, so none of it is copied", "store_bytes", size, "free_bytes", room)
		return nil, nil
	}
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

// freeBytes has no bound if the disk does not say.
func freeBytes(e env.Env, dir string) uint64 {
	usage, err := e.Disk().GetDiskUsage(dir)
	if err != nil {
		return math.MaxUint64
	}
	return usage.AvailBytes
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
