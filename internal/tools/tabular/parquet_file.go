package tabular

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/shardline/shardline/internal/tools/storage"
)

// parquetFile shows the library each row group as a file of its own, since that takes all
// of a column's codecs from the first group.
type parquetFile struct {
	*io.SectionReader // ends before the footer
	footer            format.FileMetaData
}

// A file ends with its footer's size in four bytes, and then parquetMagic.
const parquetMagic, parquetTailBytes = "PAR1", 8

func readParquetFooter(r io.ReaderAt, size int64) (*parquetFile, error) {
	var tail [parquetTailBytes]byte
	if _, err := r.ReadAt(tail[:], max(size-parquetTailBytes, 0)); err != nil {
		return nil, err
	}
	start := size - parquetTailBytes - int64(binary.LittleEndian.Uint32(tail[:]))
	if string(tail[4:]) != parquetMagic || start < 0 {
		return nil, errors.New("it does not end with a footer")
	}
	footer := make([]byte, size-parquetTailBytes-start)
	if _, err := r.ReadAt(footer, start); err != nil {
		return nil, err
	}
	f := &parquetFile{SectionReader: io.NewSectionReader(r, 0, start)}
	err := thrift.NewDecoder(new(thrift.CompactProtocol).NewReaderFromBytes(footer)).Decode(&f.footer)
	if missing, _ := errors.AsType[*thrift.MissingField](err); missing != nil && missing.Field.ID == 2 && missing.Field.Type == thrift.BINARY {
		return nil, unreadFeature("a metadata key without a value")
	}
	return f, err
}

// ParquetSummary is what a file's footer says of it.
type ParquetSummary struct {
	Rows uint64
	// DrainID is that of the drain which wrote the file, if one did.
	DrainID string
}

// SummarizeParquet reads a file's footer.
func SummarizeParquet(ctx context.Context, path string) (s ParquetSummary, err error) {
	file, size, err := storage.Open(ctx, path)
	if err != nil {
		return s, err
	}
	defer func() { _ = file.Close() }() // it was only read
	f, err := readParquetFooter(file, size)
	if _, unreadable := errors.AsType[*fs.PathError](err); unreadable || err != nil && ctx.Err() != nil {
		return s, err
	} else if err != nil {
		return s, fmt.Errorf("%s: %w", path, Parquet.damaged(err))
	}
	s.Rows = uint64(f.footer.NumRows)
	s.DrainID, _ = f.lookUp(drainKey)
	return s, nil
}

func (f *parquetFile) lookUp(key string) (value string, found bool) {
	for _, pair := range f.footer.KeyValueMetadata {
		if pair.Key == key {
			return pair.Value, true
		}
	}
	return "", false
}

func encodeFooter(metadata *format.FileMetaData) ([]byte, error) {
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), metadata)
	return append(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), parquetMagic...), err
}

// with opens the file as if it had only these row groups.
func (f *parquetFile) with(groups ...format.RowGroup) (*parquet.File, error) {
	footer, err := encodeFooter(&format.FileMetaData{Version: f.footer.Version, Schema: f.footer.Schema, RowGroups: groups})
	if err != nil {
		return nil, err
	}
	return parquet.OpenFile(newEnding{f.SectionReader, footer}, f.Size()+int64(len(footer)), parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true))
}

// openGroup checks the chunks of a row group's wanted leaves, and opens the group.
func (f *parquetFile) openGroup(group format.RowGroup, leaves []int) (parquet.RowGroup, error) {
	for _, i := range leaves {
		chunk := &group.Columns[i]
		if group.NumRows == 0 {
			continue
		}
		if err := checkFeatures(chunk); err != nil {
			return nil, err
		}
		// Writers disagree about this codec. Some mean plain LZ4 by it, and others Hadoop's frames.
		mayBeFramed := chunk.MetaData.Codec == format.Lz4
		if mayBeFramed {
			chunk.MetaData.Codec = format.Lz4Raw
		}
		if err := checkPages(f.SectionReader, &chunk.MetaData); err != nil && mayBeFramed {
			return nil, unreadFeature("Hadoop's LZ4")
		} else if err != nil {
			return nil, err
		}
	}
	group.Ordinal = 0
	file, err := f.with(group)
	if err != nil {
		return nil, err
	}
	return file.RowGroups()[0], nil
}

// newEnding is a file's data with another footer. No sound read covers both.
type newEnding struct {
	data   *io.SectionReader
	footer []byte
}

func (e newEnding) ReadAt(b []byte, offset int64) (int, error) {
	if at := offset - e.data.Size(); at >= 0 && at+int64(len(b)) <= int64(len(e.footer)) {
		return copy(b, e.footer[at:]), nil
	}
	return e.data.ReadAt(b, offset)
}

// unreadFeature names a part of the format that a sound file may use, and that the library lacks.
type unreadFeature string

func (u unreadFeature) Error() string {
	return "the Parquet file uses " + string(u) + ", which load cannot read; save it again with the default settings of pyarrow, Polars or DuckDB"
}

// checkFeatures refuses a column chunk for what its metadata declares.
func checkFeatures(chunk *format.ColumnChunk) error {
	if codec := chunk.MetaData.Codec; codec == format.LZO || codec > format.Lz4Raw {
		return unreadFeature(fmt.Sprintf("compression number %d", codec))
	}
	for _, used := range chunk.MetaData.Encoding {
		if _, unknown := parquet.LookupEncoding(used).(encoding.NotSupported); unknown {
			return unreadFeature(fmt.Sprintf("encoding number %d", used))
		}
	}
	if chunk.EncryptedColumnMetadata != nil {
		return unreadFeature("encryption")
	}
	return nil
}
