package tabular

import (
	"bufio"
	"bytes"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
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
	err := checkPage(bufio.NewReader(strings.NewReader(page)), int64(len(page)), true)
	require.ErrorContains(t, err, "lz4")
}
