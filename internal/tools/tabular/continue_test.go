package tabular

import (
	"bytes"
	"compress/gzip"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRowsFollowOnlyAFileOfTheirKind(t *testing.T) {
	names := []string{"kind", "id", "name"}
	csv, named, arrays, objects := Layout{Format: CSV}, Layout{Format: CSV, Names: names}, Layout{Format: JSONLines}, Layout{Format: JSONLines, Names: names}
	long := strings.Repeat("x", headBytes)
	for _, c := range []struct {
		Layout
		file, refusal string
	}{
		{named, "kind,id,name\n", ""},
		{named, "\ufeffKind,ID,Name\r\nr,1,Übung\r\n", ""},
		{named, "# run 5\nr,1,water\n", ""},
		{named, "r,1,name\n", ""},
		{csv, "Results\n", ""},
		{csv, "kind,id,name\nr,1,\"a;b;c;d\"\n", ""},
		{csv, "r,1," + long + "\n", ""},
		{Layout{Format: TSV}, "r\t1\t\"a,b\"\n", ""},
		{arrays, `["r",1,"` + long + "\"]\n", ""},
		{objects, `{"name":"a","kind":"r","id":1}`, ""},

		{named, "kind,name,id\nr,water,1\n", "its columns are"},
		{named, "kind,name,id\n", "its columns are"},
		{csv, "kind;id;name\nr;1,5;2,5\n", "split by ';'"},
		{csv, "r\t1\twater\n", `split by '\t'`},
		{csv, "r,1\nr,2\n", "do not have 3 cells"},
		{csv, strings.Repeat("r,1,water\n", headBytes) + "r,2,caf\xe9\n", "not UTF-8"},
		{csv, "[\n {\"a\": 1, \"b\": 2},\n {}]\n", "is JSON"},
		{objects, "[\n {\"kind\": \"r\"}\n]\n", "not JSON Lines"},
		{arrays, `[{"kind": "r"}]`, "not JSON Lines"},
		{arrays, `{"kind": "r"}`, "are objects"},
		{objects, `["r",1,"a"]`, "are arrays"},
		{objects, `{"rows": []}`, "its keys are"},

		{named, "kind,id,name\nr,1,\"two\nlines\x00\"\n# done\n", ""},
		{objects, `{"kind":"r","id":1}` + "\n" + `{"kind":"r","id":2,"name":"a"}`, ""},
		{objects, `{"id":1,"name":"x","energy":2.5}`, "its keys are"},
		{objects, `{"id":1,"name":"x"}`, "its keys are"},
		{objects, `{"kind":"r","id":1,"name":"` + long + `","energy":2.5}`, "its keys are"},
		{arrays, `["r",1]`, "line 1 has 2 values"},
		{arrays, `["r",1,"a"]` + "\n" + `["r",2,"b`, "broken row at line 2"},
		{named, "a,b,c\n", "its columns are"},
		{named, "r,b,c\n", "its columns are"},
		{named, "kind|id|name\n", "do not have 3 cells"},
		{named, "kind id name\n", "do not have 3 cells"},
		{csv, "r,1,water\nr,2,\"InChI=1S/h3H,", "a quote is never closed"},
		{csv, strings.Repeat("r,1,water\n", headBytes) + "r,2", "has 2 cells"},
	} {
		_, err := c.Joint(io.NewSectionReader(strings.NewReader(c.file), 0, int64(len(c.file))), pattern(t, `("r", ?int, ?string)`))
		if c.refusal == "" {
			require.NoError(t, err, "%.60q", c.file)
		} else {
			require.ErrorContains(t, err, c.refusal, "%.60q", c.file)
		}
	}
}

// countedReader counts the bytes that are read.
type countedReader struct {
	*strings.Reader
	bytes int
}

func (c *countedReader) ReadAt(p []byte, offset int64) (int, error) {
	c.bytes += len(p)
	return c.Reader.ReadAt(p, offset)
}

func TestOnlyTheEndsOfASoundLargeFileAreRead(t *testing.T) {
	member := func(text string) string {
		var packed bytes.Buffer
		w, _ := gzip.NewWriterLevel(&packed, gzip.NoCompression)
		_, err := io.WriteString(w, text)
		require.NoError(t, err)
		require.NoError(t, w.Close())
		return packed.String()
	}
	large := func(row string) string { return strings.Repeat(row, 3*endBytes/len(row)) }
	name := strings.Repeat("x", 1000)
	plain, quoted, packed := large("r,1,"+name+"\n"), large("r,1,\""+name+"\n\"\"a,b,c\n\"\n"), large(member("r,1,"+name+"\n"))
	csv, gzipped := Layout{Format: CSV}, Layout{Format: CSV, Gzip: true}
	for i, c := range []struct {
		Layout
		rows, end, joint, refusal string
	}{
		{csv, plain, "r,2,a", "\n", ""},
		{csv, quoted, "", "", ""},
		{Layout{Format: JSONLines}, large(`["r",1,"\"` + name + "\"]\n"), "", "", ""},
		{gzipped, packed, member(""), "", ""},
		{csv, plain, "r,2", "", "has 2 cells"},
		{csv, plain, "r,2,caf\xe9\n", "", "not UTF-8"},
		{csv, plain, "r,2,\"a\nr,3,b\n", "", "never closed"},
		{csv, quoted, "r,2,\"a\n", "", "never closed"},
		{gzipped, packed, member("r,2,a\n")[:20], "", "broken row"},
		{Layout{Format: TSV}, plain, "", "", "split by ','"},
	} {
		file := &countedReader{Reader: strings.NewReader(c.rows + c.end)}
		joint, err := c.Joint(io.NewSectionReader(file, 0, file.Size()), pattern(t, `("r", ?int, ?string)`))
		if c.refusal != "" {
			require.ErrorContains(t, err, c.refusal, i)
			continue
		}
		require.NoError(t, err, i)
		require.Equal(t, c.joint, string(joint), i)
		require.Less(t, file.bytes, len(c.rows), i)
	}
}
