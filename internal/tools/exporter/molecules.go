package exporter

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/valueref"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// moleculeBytes is the largest value that is fetched to see whether it has a molecule.
const moleculeBytes = 64 << 20

// moleculeWriter writes an SD file. A tuple's molecule is its first field that has a molfile, or refers to a value that has one.
type moleculeWriter struct {
	layout tabular.Layout
	fetch  func(valueref.Ref, io.Writer) error
	out    io.Writer
	close  func() error
}

func (e Export) newMoleculeWriter(ctx context.Context, out io.Writer) *moleculeWriter {
	w := &moleculeWriter{layout: e.Layout, out: out, close: func() error { return nil }}
	w.fetch = func(ref valueref.Ref, to io.Writer) error { return e.Space.Values().Fetch(ctx, ref, to) }
	if e.Layout.Gzip {
		zip := gzip.NewWriter(out)
		w.out, w.close = zip, zip.Close
	}
	return w
}

func (w *moleculeWriter) Close() error { return w.close() }

func (w *moleculeWriter) WriteBatch(batch []byte) error {
	for len(batch) > 0 {
		var fetchers errgroup.Group
		records := make([][]byte, parallelValues)
		for i := 0; i < len(records) && len(batch) > 0; i++ {
			var row []byte
			row, batch = tuple.Cut(batch)
			fetchers.Go(func() (err error) {
				records[i], err = w.recordsOf(row)
				return err
			})
		}
		if err := fetchers.Wait(); err != nil {
			return err
		}
		if _, err := w.out.Write(slices.Concat(records...)); err != nil {
			return err
		}
	}
	return nil
}

func (w *moleculeWriter) recordsOf(row []byte) ([]byte, error) {
	fields := tuple.Fields(row, nil)
	for i, field := range fields {
		text := field.Data
		if ref, err := valueref.Parse(string(text)); err == nil && ref.Size <= moleculeBytes {
			var value bytes.Buffer
			if err := w.fetch(ref, &value); err != nil {
				return nil, fmt.Errorf("cannot read the value in field %d of %.200s: %w", i, notation.Text(row), err)
			}
			text = value.Bytes()
		}
		if tabular.IsMolfile(text) {
			return w.layout.AppendMolecules(nil, text, fields, i)
		}
	}
	return nil, fmt.Errorf("no field of %.200s has a molfile, or refers to one; an SD file needs atoms, so export SMILES as CSV", notation.Text(row))
}
