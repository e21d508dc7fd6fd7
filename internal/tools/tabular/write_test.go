package tabular

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

func pattern(t testing.TB, text string) *tuple.Pattern {
	t.Helper()
	encoded, err := notation.ParsePattern(nil, []byte(text))
	require.NoError(t, err)
	return tuple.MustParsePattern(encoded)
}

// write puts each tuple in a batch of its own.
func write(t testing.TB, l Layout, p string, tuples ...string) string {
	t.Helper()
	require.NoError(t, l.Check(pattern(t, p)))
	var out bytes.Buffer
	w, err := l.NewWriter(&out, pattern(t, p), false)
	require.NoError(t, err)
	for _, text := range tuples {
		require.NoError(t, w.WriteBatch(pattern(t, text).Encoded))
	}
	require.NoError(t, w.Close())
	return out.String()
}

func TestTextStaysTextInCSV(t *testing.T) {
	row := `("=1+1", "+x", "-x", "@x", " =x", "007", "a,\"b\"", "", "CCO", -7.5, -1)`
	require.Equal(t, `"'=1+1","'+x","'-x","'@x","' =x","007","a,""b""","",CCO,-7.5,-1`+"\n", write(t, Layout{Format: CSV}, row, row))
	require.Equal(t, "\"=1\"\t2\n", write(t, Layout{Format: TSV, Verbatim: true}, `(?, ?)`, `("=1", 2)`))
}

func TestWrittenFilesLoadAgain(t *testing.T) {
	const first, second = `("r", 1, 2.0, " a\n\"b\"", true)`, `("r", -2, nan, "007", false)`
	names := []string{"kind", "id", "score", "text", "ok"}
	for _, l := range []Layout{
		{Format: CSV}, {Format: CSV, Names: names, Gzip: true}, {Format: TSV, Names: names}, {Format: JSONLines}, {Format: JSONLines, Names: names},
	} {
		rows, _, err := read(t, write(t, l, `("r", ?, ?, ?, ?)`, first, second), Options{})
		require.NoError(t, err)
		require.Equal(t, first+second, rows, l)
	}
}

func TestTextThatLooksLikeSomethingElseLoadsAgain(t *testing.T) {
	for _, text := range []string{
		"123", "1.5", "-O3", "'-O3", "'a", "=1", "nan", "NA", "True", "Infinity", "", "0x00", "−5", "a\u00a0", "# a b c", "total", "name",
		"a;b", "a\tb", "a,b", molfile, "MODEL 1\nATOM      1  C   UNL\n", "pose\n@<TRIPOS>MOLECULE\n",
	} {
		first, second := fmt.Sprintf(`("r", %q, 0xff, nan)`, text), fmt.Sprintf(`("r", %q, 0x, nan)`, text)
		for _, l := range []Layout{{Format: CSV}, {Format: TSV}, {Format: Parquet}, {Format: Arrow}, {Format: JSONLines, Names: []string{"a", "b", "c", "d"}}} {
			var o Options
			if l.Format == Arrow {
				o.Format = Arrow
			}
			rows, _, err := read(t, write(t, l, `("r", ?string, ?bytes, ?float)`, first, second), o)
			require.NoError(t, err, "%q as %s", text, l.Format)
			require.Equal(t, first+second, rows, l.Format)
		}
	}
}

func TestNaNIsWrittenAsDataFramesReadIt(t *testing.T) {
	require.Equal(t, "r,NaN\n", write(t, Layout{Format: CSV}, `(?, ?)`, `("r", nan)`))
	require.Equal(t, `{"a":"r","b":null}`+"\n", write(t, Layout{Format: JSONLines, Names: []string{"a", "b"}}, `(?, ?)`, `("r", nan)`))
}

func TestALargeBatchKeepsItsOrder(t *testing.T) {
	var batch []byte
	var want strings.Builder
	for i := range 50_000 {
		row := fmt.Sprintf(`("r", %d)`, i)
		batch = append(batch, pattern(t, row).Encoded...)
		want.WriteString(row)
	}
	for _, l := range []Layout{{Format: CSV}, {Format: JSONLines, Gzip: true}} {
		var out bytes.Buffer
		w, err := l.NewWriter(&out, pattern(t, `("r", ?)`), false)
		require.NoError(t, err)
		require.NoError(t, w.WriteBatch(batch))
		rows, _, err := read(t, out.String(), Options{})
		require.NoError(t, err)
		require.True(t, want.String() == rows, l)
	}
}

