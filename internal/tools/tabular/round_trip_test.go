package tabular

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

var (
	numberLike = []string{"17", "1e5", "0.10", "-3", "1,234", "1,5", "NA", "nan", "true", "0xff", "", "007", "1.234,5", "−5"}
	oddParts   = []string{
		" ", "\t", "\n", "\r\n", "\r", "\"", "'", ",", ";", "#", "# ", "=", "+", "@", "\u00a0", "\ufeff", "a", "CCO", "total", "name", "b", "é",
		">", "> <f>", "> 5 <x>", "$$$$", "M  END", "{", "[", "sep=",
	}
)

func pick(random *rand.Rand, from []string) string { return from[random.IntN(len(from))] }

// oddText is mostly a number with something odd at an end, so that whole columns look like numbers.
func oddText(random *rand.Rand) string {
	text := pick(random, numberLike)
	for random.IntN(3) == 0 {
		if part := pick(random, oddParts); random.IntN(2) == 0 {
			text += part
		} else {
			text = part + text
		}
	}
	return text
}

// oddTable is a text of several lines, which other delimiters than the file's split alike.
func oddTable(random *rand.Rand) string {
	delimiter := pick(random, []string{",", ";", "\t"})
	return strings.Repeat("a"+delimiter+oddText(random)+"\n", 1+random.IntN(3)) + "b" + delimiter + oddText(random)
}

func TestOddTextsLoadBackFromCSVAndTSV(t *testing.T) {
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 7))
		l := Layout{Format: []Format{CSV, TSV}[random.IntN(2)]}
		if random.IntN(2) == 0 {
			l.Names = []string{"kind", "id", "a", "b"}
		}
		last := []func(*rand.Rand) string{oddText, oddText, oddTable}[random.IntN(3)]
		label := pick(random, []string{"lot", "lot", "\ufefflot"})
		var batch []byte
		var want string
		for i := range 1 + random.IntN(4) {
			row, err := tuple.Append(nil, label, i, oddText(random), last(random))
			require.NoError(t, err)
			batch, want = append(batch, row...), want+notation.Text(row)
		}
		var file bytes.Buffer
		w, err := l.NewWriter(&file, pattern(t, `(?string, ?int, ?string, ?string)`), false)
		require.NoError(t, err)
		if err := w.WriteBatch(batch); err != nil {
			require.ErrorIs(t, err, ErrFormula)
			continue
		}
		o := Options{Format: l.Format, NameFirst: true}
		rows, _, err := readInPieces(t, file.String(), o)
		if err != nil && strings.Contains(err.Error(), askHeader) {
			o.Header = new(l.Names != nil)
			rows, _, err = readInPieces(t, file.String(), o)
		}
		assert.NoError(t, err, "seed %d: %q", seed, file.String())
		assert.Equal(t, want, rows, "seed %d: %q", seed, file.String())
	}
}

func exportMolecules(text, note string) (string, error) {
	row, _ := tuple.Append(nil, text, note) // These fields are valid.
	file, err := Layout{Format: SD, Names: []string{"pose", "note"}}.AppendMolecules(nil, []byte(text), tuple.Fields(row, nil), 0)
	return string(file), err
}

