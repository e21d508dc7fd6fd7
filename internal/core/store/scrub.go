package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/shardline/shardline/internal/core/env"
)

// Damage in a table that nobody reads would go unnoticed until every copy of its shard had some.
// So each table's checksums are checked now and then, slowly and past Pebble's cache.
const (
	scrubStep  = 5 * time.Second
	scrubTicks = int(scrubStep / env.TickInterval)
	// scrubStepBytes makes 4 MiB a second, or two hours for two billion small results.
	scrubStepBytes = 20 << 20
	// scrubPassGap is the least time from the start of one pass over all tables to the next.
	scrubPassGap = 10 * time.Minute
)

// scrubber's fields but running belong to the work off the loop, so that what the loop does
// never depends on which tables Pebble has made.
type scrubber struct {
	running  bool
	nextPass time.Duration
	tables   []scrubbedTable // those left in this pass
	credit   int64           // bytes that may be read; below zero after a large table
}

type scrubbedTable struct {
	path string
	size int64
}

func (e *Engine) scrub() {
	s, now := &e.scrubber, e.env.Now()
	if s.running {
		return
	}
	s.running = true
	e.env.Go(func() { s.step(e.disk, now) }, func() { s.running = false })
}

func (s *scrubber) step(d *disk, now time.Duration) {
	if len(s.tables) == 0 && now >= s.nextPass {
		s.tables, s.nextPass = d.listTables(), now+scrubPassGap
	}
	s.credit = min(s.credit, 0) + scrubStepBytes
	for ; s.credit > 0 && len(s.tables) > 0 && d.err() == nil; s.tables = s.tables[1:] {
		table := s.tables[0]
		s.credit -= table.size
		switch err := d.checkTable(table.path); {
		case err == nil || errors.Is(err, fs.ErrNotExist) && !d.usesTable(table.path): // A compaction has replaced it.
		case errors.Is(classify(err), ErrDamaged):
			d.fail(errorOf("checking %s: %v", table.path, err))
		default:
			d.log.Warn("cannot check a table of the store for damage", "table", table.path, "error", err)
		}
	}
}

func (d *disk) usesTable(path string) bool {
	return slices.ContainsFunc(d.listTables(), func(t scrubbedTable) bool { return t.path == path })
}

// liveTables fails the store if Pebble cannot list them, which means that it knows of no file for one.
func (d *disk) liveTables(options ...pebble.SSTablesOption) []pebble.SSTableInfo {
	levels, err := d.db.SSTables(options...)
	if err != nil {
		d.fail(errorOf("listing the tables: %v", err))
	}
	return slices.Concat(levels...)
}

func (d *disk) listTables() (tables []scrubbedTable) {
	for _, table := range d.liveTables() {
		path := d.fs.PathJoin(d.dir, table.BackingSSTNum.String()+".sst")
		tables = append(tables, scrubbedTable{path, int64(table.Size)})
	}
	return tables
}

func (d *disk) checkTable(path string) error {
	file, err := d.options.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, d.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
