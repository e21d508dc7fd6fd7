package exporter

// A Parquet file cannot be continued, so its drain collects batches of tuples in a spool, each behind
// its length, and writes the file at the end.

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/tabular"
)

const spoolSuffix, batchLengthBytes = ".drain-tuples", 4

// spool passes over a batch that an earlier run has written. That may have had the same rows in other column blocks.
func (d *fileDrain) spool(batch []byte) error {
	if d.file.unconfirmed > 0 {
		old, err := wire.ReadFrame(bufio.NewReader(d.file.rest()), limits.FrameBytes)
		if _, _, malformed := tuple.CheckMixed(old); err == nil && malformed == nil && bytes.Equal(tuple.Rows(old), tuple.Rows(batch)) {
			d.file.confirm(batchLengthBytes + int64(len(old)))
			return nil
		}
		if err := d.file.dropRest(); err != nil { // That run ended here, and the rest of its takes follow.
			return err
		}
	}
	_, err := d.file.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(batch))), batch...))
	return err
}

// readSpool gives each whole batch to use, until that fails.
func readSpool(spool io.Reader, use func(batch []byte) error) error {
	for batches := bufio.NewReader(spool); ; {
		batch, err := wire.ReadFrame(batches, limits.FrameBytes)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = use(batch)
		}
		if err != nil {
			return err
		}
	}
}

// spoolSurvey is what the whole batches at the start of a spool hold.
type spoolSurvey struct {
	bytes  int64
	tuples uint64
	// columns are the pattern's fields. One that has ints and floats is a float.
	columns []tuple.Field
	// inexact marks the columns with an int that a float would round.
	inexact []bool
}

// errOtherTuples means that a spool belongs to a drain of another pattern.
var errOtherTuples = errors.New("it holds other tuples")

// surveySpool also returns what ended the survey, unless that was the spool's end.
func surveySpool(spool io.Reader, pattern *tuple.Pattern) (spoolSurvey, error) {
	s := spoolSurvey{columns: slices.Clone(pattern.Fields), inexact: make([]bool, len(pattern.Fields))}
	err := readSpool(spool, func(batch []byte) (err error) {
		tuples := s.tuples
		malformed := tuple.Each(batch, func(fields []tuple.Field) bool {
			if tuples++; !s.add(fields) {
				err = fmt.Errorf("%w, such as %.200s", errOtherTuples, notation.Text(tuple.AppendFields(nil, fields)))
			}
			return err == nil
		})
		if err := cmp.Or(malformed, err); err != nil {
			return err
		}
		s.bytes, s.tuples = s.bytes+batchLengthBytes+int64(len(batch)), tuples
		return nil
	})
	return s, err
}

// add reports whether the columns can hold a tuple.
func (s *spoolSurvey) add(fields []tuple.Field) bool {
	if len(fields) != len(s.columns) {
		return false
	}
	for i := range fields {
		switch f, column := &fields[i], &s.columns[i]; {
		case !column.Wild || !isNumber(column.Kind) || !isNumber(f.Kind):
			if !column.Accepts(f) {
				return false
			}
		case f.Kind == tuple.Float && column.Kind == tuple.Int:
			*column = tuple.Field{Kind: tuple.Float, Wild: true}
		case f.Kind == tuple.Int && !tabular.FitsFloat(int64(f.Bits)):
			s.inexact[i] = true
		}
	}
	return true
}

// convert writes the spool's tuples as the output. It widens the pattern's columns only if a tuple needs that.
func (d *fileDrain) convert() error {
	if err := d.convertTo(d.Pattern); !errors.Is(err, tabular.ErrOtherColumns) {
		return err
	}
	survey, err := surveySpool(d.file.confirmed(), d.Pattern)
	if err != nil {
		return fmt.Errorf("%s: %w", d.file.file.Name(), err)
	}
	for i, inexact := range survey.inexact {
		if inexact && survey.columns[i].Kind == tuple.Float { // the tuples have left the space, so they must be written somehow
			survey.columns[i] = tuple.Field{Kind: tuple.String, Wild: true}
			d.Note(fmt.Sprintf("field %d is written as text, because it has an int that a column of floats would round", i))
		}
	}
	return d.convertTo(tuple.MustParsePattern(tuple.AppendFields(nil, survey.columns)))
}

// convertTo gives the file its name only once it has been read back.
func (d *fileDrain) convertTo(columns *tuple.Pattern) error {
	file, err := renameio.NewPendingFile(d.path, renameio.WithTempDir(filepath.Dir(d.path)), renameio.WithPermissions(0o666))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	writer, err := d.Layout.NewParquetWriter(file, columns, d.state.ID)
	if err != nil {
		return err
	}
	if err := readSpool(d.file.confirmed(), writer.WriteBatch); err != nil {
		return err
	}
	if err := errors.Join(writer.Close(), file.Sync()); err != nil {
		return err
	}
	if written, err := tabular.SummarizeParquet(context.Background(), file.Name()); err != nil || written.Rows != d.state.Tuples {
		return cmp.Or(err, fmt.Errorf("%s would have %d rows for %d tuples", d.path, written.Rows, d.state.Tuples))
	}
	// A link replaces nothing. Some file systems have none, and the name may be that of the drain's own earlier file.
	if os.Link(file.Name(), d.path) != nil {
		if !d.mayReplaceOutput() {
			return fmt.Errorf("another file has got the name %s since the drain began, and must be moved away", d.path)
		}
		if err := file.CloseAtomicallyReplace(); err != nil {
			return err
		}
	}
	return syncFolder(d.path)
}

// output returns the summary of the Parquet file that has the output's name, if there is one.
func (d *fileDrain) output() (_ tabular.ParquetSummary, found bool) {
	if info, err := os.Stat(d.path); err != nil || !info.Mode().IsRegular() {
		return tabular.ParquetSummary{}, false
	}
	summary, err := tabular.SummarizeParquet(context.Background(), d.path)
	return summary, err == nil
}

func (d *fileDrain) mayReplaceOutput() bool {
	output, _ := d.output()
	return !exists(d.path) || output.DrainID == d.state.ID || d.isPart()
}

// hasOutput reports whether the file is still there that an earlier run wrote. Releases before 0.5 put no ID in it.
func (d *fileDrain) hasOutput() bool {
	output, found := d.output()
	return found && output.Rows == d.state.Tuples && cmp.Or(output.DrainID, d.state.ID) == d.state.ID
}
