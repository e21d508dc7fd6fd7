package loader

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/tabular"
)

const pandasColumns = `"columns":[{"name":"pdb","pandas_type":"unicode","numpy_type":"object"},` +
	`{"name":"plate","pandas_type":"object","numpy_type":"str"},{"name":"run","pandas_type":"int64","numpy_type":"int64"}]`

// fromPandas returns a Parquet file with the metadata that pandas writes for an index.
func fromPandas[Row any](t *testing.T, index string, rows ...Row) string {
	var file bytes.Buffer
	require.NoError(t, parquet.Write(&file, rows, parquet.KeyValueMetadata("pandas", `{"index_columns":[`+index+`],`+pandasColumns+`}`)))
	return file.String()
}

func saveCopies(t *testing.T, content string, names ...string) (paths []string) {
	dir := t.TempDir()
	for _, name := range names {
		path := filepath.Join(dir, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		paths = append(paths, path)
	}
	return paths
}

func TestColumnsOutsideTheRows(t *testing.T) {
	type molecule struct {
		SMILES string `parquet:"smiles"`
	}
	type indexed[Index any] struct {
		SMILES string `parquet:"smiles"`
		Index  Index  `parquet:"__index_level_0__"`
	}
	picked := func(names ...string) Options { return Options{Options: tabular.Options{Columns: names}} }
	const table, both = "smiles\nCCO\n", `("job", "CCO", "abl1")("job", "CCO", "egfr")`
	targets, one, plain := []string{"target=abl1/part", "target=egfr/part"}, []string{"target=egfr/part"}, []string{"part"}
	ids := fromPandas(t, `{"kind":"range","name":"id","start":9,"stop":4,"step":-3}`, molecule{"CCO"}, molecule{"CCN"})
	lostIDs := fromPandas(t, `{"kind":"range","name":"id","start":0,"stop":150,"step":1}`, molecule{"CCO"})
	filtered := fromPandas(t, `"__index_level_0__"`, indexed[int64]{"CCO", 7})
	for _, c := range []struct {
		content       string
		paths         []string
		rows, refusal string
		Options
	}{
		{content: fromPandas(t, "", molecule{"CCO"}), paths: targets, rows: both},
		{content: fromPandas(t, "", molecule{"CCO"}), paths: []string{"pdb=1e66/plate=7/run=1/part", "pdb=2e50/plate=7/run=1/part"},
			rows: `("job", "CCO", "1e66", "7", 1)("job", "CCO", "2e50", "7", 1)`},
		{content: table, paths: targets, rows: both},
		{content: "CCO\n", paths: targets, rows: both},
		{content: `{"smiles":"CCO"}`, paths: targets, rows: both},
		{content: table, paths: []string{"user=ada/all/target=abl1/new/part", "user=ada/all/target=egfr/new/part"}, rows: both},
		{content: table, paths: []string{"a=x%2Fy/n=1/part", "a=x%2Fy/n=2.5/part"}, rows: `("job", "CCO", "x/y", 1.0)("job", "CCO", "x/y", 2.5)`},
		{content: table, paths: []string{"a=5%/part", "a=" + nullPartition + "/part"}, rows: `("job", "CCO", "5%")("job", "CCO", "")`},
		{content: table, paths: []string{"a=1/part", "b=1/part"}, refusal: "has the columns"},

		{content: table, paths: one, refusal: `"target=egfr" holds a column of the table; give --partitions load or --partitions skip`},
		{content: table, paths: one, Options: Options{Partitions: SkipPartitions}, rows: `("job", "CCO")`},
		{content: `"id"` + "\n" + `"1"`, paths: one, Options: Options{Partitions: LoadPartitions}, rows: `("job", 1, "egfr")`},
		{content: "CCO\nCCN amine\n", paths: []string{"n=1/a.smi"}, Options: Options{Partitions: LoadPartitions}, rows: `("job", "CCO", "", 1)("job", "CCN", "amine", 1)`},
		{content: `{"a":1}` + "\n" + `{"a":2,"b":"x"}`, paths: one, Options: Options{Partitions: LoadPartitions}, rows: `("job", 1, "egfr", "")("job", 2, "egfr", "x")`},
		{content: ids, paths: one, Options: picked("target", "id"), rows: `("job", "egfr", 9)("job", "egfr", 6)`},
		{content: "target,smiles\negfr,CCO\n", paths: one, rows: `("job", "egfr", "CCO")`},
		{content: table, paths: []string{"user=ada/all/part"}, rows: `("job", "CCO")`},

		{content: ids, paths: plain, rows: `("job", "CCO", 9)("job", "CCN", 6)`},
		{content: ids, paths: plain, Options: picked("mass"), refusal: `no column "mass"`},
		{content: lostIDs, paths: plain, refusal: "index=True"},
		{content: lostIDs, paths: plain, Options: picked("smiles"), rows: `("job", "CCO")`},
		{content: fromPandas(t, `{"kind":"range","name":null,"start":0,"stop":1,"step":1}`, molecule{"CCO"}), paths: plain, rows: `("job", "CCO")`},
		{content: filtered, paths: targets, rows: both},
		{content: filtered, paths: plain, Options: picked("__index_level_0__"), rows: `("job", 7)`},
		{content: fromPandas(t, `"__index_level_0__"`, indexed[string]{"CCO", "ethanol"}), paths: plain, rows: `("job", "CCO", "ethanol")`},
	} {
		c.As = "job"
		var rows []byte
		_, err := Preview(t.Context(), saveCopies(t, c.content, c.paths...), c.Options, func(encoded []byte) error {
			rows = notation.AppendText(rows, encoded)
			return nil
		})
		if c.refusal != "" {
			assert.ErrorContains(t, err, c.refusal, "%q: %.40q", c.paths, c.content)
		} else if assert.NoError(t, err) {
			assert.Equal(t, c.rows, string(rows), "%q: %.40q", c.paths, c.content)
		}
	}
}

func equalFilesOfTwoPartitions(l lab) {
	paths := saveCopies(l.T, "smiles\nCCO\n", "target=abl1/part.csv", "target=egfr/part.csv", "target=jak2/part.csv")
	l.mustLoad(paths[0], Options{Partitions: LoadPartitions})
	l.mustLoad(paths[1], Options{Partitions: LoadPartitions})
	_, err := Load(l.Context(), l.space, paths, Options{As: l.name, Number: true})
	require.NoError(l, err)
	require.Equal(l, map[string][]uint64{"CCO": {0, 1, 2}}, l.jobs(tuple.String))
}
