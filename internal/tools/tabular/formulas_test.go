package tabular

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

func writeTexts(t *testing.T, l Layout, w io.Writer, texts ...any) error {
	row, err := tuple.Append(nil, append([]any{"r"}, texts...)...)
	require.NoError(t, err)
	writer, err := l.NewWriter(w, tuple.MustParsePattern(row), false)
	require.NoError(t, err)
	return writer.WriteBatch(row)
}

func TestAFormulaInsideATextIsRefused(t *testing.T) {
	for _, formula := range []string{
		"=2+2", "= (A1 + $B$2) * 3", `=A1&"x"`, "==1e3", `"=1+1`, " =SUM (A1)", "=cos(1)", "=N(NOW())", "=СУММ(A1)", `+"&NOW()`, "+'a)'.B2+NOW()",
		"+SUM(A1)", "-2+3+cmd|' /C calc'!A0", "@SUM(1+1)", "=cmd|x!A0", "='file:///x.ods'#$a.B2", `-HYPERLINK("a")`, "+[it's).xlsx]a!B2",
	} {
		for format, starts := range map[Format]string{CSV: ";\t\n\r", TSV: ";,\n\r"} {
			for _, start := range starts {
				for _, end := range []string{"", ";y", "\ny"} {
					if end == ";y" && start != ';' && start != '\n' {
						continue
					}
					text := "x" + string(start) + formula + end
					require.ErrorIs(t, writeTexts(t, Layout{Format: format}, io.Discard, text), ErrFormula, "%q in %s", text, format)
					require.NoError(t, writeTexts(t, Layout{Format: format, Verbatim: true}, io.Discard, text))
					require.NoError(t, writeTexts(t, Layout{Format: format}, Screen{io.Discard}, text))
					require.NoError(t, writeTexts(t, Layout{Format: JSONLines}, io.Discard, text))
				}
			}
		}
	}
	require.ErrorIs(t, writeTexts(t, Layout{Format: CSV}, io.Discard, "x;=", "&NOW();y"), ErrFormula, "a formula of two fields")
	named := Layout{Format: CSV, Names: []string{"x;=1+1"}}
	pattern, err := tuple.Append(nil, tuple.Any)
	require.NoError(t, err)
	require.ErrorIs(t, named.Check(tuple.MustParsePattern(pattern)), ErrFormula)
}

func TestOrdinaryTextIsNoFormula(t *testing.T) {
	for _, text := range []string{
		"[N;+0;H1]", "[N;+](=O)[O-]", "[#7;+1]CCl(C)", "[O;-;$(OC(=O))]", "C!@;=C", "C!@;=CC(=O)N", "C-;@c1ccc(F)cc1", "C=;@[N]!@C",
		"1.5;-2.0", "1,-2e-5,+3", "x;-5-10", "a;+44 (0)20 7946", "CCO |(1.3,0.2,;0,-0.5,;-1.3,0.2,),atomProp:0.a.b|",
		"InChI=1S/C2H4O2.Na/c1-2(3)4;/h1H3,(H,3,4);/q;+1/p-1", "2,2'-bis(2-hydroxyethyl), -CH(OH)",
		"list\n- item (old)\n- it's new!\n+ more", "Title\n=====\n=== Step (1) ===\n-> run(x)\n=> done", "hi,\n@ann, @bob (cc)",
		"mol\n   -1.2990   -0.7500    0.0000 C   0  0\nM  END", `{"a": [1, -2], "b": "=x", "c": "-"}`, "['C','=','O']", "=1+1",
	} {
		for _, format := range []Format{CSV, TSV} {
			require.NoError(t, writeTexts(t, Layout{Format: format}, io.Discard, text, -7.5, "CC(=O)O"), "%q in %s", text, format)
			require.NoError(t, writeTexts(t, Layout{Format: format}, io.Discard, text, "iron(III) oxide", "1 mol(e)"), "%q in %s", text, format)
		}
	}
}

func TestSMARTSIsNoFormula(t *testing.T) {
	for _, format := range []Format{CSV, TSV} {
		for _, text := range []string{
			"c12c3cccc1ncc2CC4NC[#6]~[#6]-,=C43", "C-,=CB(O)O", "c:,-a(a)", "*-;@a(a)a", "C1CCCC@;=C1", "C!@;-COS(=O)(=O)O",
			"C1CCCCC-,=1", "C1CCC@;=C1*", "[C;$(C-,=CI(Cl)Br);+0]", "[C:1]-,=CB(O)O.Cl>>[C:1]",
		} {
			require.NoError(t, writeTexts(t, Layout{Format: format}, io.Discard, text), "%q in %s", text, format)
			require.NoError(t, writeTexts(t, Layout{Format: format}, io.Discard, text, "1;-2"), "%q in %s", text, format)
		}
		for _, texts := range [][]any{
			{"[C;=SUM(A1);]"}, {"C;=[x]a!B11"}, {"C;=cos(11)"}, {"a;=2*3"}, {"C-;=C", "x;=NOW()"}, {"C1C-;=C1*", "&NOW();y"},
		} {
			require.ErrorIs(t, writeTexts(t, Layout{Format: format}, io.Discard, texts...), ErrFormula, "%q in %s", texts, format)
		}
	}
}