// Poses with odd titles and items are joined in the ways that programs join them.
func TestOddPosesLoadBackFromAnSDFile(t *testing.T) {
	titles := []string{"", "methane", "123456", "  1  0", ">x"}
	ownItems := []string{"> <S0->S1>\n1.5\n\n", "> <S0->T1>\n 2\n\n", "> DT12\n7\n\n", "> <range>\n> 5 <x>\n\n", ">  25  <MW> (reg-7)\n>16\n\n", "> <lines>\n  a\nb \n\n"}
	joints := []string{"", "\n", "\n\n\n", "$$$$\n", "$$$$\n\n", "$$$$\n\n\n\n"}
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 8))
		note, text, want := oddText(random), "", ""
		for range 1 + random.IntN(3) {
			pose := pick(random, titles) + strings.TrimPrefix(molfile, "methane")
			text += pose
			for _, i := range random.Perm(len(ownItems))[:random.IntN(3)] {
				pose, text = pose+ownItems[i], text+ownItems[i]+pick(random, []string{"", "> <note>\nold\n\n"})
			}
			text += pick(random, joints)
			want += fmt.Sprintf("(%s, %s)", notation.AppendQuoted(nil, []byte(pose+">  <note>\n"+note+"\n\n")), notation.AppendQuoted(nil, []byte(strings.TrimSpace(note))))
		}
		file, err := exportMolecules(strings.ReplaceAll(text, "\n", pick(random, []string{"\n", "\r\n"})), note)
		if err != nil {
			require.ErrorContains(t, err, "data item cannot hold", "seed %d: %q", seed, text)
			require.Regexp(t, `[\r\n<$M]|^[\s\x{a0}]+$`, note, "seed %d", seed)
			continue
		}
		rows, _, err := readInPieces(t, file, Options{Format: SD, Columns: []string{"molecule", "note"}, Types: []tuple.Kind{tuple.String, tuple.String}})
		require.NoError(t, err, "seed %d: %q", seed, file)
		require.Equal(t, want, rows, "seed %d: %q", seed, text)
	}
}

func TestAnSDExportDropsNoText(t *testing.T) {
	for text, cause := range map[string]string{
		molfile + "done in 3 s\n":                         "neither data items nor a molecule",
		molfile + "> <reference>\n" + molfile:             "unclear where the first ends",
		molfile + "> <score>\n-7\n" + molfile:             "unclear where the first ends",
		strings.TrimSpace(molfile) + "second\n" + molfile: "neither data items nor a molecule",
	} {
		_, err := exportMolecules(text, "")
		assert.ErrorContains(t, err, cause, text)
	}
}

func TestLoadPutsAMoleculesHeaderRight(t *testing.T) {
	untitled, untagged := strings.TrimPrefix(molfile, "methane"), strings.Replace(molfile, "999 V2000", "  1", 1)
	sd := Options{Format: SD}
	checkOutcomes(t, []outcome{
		{file: strings.Repeat(molfile+"$$$$\n\n", 2), Options: sd, rows: strings.Repeat(fmt.Sprintf(`(%q, "methane")`, molfile), 2)},
		{file: strings.Repeat(untagged+"$$$$\n\n", 2), Options: sd, rows: strings.Repeat(fmt.Sprintf(`(%q, "methane")`, untagged), 2)},
		{file: untitled[1:] + "$$$$\n\n" + untitled, Options: sd, rows: strings.Repeat(fmt.Sprintf(`(%q, "")`, untitled), 2)},
		{file: molfile + "$$$$\nUsing seed 7\n" + molfile, Options: sd, refusal: "line 8: the molecule's fourth line"},
		{file: sdRecord("> <S0->S1>\n1\n\n> <S0->T1>\n2\n\n"), Options: columns("S0->T1"), rows: "(2)"},
		{file: sdRecord(">  <MW>  (lig1->lig2)\n1\n\n> 7 <S0->(S1)> (c.35G>A)\n2\n\n"), Options: columns("MW", "S0->(S1)"), rows: "(1, 2)"},
		{file: sdRecord(">  <S0 -> S1 (eV)>  (1) \n1\n\n>  <IC50 > 10 (uM)>  ((R)-a->(S)-a)\n2\n\n> <MW> (a)->b)\n3\n\n"),
			Options: columns("S0 -> S1 (eV)", "IC50 > 10 (uM)", "MW"), rows: "(1, 2, 3)"},
		{file: strings.Replace(molfile, "2D\n\n", "2D\n", 1), Options: sd, rows: fmt.Sprintf(`(%q, "methane")`, molfile)},
		{file: strings.Replace(untitled, "2D\n\n", "2D\n", 1)[1:], Options: sd, rows: fmt.Sprintf(`(%q, "")`, untitled)},
		{file: "RDKit          3D\nnote" + untitled[len("\n  sketch 2D\n"):], Options: Options{Format: SD, Columns: []string{"name"}}, rows: `("")`},
	})
}
