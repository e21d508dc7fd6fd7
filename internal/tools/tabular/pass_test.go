package tabular

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// read compares each of these with a reading in pieces of a few rows.
func TestRareRowsMeanTheSameOnAllCores(t *testing.T) {
	for _, c := range []struct {
		head, usual string
		rare        []string
	}{
		{"id,smiles,weight\n", "%d,CCO,46\n", []string{
			"1,\"C\n2,C,3\n4,C,5\nC\",1\n", "1,C,1.5\r\n", "1,C,NA\r", "x,C,1\n", "1,5\" plate,1\n", "Total,,7\n", "none,failed,failed\n", "# a remark\n",
			"\n", "id,smiles,weight\n", "1,C,\"1,234\"\n", "9007199254740993,C,1\n", strings.Repeat("a,zz,zz\n", 25), strings.Repeat("Total,,7\n", 11),
		}},
		{"", `{"id":%d,"smiles":"CCO"}` + "\n", []string{`{"id":1.5}` + "\n", `{"b":1,"a":2}` + "\n", `{"a":"x"}` + "\n", `{"id":"7"}` + "\n", "\n"}},
		{"", "CCO Z%d\n", []string{"CCN\n", "smiles name\n", "C |f:0| two words\n", "failed Z\n", "\ufeffCC Z\n"}},
		{"", "m%d" + molfile + "$$$$\n", []string{molfile[len("methane"):] + "$$$$\n", molfile + "> <MW>\n16\n\n $$$$ \r\n"}},
	} {
		for seed := range uint64(30) {
			random, file := rand.New(rand.NewPCG(seed, 0)), []byte(c.head)
			for i := range 600 {
				if file = fmt.Appendf(file, c.usual, i); i > sampleRows && random.IntN(60) == 0 {
					file = append(file, c.rare[random.IntN(len(c.rare))]...)
				}
			}
			_, _, _ = read(t, string(file[:len(file)-random.IntN(3)]), Options{Notes: []NoteRows{"", SkipNotes}[seed%2], Growing: seed%3 == 0})
		}
	}
}
