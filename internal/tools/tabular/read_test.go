package tabular

import (
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"github.com/ulikunitz/xz"
	"golang.org/x/text/encoding/unicode"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// read makes both passes over a file, and returns its tuples as text. It requires the same outcome from tiny pieces,
// nearly all of which go to other cores.
func read(t testing.TB, file string, o Options) (rows string, schema *Schema, err error) {
	t.Helper()
	rows, schema, err = readInPieces(t, file, o)
	o.pieceBytes, o.guessRows = 1+len(file)/200, 1
	tinyRows, tinySchema, tinyErr := readInPieces(t, file, o)
	require.Equal(t, fmt.Sprint(err), fmt.Sprint(tinyErr))
	require.Equal(t, schema, tinySchema)
	require.True(t, rows == tinyRows, "%.300s\n%.300s", rows, tinyRows)
	return rows, schema, err
}

func noGuess(*Schema) []Column { return nil }

func readInPieces(t testing.TB, file string, o Options) (rows string, schema *Schema, err error) {
	t.Helper()
	table, err := Open(strings.NewReader(file), o)
	if err != nil {
		return "", nil, err
	}
	var guessed []Column
	var surveyed Rows
	collect := func(all, rows *Rows) {
		all.TextHashes, all.ValueHashes = append(all.TextHashes, rows.TextHashes...), append(all.ValueHashes, rows.ValueHashes...)
	}
	schema, err = table.Survey(func(head *Schema) []Column { guessed = head.Columns; return guessed }, func(rows *Rows) { collect(&surveyed, rows) })
	if err != nil {
		return "", nil, err
	}
	var text []byte
	for _, hashed := range []bool{true, false} {
		table, err = Open(strings.NewReader(file), o)
		require.NoError(t, err)
		var encoded Rows
		require.NoError(t, table.Encode(schema, schema.Columns, hashed, func(rows *Rows) (err error) {
			collect(&encoded, rows)
			for i := 0; i < rows.count && !hashed && len(schema.Columns) <= limits.Fields && err == nil; i++ {
				text, err = notation.AppendText(text, rows.Values(i)), tuple.CheckValues(tuple.Fields(rows.Values(i), nil))
			}
			return err
		}))
		if hashed {
			require.Equal(t, surveyed.TextHashes, encoded.TextHashes)
		}
		if !hashed || slices.EqualFunc(guessed, schema.Columns, func(a, b Column) bool { return a.ReadsAs(&b) }) {
			require.Equal(t, surveyed.ValueHashes, encoded.ValueHashes)
		}
		surveyed.ValueHashes = encoded.ValueHashes
	}
	return string(text), schema, nil
}

const (
	clean     = "id,smiles,weight\n1,CCO,46.07\n2,C/C=C\\C,1056.1\n"
	cleanRows = `(1, "CCO", 46.07)(2, "C/C=C\\C", 1056.1)`
)

const molfile = "methane\n  sketch 2D\n\n  1  0  0  0  0  0  0  0  0  0999 V2000\n    0.0000    0.0000    0.0000 C   0  0\nM  END\n"

func TestCompressedFilesLoadUnlessCutShort(t *testing.T) {
	var xzFile, zstdFile bytes.Buffer
	xzWriter, err := xz.NewWriter(&xzFile)
	require.NoError(t, err)
	zstdWriter, err := zstd.NewWriter(&zstdFile)
	require.NoError(t, err)
	for _, w := range []io.WriteCloser{xzWriter, zstdWriter} {
		_, err = io.WriteString(w, clean)
		require.NoError(t, errors.Join(err, w.Close()))
	}
	bzip2File, err := hex.DecodeString("425a6839314159265359c88f57f7000012df8000100005f7820800800406e60c802000314000d032" +
		"64114fd4d232790086ca32cab643c35cba8a922815b5e12cf3807905f3b4374dbc7468e3f177245385090c88f57f70") // Go has no writer for it
	require.NoError(t, err)
	for _, file := range []string{xzFile.String(), zstdFile.String(), string(bzip2File)} {
		rows, _, err := read(t, file+file, Options{})
		require.NoError(t, err)
		require.Equal(t, cleanRows+cleanRows, rows)
		for end := 10; end < len(file); end++ {
			_, _, err = read(t, file[:end], Options{})
			require.Error(t, err, "%q", file[:end])
		}
	}
}

func gzipped(text string) string {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, _ = io.WriteString(w, text)
	_ = w.Close()
	return b.String()
}

func savedForms() map[string]string {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	_, body, _ := strings.Cut(clean, "\n")
	return map[string]string{
		"clean":             clean,
		"no header":         body,
		"gzip":              gzipped(clean),
		"BOM and CRLF":      "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":                strings.ReplaceAll(clean, "\n", "\r"),
		"UTF-16 with tabs":  utf16,
		"semicolons":        strings.ReplaceAll(clean, ",", ";"),
		"decimal commas":    "id;smiles;weight\n1;CCO;46,07\n2;C/C=C\\C;1.056,1",
		"thousands":         "id,smiles,weight\n1,CCO,46.07\n2,C/C=C\\C,\"1,056.1\"\n",
		"sep line":          "sep=|\n" + strings.ReplaceAll(clean, ",", "|"),
		"title":             "Screen 4, plate 2\n\n" + clean,
		"padded title":      "Screen 4,,\nExported:,2026-01-05,\n,,\n" + clean,
		"title, no header":  "Screen 4\n" + body,
		"empty rows":        "\n" + strings.ReplaceAll(clean, "\n", "\n,,\n \n"),
		"empty columns":     ",id,smiles,weight,\n,1,CCO,46.07,\n,2,C/C=C\\C,1056.1,\n",
		"quotes and spaces": "\"id\", \"smiles\", \"weight\" \n\"1\", CCO , \"46.07\"\n2,\"C/C=C\\C\",1056.1 \n",
		"units":             "id,smiles,weight\n,,g/mol\n" + body,
		"totals":            clean + "Total,,1102.17\n",
		"comments":          "# made by hand, in a hurry, \"today\n#\nid,smiles,weight\n# first, second, third\n" + body + "#end\n",
		"all in quotes":     "\"id\",\"smiles\",\"weight\"\n\"1\",\"CCO\",\"46.07\"\n\"2\",\"C/C=C\\C\",\"1056.1\"\n",
		"header after #":    "# a remark\n#" + clean,
		"joined files":      "id,smiles,weight\n1,CCO,46.07\nid,smiles,weight\n2,C/C=C\\C,1056.1\n",
		"row labels":        ",smiles,weight\n" + body,
		"JSON objects":      `{"id":1,"smiles":"CCO","weight":46.07}` + "\n\n" + `{"weight":1056.1,"id":2,"smiles":"C/C=C\\C"}`,
		"JSON arrays":       `[1,"CCO",46.07]` + "\r\n" + `[2,"C/C=C\\C",1056.1]`,
	}
}

func TestSavedFormsLoadAsTheCleanFile(t *testing.T) {
	for name, file := range savedForms() {
		rows, _, err := read(t, file, Options{})
		require.NoError(t, err, name)
		require.Equal(t, cleanRows, rows, name)
	}
}

func TestTypesAndLayouts(t *testing.T) {
	for _, c := range []struct {
		file, rows, note string
		Options
	}{
		{file: "id\n12\n007\n", rows: `("12")("007")`, note: `column 1 ("id") is string, because line 3 holds "007"`},
		{file: "id,n\nx7,1\n8,2\n", rows: `("x7", 1)("8", 2)`, note: `line 2 holds "x7"`},
		{file: "1,TRUE,+4420\n2.5,false,+4421\n", rows: `(1.0, true, "+4420")(2.5, false, "+4421")`},
		{file: "a,b\n1,1e3\n,−2.5\nNA,-inf\n", rows: `(1.0, 1000.0)(nan, -2.5)(nan, -inf)`, note: "nan for missing"},
		{file: "1e99,1e309,1e,1.e1\n", rows: `(1e+99, "1e309", "1e", 10.0)`},
		{file: "9007199254740993\n0.5\n", rows: `("9007199254740993")("0.5")`, note: "would round"},
		{file: "9223372036854775807,9223372036854775808\n", rows: `(9223372036854775807, "9223372036854775808")`},
		{file: "1;2,125\n2;3,250\n", rows: `(1, 2.125)(2, 3.25)`},
		{file: "1;2.125\n2;3.250\n", rows: `(1, 2.125)(2, 3.25)`},
		{file: "0,5;2.125\n1,5;3.250\n", rows: `(0.5, 2125)(1.5, 3250)`, Options: Options{Decimal: ','}},
		{file: "1\t2,125\n", rows: `(1, 2125)`, Options: Options{Decimal: '.'}},
		{file: "1,\" a \"\"b\"\"\r\nc\"\r\n2,5\" disk\r\n", rows: `(1, " a \"b\"\r\nc")(2, "5\" disk")`},
		{file: "smiles,name\nCCO,ethanol\n", rows: `("CCO", "ethanol")`},
		{file: "CCO,ethanol\nCCN,ethylamine\n", rows: `("CCO", "ethanol")("CCN", "ethylamine")`},
		{file: "compound A,CCO\ncompound B,CCN\n", rows: `("compound A", "CCO")("compound B", "CCN")`},
		{file: "CCO\nCCN\n", rows: `("CCO")("CCN")`},
		{file: "a.pdb\nb.pdb\nc,d.pdb\ne.pdb\n", rows: `("a.pdb")("b.pdb")("c,d.pdb")("e.pdb")`, Options: Options{Delimiter: '\t'}},
		{file: "pear\nplum\n", rows: `("plum")`, Options: Options{Header: new(true)}},
		{file: "pear\nplum\n", rows: `("pear")("plum")`, Options: Options{Header: new(false)}},
		{file: "1,caf\xe9\n", rows: `(1, "café")`, Options: Options{Encoding: "windows-1252"}},
		{file: "9,9,9,9\n" + clean, rows: cleanRows, Options: Options{Skip: 1}},
		{file: clean, rows: `(46.07, 1)(1056.1, 2)`, Options: Options{Columns: []string{"Weight", "1"}}},
		{file: "007,1,0xff,2\n", rows: `(7, "1", 0xff, 2)`, Options: Options{Types: []tuple.Kind{tuple.Int, tuple.String, tuple.Bytes, tuple.Any}}},
		{file: "CC(=O)O,>10\nCCN,1.5\nCCC,2.5\n", rows: `("CC(=O)O", ">10")("CCN", "1.5")("CCC", "2.5")`},
		{file: "C\tmethane\nCCN\t12\nCCC\t23\n", rows: `("C", "methane")("CCN", "12")("CCC", "23")`},
		{file: "CCO,,\nCCN,no name,failed\nCCC,x,1\n", rows: `("CCO", "", "")("CCN", "no name", "failed")("CCC", "x", "1")`},
		{file: "#ff0000,1\n#00ff00,2\n", rows: `("#ff0000", 1)("#00ff00", 2)`},
		{file: "smiles,mw\nnone,g/mol\nCCO,46\nMade by hand,\n#CCN,45\nMean,46\n", rows: `("CCO", 46)`, Options: Options{Notes: SkipNotes}},
		{file: "smiles,mw\nCCO,46\nnot a molecule,\n", rows: `("CCO", 46.0)("not a molecule", nan)`, Options: Options{Notes: LoadNotes}},
		{file: "SMILES Name mw \nCCO  46.07\nCCN amine 45.08\n", Options: Options{Format: SMILES}, rows: `("CCO", "", 46.07)("CCN", "amine", 45.08)`},
		{file: "Z1\tCCO\nZ2\tCCN\n", rows: `("Z1", "CCO")("Z2", "CCN")`, Options: Options{Format: SMILES}},
		{file: "smiles id name\nCCO 1 ethyl alcohol\n", rows: `("CCO", 1, "ethyl alcohol")`},
		{file: "Canonical SMILES\tid\tmw\n\tZ1\t2\nCCO\tZ2\t3\nCCN\t\t4\n", Options: Options{Format: SMILES}, rows: `("", "Z1", 2)("CCO", "Z2", 3)("CCN", "", 4)`},
		{file: molfile + "> <MW>\n16.04\n\n$$$$\n" + molfile + "$$$$\n", Options: Options{Columns: []string{"name", "mw"}}, rows: `("methane", 16.04)("methane", nan)`},
		{file: strings.ReplaceAll(molfile, "\n", "\r\n"), rows: fmt.Sprintf(`(%q, "methane")`, molfile)},
		{file: "smiles,0,1\nCCO,0.5,0.25\n", rows: `("CCO", 0.5, 0.25)`},
		{file: "id,smiles\n"},
		{file: ""},
		{file: "CCO ethyl alcohol\n# a comment\n[Na+]\nC |c:1| odd\n", rows: `("CCO", "ethyl alcohol")("[Na+]", "")("C |c:1|", "odd")`, Options: Options{Format: SMILES}},
		{file: "SMILES id mass\nCCO 1 46.07\nCCN  2 45\n", rows: `("CCO", 1, 46.07)("CCN", 2, 45.0)`},
		{file: "[Na+]\ta b\t1\n", rows: `("[Na+]", "a b", 1)`, Options: Options{Format: SMILES}},
		{file: `{"a":"1","b":null}` + "\n" + `{"a":"2","b":1.5,"c":[1, 2]}`, rows: `("1", nan, "")("2", 1.5, "[1, 2]")`},
		{file: `[{"bytes":"AP8="},{"float":"nan"},{"int":"5"},{"float":1}]`, rows: `(0x00ff, nan, 5, 1.0)`},
	} {
		rows, schema, err := read(t, c.file, c.Options)
		require.NoError(t, err, c.file)
		require.Equal(t, c.rows, rows, c.file)
		require.Contains(t, strings.Join(schema.Notes, "\n"), c.note, c.file)
	}
}

func TestTheLastRowOfALongFileDecidesAType(t *testing.T) {
	rows, schema, err := read(t, "a,b\n"+strings.Repeat("1,2\n", 100_000)+"1.5,x\n", Options{})
	require.NoError(t, err)
	require.EqualValues(t, 100_001, schema.Rows)
	require.True(t, strings.HasPrefix(rows, `(1.0, "2")`))
}

func TestBrokenFilesAreRefusedWithCauseAndLine(t *testing.T) {
	long := gzipped(strings.Repeat(clean, 20_000))
	for _, c := range []struct {
		file, cause string
		Options
	}{
		{file: clean + "3,CCC\n", cause: "line 4: the row has 2 of the table's 3 columns"},
		{file: clean + "3,C,1,2\n", cause: "line 4: the row has 4 columns"},
		{file: "id,smiles\n1,C,x\n2,C,y\n", cause: "line 2: the row has 3 columns"},
		{file: "1,CCO\n2,CCN,5\n3,C,6\n", cause: "line 2: the row has 3 columns"},
		{file: clean + "3,\"CCC,1\n4,C,2\n", cause: "line 4: a quote is never closed"},
		{file: clean + "3,\"C\"C,1\n", cause: "line 4: \"C\" follows a closing quote"},
		{file: clean + "3,caf\xe9,1\n", cause: "line 4: the text is not UTF-8"},
		{file: clean + "\x00\x00\x00", cause: "line 4: there is a NUL"},
		{file: clean + "3," + strings.Repeat("C", limits.TupleBytes) + ",1\n", cause: "line 4: the row does not fit a tuple"},
		{file: clean + strings.Repeat("C", limits.RowBytes), cause: "line 4: the row is longer than the limit"},
		{file: long[:len(long)-4], cause: "cut short"},
		{file: "<!DOCTYPE html>\n<html>\n", cause: "an HTML or XML page", Options: Options{Format: SMILES}},
		{file: "404: Not Found", cause: "a web server's answer"},
		{file: `{"error": "no such file", "code": 404}`, cause: "this is JSON", Options: Options{Format: CSV}},
		{file: "# made by hand\n@<TRIPOS>MOLECULE\nx\n", cause: "a MOL2 file"},
		{file: "REMARK  Name = x\nROOT\nATOM      1  C   UNL\n", cause: "a PDB or PDBQT structure"},
		{file: ">sp|P1\nMKV\n", cause: "a FASTA"},
		{file: "Access denied\nPlease log in\n", cause: "most lines have no SMILES", Options: Options{Format: SMILES}},
		{file: molfile + "$$$$\n" + molfile[:40], cause: `line 8: the molecule has no "M  END"`},
		{file: molfile + molfile, cause: "no $$$$ line between"},
		{file: molfile, cause: `no molecule has the data item "mw"`, Options: Options{Columns: []string{"mw"}}},
		{file: "Z1,failed\nZ2,1.5\nZ3,2.5\n", cause: "line 1: cannot tell whether"},
		{file: "aspirin,failed\nibuprofen,1.5\ncaffeine,2.5\n", cause: "line 1: cannot tell whether"},
		{file: "Not Found\n", cause: "a web server's answer"},
		{file: "{\\rtf1\\ansi\nCCO\\\n}\n", cause: "an RTF document"},
		{file: clean + "Grand Total,,1102.17\n", cause: "line 4: \"Grand Total, , 1102.17\" looks like a note"},
		{file: clean + ",,1102.17\n", cause: "line 4: \", , 1102.17\" looks like a note"},
		{file: clean + "SD,,714.2\n", cause: "line 4: \"SD, , 714.2\" looks like a note"},
		{file: "1,CCO,ethanol;alcohol\n2,CCC,propane;gas\n", cause: "give --delimiter"},
		{file: "0,1\nCCO,Z1\nCCN,Z2\n", cause: "line 1: cannot tell whether"},
		{file: "CCO Z1\nsmiles zinc_id\nCCN Z2\n", cause: "line 2: \"smiles, zinc_id\" looks like a note"},
		{file: "id,smiles,weight\nRESULT_TYPE,,FLOAT\nRESULT_UNIT,,DALTON\n1,CCO,46\n", cause: "line 2: \"RESULT_TYPE, , FLOAT\" looks like a note"},
		{file: "smiles,weight\n-,g/mol\nCCO,46\n", cause: "line 2: \"-, g/mol\" looks like a note"},
		{file: clean + "Source: a catalogue,,\n", cause: "line 4: \"Source: a catalogue, , \" looks like a note"},
		{file: clean + "smiles,id,weight\nCCC,3,44\n", cause: "line 4: \"smiles, id, weight\" looks like a note"},
		{file: clean + "#3,CCC,44\n", cause: "line 4: the row starts with #"},
		{file: "CCO a\nCCN b\nThis file was made by hand\n", cause: "line 3: \"This, file was made by hand\" looks like a note"},
		{file: "smiles name mw\nCCO ethyl alcohol 46\n", cause: "line 2: the row does not split"},
		{file: "smiles name mw\nCCO 46\n", cause: "line 2: the row does not split"},
		{file: "CCO\ta\t1\nCCN\t2\nCCC\tc\t3\n", cause: "line 2: the row does not split", Options: Options{Format: SMILES}},
		{file: "PK\x03\x04", cause: "save it as CSV"},
		{file: "pear\nplum\n", cause: "line 1: cannot tell whether"},
		{file: "1\t2,125\n", cause: "line 1: column 2: the comma in 2,125"},
		{file: clean, cause: `line 2: column 3 ("weight"): "46.07" is not of type int`, Options: Options{Types: []tuple.Kind{0, 0, tuple.Int}}},
		{file: clean, cause: "gives 1 types, but there are 3", Options: Options{Types: []tuple.Kind{tuple.Int}}},
		{file: clean, cause: `no column "mass"`, Options: Options{Columns: []string{"mass"}}},
		{file: "{\"a\":1}\n{\"a\":", cause: "line 2: expected"},
		{file: "{\"a\":1}\n[1]", cause: "line 2: the file mixes"},
		{file: "{\"a\":1,\"a\":2}", cause: "occurs twice"},
		{file: "[1,2]\n[1]", cause: "line 2: the row has 1 values"},
		{file: `[{"a":1},{"a":2}]`, cause: "one row on each line"},
	} {
		_, _, err := read(t, c.file, c.Options)
		require.ErrorContains(t, err, c.cause, "%.60q", c.file)
	}
}

// A file that passes its survey must encode, or a load would stop halfway.
func FuzzSurveyThenEncode(f *testing.F) {
	for _, file := range savedForms() {
		f.Add(file, uint8(0))
	}
	f.Add("CCO a\n", uint8(1))
	f.Add("1;2,5;3.000\n4;5;NA\n", uint8(4))
	f.Fuzz(func(t *testing.T, file string, choice uint8) {
		o := Options{Format: []Format{"", SMILES, JSONLines, TSV}[choice%4]}
		if kind := tuple.Kind(choice / 4 % 6); kind != tuple.Any {
			o.Types = []tuple.Kind{tuple.Any, kind, tuple.Any}
		}
		_, _, _ = read(t, file, o)
	})
}

func BenchmarkSurveyAndEncode(b *testing.B) {
	file := "id,smiles,weight\n" + strings.Repeat("12345678,CC(C)Cc1ccc(cc1)C(C)C(=O)O,-6.2851234567890123\n", 100_000)
	b.SetBytes(int64(len(file)))
	for b.Loop() {
		table, _ := Open(strings.NewReader(file), Options{})
		schema, err := table.Survey(func(head *Schema) []Column { return head.Columns }, func(*Rows) {})
		require.NoError(b, err)
		table, _ = Open(strings.NewReader(file), Options{})
		require.NoError(b, table.Encode(schema, schema.Columns, false, func(*Rows) error { return nil }))
	}
}

func FuzzShortCutsForNumbers(f *testing.F) {
	for _, text := range []string{"0", "-0", "-0.0", "007", "0.1", "1.", ".5", "-", "1.2.3", "1.234", "999999999999999", "0.1234567890123", "1e5", "1,5"} {
		f.Add(text, "2.5", "3")
	}
	f.Fuzz(func(t *testing.T, text, first, second string) {
		for _, kind := range []tuple.Kind{tuple.Int, tuple.Float, tuple.Bool} {
			column := Column{Kind: kind, decimal: '.'}
			want, wantErr := column.field([]byte(text), '.')
			got, err := column.appendField(nil, &cell{text: []byte(text)})
			require.Equal(t, wantErr, err)
			require.Equal(t, want.Append(nil), got)
		}
		for _, given := range []tuple.Kind{tuple.Any, tuple.Int, tuple.Float} {
			quick := tally{Column: Column{Kind: given, given: given != tuple.Any}, point: reading{kind: given}, comma: reading{kind: given}, unmarked: true, filled: true}
			quick.see(&cell{text: []byte("NA")}, 1, ',')
			slow := quick
			for _, each := range []string{first, second, text} {
				quick.see(&cell{text: []byte(each)}, 1, ',')
				slow.see(&cell{text: []byte(" " + each)}, 1, ',') // which is no plain number
			}
			require.Equal(t, slow, quick)
		}
	})
}
