package load

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/exporter"
	"github.com/shardline/shardline/internal/tools/tabular"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// exported is a bag that is emptied into file after file by the code of `export --drain`, which
// keeps several named takes in flight. Most drains are interrupted and resumed.
type exported struct{ *bag }

func startExports(r *Run) (audit func()) {
	return fillBags(r, "exported", func(b *bag) {
		r.repeat(r.OpsPerSecond/2000, func() {
			if err := (exported{b}).export(); err != nil {
				r.Violate(verdict.Checked, "%s: %v", b.name, err)
			}
		})
	})
}

func (e exported) export() error {
	dir, err := os.MkdirTemp("", "faultcheck-export-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	path := filepath.Join(dir, "drained.csv")
	none, s := e.ledger.probe(), span{call: e.Now()}
	for !e.drainTo(path) {
		e.Add("exports resumed", 1)
	}
	s.end = e.Now()
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	rows, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
	if err != nil {
		return err
	}
	for _, row := range rows {
		id, err := strconv.ParseInt(row[1], 10, 64)
		if err != nil {
			return err
		}
		e.took(id, s)
	}
	none(s)
	e.Add("exports", 1)
	return nil
}

// drainTo starts or resumes a drain, and reports whether it ended.
func (e exported) drainTo(path string) bool {
	c, maxWait := e.clients[0], briefly()
	if oneIn(3) {
		maxWait = 0
	}
	_, err := c.try(maxWait, "export --drain", e.pattern, c.inSteps("export --drain", e.pattern, func(ctx context.Context, step func()) (any, error) {
		export := exporter.Export{Layout: tabular.Layout{Format: tabular.CSV}, Progress: func(uint64, uint8) { step() }}
		space, pattern, err := c.encode(ctx, e.pattern)
		if err != nil {
			return nil, err
		}
		export.Space, export.Pattern = bulk.Space{Session: e.run.session, ID: space, MaxWait: time.Hour}, tuple.MustParsePattern(pattern)
		for {
			// A process that the check is starting shares the last try's lock on the file until its exec.
			if count, err := export.Drain(ctx, path, "checked"); !errors.Is(err, syscall.EWOULDBLOCK) {
				return count, err
			}
			time.Sleep(time.Millisecond)
		}
	}))
	return err == nil
}