func TestParquetKeepsOrderTypesAndValues(t *testing.T) {
	type row struct {
		Z string  `parquet:"z"`
		A int64   `parquet:"a b"`
		M float64 `parquet:"m"`
		B []byte  `parquet:"b"`
		C bool    `parquet:"c"`
	}
	l := Layout{Format: Parquet, Names: []string{"z", "a b", "m", "b", "c"}}
	file := bytes.NewReader([]byte(write(t, l, `("r", ?int, ?float, ?bytes, ?bool)`, `("r", -1, inf, 0xff, true)`, `("r", 2, 0.5, 0x01, false)`)))
	rows, err := parquet.Read[row](file, file.Size())
	require.NoError(t, err)
	require.Equal(t, []row{{"r", -1, math.Inf(1), []byte{255}, true}, {"r", 2, 0.5, []byte{1}, false}}, rows)
	opened, err := parquet.OpenFile(file, file.Size())
	require.NoError(t, err)
	require.Equal(t, [][]string{{"z"}, {"a b"}, {"m"}, {"b"}, {"c"}}, opened.Schema().Columns())
	require.ErrorContains(t, Layout{Format: Parquet}.Check(pattern(t, `("r", ?)`)), "field 1 of the pattern needs one")
}

func BenchmarkWrite(b *testing.B) {
	const tuples = 40_000
	var batch []byte
	for i := range tuples {
		batch, _ = tuple.Append(batch, "result", i*7919, i%22, math.Sqrt(float64(i)))
	}
	for name, l := range map[string]Layout{
		"csv": {Format: CSV}, "csv.gz": {Format: CSV, Gzip: true}, "jsonl": {Format: JSONLines}, "parquet": {Format: Parquet},
	} {
		b.Run(name, func(b *testing.B) {
			w, err := l.NewWriter(io.Discard, pattern(b, `("result", ?int, ?int, ?float)`), false)
			require.NoError(b, err)
			for b.Loop() {
				require.NoError(b, w.WriteBatch(batch))
			}
			b.ReportMetric(float64(b.N*tuples)/b.Elapsed().Seconds(), "tuples/s")
		})
	}
}

func TestParquetRecordsNoBoundsThatAreLargeOrWrong(t *testing.T) {
	large := strings.Repeat("C", 100_000)
	content := write(t, Layout{Format: Parquet}, `(?string, ?float, ?int)`, fmt.Sprintf(`(%q, nan, 7)`, large))
	file, err := readParquetFooter(strings.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	require.Less(t, len(content), len(large))
	for i, column := range file.footer.RowGroups[0].Columns {
		require.Equal(t, i == 2, len(column.MetaData.Statistics.MinValue) > 0, "column %d", i)
		require.Equal(t, i == 2, column.ColumnIndexOffset > 0, "column %d", i)
	}
}

func TestRowsOfNothingButTextLoadAsText(t *testing.T) {
	for _, name := range []string{"@hit", "2d", "a,b", "7"} {
		first, second := fmt.Sprintf(`(%q, "2244")`, name), fmt.Sprintf(`(%q, "702")`, name)
		rows, _, err := read(t, write(t, Layout{Format: CSV}, `(?, ?)`, first, second), Options{NameFirst: true})
		require.NoError(t, err)
		require.Equal(t, first+second, rows)
	}
}

func TestAHeaderShowsAnExportThatIsLoadedUnderAnotherName(t *testing.T) {
	const first, second = `("@hit", "2244")`, `("@hit", "702")`
	file := write(t, Layout{Format: CSV, Names: []string{"kind", "id"}}, `(?, ?)`, first, second)
	checkOutcomes(t, []outcome{{file: file, rows: first + second, Options: Options{Header: new(true)}}})
}

func TestADecimalCommaAppliesOnlyToText(t *testing.T) {
	for _, format := range []Format{Parquet, JSONLines} {
		file := write(t, Layout{Format: format}, `(?float, ?string, ?bool)`, `(180.159, "1,5", true)`)
		checkOutcomes(t, []outcome{
			{file: file, rows: `(180.159, "1,5", true)`, Options: Options{Decimal: ','}},
			{file: file, rows: `(180.159, 1.5, true)`, Options: Options{Decimal: ',', Types: []tuple.Kind{tuple.Float, tuple.Float, tuple.Any}}},
		})
	}
}

func TestARowIsMeasuredByItsTypes(t *testing.T) {
	large := "0x" + strings.Repeat("ab", 600_000)
	checkOutcomes(t, []outcome{
		{file: "id,pose\n1," + large + "\n", rows: "(1, " + large + ")"},
		{file: "id,pose\n1," + large + "\n2,none\n", refusal: "line 2: the row does not fit"},
	})
}
