package tabular

import (
	"bufio"
	"bytes"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/format"
	"github.com/stretchr/testify/require"
)

func TestADamagedParquetDictionaryIsRefused(t *testing.T) {
	type row struct {
		Name string  `parquet:"name,dict"`
		Note *string `parquet:"note,optional,plain"`
	}
	rows := []row{{"CCO", nil}, {"c1ccccc1Br", new(strings.Repeat("C", 40))}, {"CCO", new("ok")}}
	for _, codec := range []compress.Codec{&parquet.Uncompressed, &parquet.Lz4Raw} {
		for _, version := range []int{1, 2} {
			var file bytes.Buffer
			require.NoError(t, parquet.Write(&file, rows, parquet.Compression(codec), parquet.DataPageVersion(version)))
			want, _, err := read(t, file.String(), Options{})
			require.NoError(t, err)
			opened, err := parquet.OpenFile(bytes.NewReader(file.Bytes()), int64(file.Len()))
			require.NoError(t, err)
			chunk := opened.Metadata().RowGroups[0].Columns[0].MetaData
			for at := chunk.DataPageOffset - 10; at < chunk.DataPageOffset; at++ { // the end of the dictionary
				for bit := range 8 {
					broken := bytes.Clone(file.Bytes())
					broken[at] ^= 1 << bit
					got, _, err := read(t, string(broken), Options{})
					require.ErrorContains(t, err, "damaged", "%s, byte %d: %s for %s", codec, at, got, want)
				}
			}
		}
	}
}

func TestABrokenLZ4PageWithoutAChecksumIsRefused(t *testing.T) {
	// The header gives a data page of 3 bytes that unpacks to 40, and its first match starts before the page.
	page := "\x15\x00\x15\x50\x15\x06\x00" + "\x0f\xff\xff"
	_, err := checkPage(bufio.NewReader(strings.NewReader(page)), int64(len(page)), format.Lz4Raw)
	require.ErrorContains(t, err, "lz4")
}

// withFooter edits the footer of a Parquet file.
func withFooter(t *testing.T, file []byte, edit func(footer *format.FileMetaData, data *[]byte)) []byte {
	opened, err := readParquetFooter(bytes.NewReader(file), int64(len(file)))
	require.NoError(t, err)
	data := bytes.Clone(file[:opened.Size()])
	edit(&opened.footer, &data)
	footer, err := encodeFooter(&opened.footer)
	require.NoError(t, err)
	return append(data, footer...)
}

func TestSoundParquetFilesAreNotCalledDamaged(t *testing.T) {
	type row struct{ ID int64 }
	saved := func(codec compress.Codec, rows ...row) []byte {
		var file bytes.Buffer
		require.NoError(t, parquet.Write(&file, rows, parquet.Compression(codec)))
		return file.Bytes()
	}
	relabelled := func(file []byte, edit func(*format.ColumnMetaData)) string {
		return string(withFooter(t, file, func(footer *format.FileMetaData, _ *[]byte) { edit(&footer.RowGroups[0].Columns[0].MetaData) }))
	}
	appended := withFooter(t, saved(&parquet.Snappy, row{1}, row{2}), func(footer *format.FileMetaData, data *[]byte) {
		withFooter(t, saved(&parquet.Zstd, row{3}), func(later *format.FileMetaData, laterData *[]byte) {
			later.RowGroups[0].Columns[0].MetaData.DataPageOffset += int64(len(*data))
			footer.RowGroups, footer.NumRows, *data = append(footer.RowGroups, later.RowGroups[0]), 3, append(*data, *laterData...)
		})
	})
	oldLZ4 := func(chunk *format.ColumnMetaData) { chunk.Codec = format.Lz4 }
	for _, file := range []string{string(appended), relabelled(saved(&parquet.Lz4Raw, row{1}, row{2}, row{3}), oldLZ4)} {
		rows, _, err := read(t, file, Options{})
		require.NoError(t, err)
		require.Equal(t, "(1)(2)(3)", rows)
	}
	for feature, edit := range map[string]func(*format.ColumnMetaData){
		"Hadoop's LZ4":         oldLZ4,
		"compression number 3": func(chunk *format.ColumnMetaData) { chunk.Codec = format.LZO },
		"encoding number 10":   func(chunk *format.ColumnMetaData) { chunk.Encoding = append(chunk.Encoding, 10) },
	} {
		_, _, err := read(t, relabelled(saved(&parquet.Snappy, row{1}), edit), Options{})
		require.ErrorContains(t, err, "uses "+feature)
	}
}

func FuzzParquet(f *testing.F) {
	f.Add(write(f, Layout{Format: Parquet}, `("r", ?int, ?float, ?bytes, ?bool)`, `("r", -1, inf, 0xff, true)`, `("r", 2, 0.5, 0x01, false)`))
	f.Fuzz(func(t *testing.T, file string) { _, _, _ = readInPieces(t, file, Options{}) })
}
