package tabular

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// outcome is a file with the rows that it gives, or with part of its refusal.
type outcome struct {
	file, rows, refusal string
	Options
}

func checkOutcomes(t *testing.T, outcomes []outcome) {
	t.Helper()
	for _, c := range outcomes {
		if rows, _, err := read(t, c.file, c.Options); c.refusal != "" {
			assert.ErrorContains(t, err, c.refusal, "%.80q gave %.80s", c.file, rows)
		} else if assert.NoError(t, err, "%.80q", c.file) {
			assert.Equal(t, c.rows, rows, "%.80q", c.file)
		}
	}
}

func columns(names ...string) Options { return Options{Columns: names} }

func sdRecord(items string) string { return molfile + items + "$$$$\n" }

const askHeader, askNotes, askDecimal = "give --header or --no-header", "give --notes skip or --notes load", "give --decimal"

func TestANamePicksOnlyItsOwnColumn(t *testing.T) {
	lower, upper := "> <score>\n-7.5\n\n", "> <SCORE>\n55\n\n"
	checkOutcomes(t, []outcome{
		{file: "id,logP,LogP\n1,2,3\n", Options: columns("LogP", "ID"), rows: "(3, 1)"},
		{file: "id,logP,LogP\n1,2,3\n", Options: columns("logp"), refusal: `may be column 2 ("logP") or column 3 ("LogP")`},
		{file: "id,x,x\n1,2,3\n", Options: columns("x"), refusal: "give its number"},
		{file: `{"logP":1}` + "\n" + `{"LogP":2}`, Options: columns("LogP"), refusal: "the first row lacks"},
		{file: write(t, Layout{Format: Parquet, Names: []string{"x", "X"}}, "(?int, ?int)", "(1, 2)"), Options: columns("X"), rows: "(2)"},
		{file: sdRecord("> <Name>\ngas\n\n"), Options: columns("name", "Name"), rows: `("methane", "gas")`},
		{file: sdRecord(lower+upper) + sdRecord(upper), Options: columns("score"), rows: "(-7.5)(nan)"},
		{file: sdRecord(upper) + sdRecord(lower), Options: columns("score"), refusal: "give both in --columns"},
		{file: sdRecord(upper) + sdRecord(lower), Options: columns("score", "SCORE"), rows: "(nan, 55.0)(-7.5, nan)"},
		{file: sdRecord(lower + "> <score>\n1\n\n"), Options: columns("score"), refusal: "two values"},
	})
}

func TestBadBytesAreRefusedInEveryEncoding(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("1,CCO\n2,CCCC\n")
	require.NoError(t, err)
	checkOutcomes(t, []outcome{
		{file: "1,caf\xe9\n", Options: Options{Encoding: "UTF8"}, refusal: "line 1: the text is not UTF-8"},
		{file: "\ufeff1,caf\xe9\n", refusal: "line 1: the text is not UTF-8"},
		{file: "1,\ufffd\n", Options: Options{Encoding: "utf-8"}, rows: "(1, \"\ufffd\")"},
		{file: "1,a\x81 \n", Options: Options{Encoding: "shift_jis"}, refusal: "line 1: some bytes are not text"},
		{file: utf16[:len(utf16)-3], refusal: "line 2: some bytes are not text"},
		{file: utf16[:len(utf16)-3], Options: Options{Growing: true}, rows: `(1, "CCO")`},
	})
}

func TestTheFirstRowIsNotGuessed(t *testing.T) {
	const scores = "caffeine,6.5\nnaproxen,7.2\n"
	const pairs = "CCO,CC(=O)Cl\nCCN,CCC(=O)Cl\n"
	long := `r1,"` + strings.Repeat("atom\n", headBytes/4) + "\",-7.5\n"
	checkOutcomes(t, []outcome{
		{file: "aspirin,-\n" + scores, refusal: askHeader},
		{file: "aspirin,#DIV/0!\n" + scores, refusal: askHeader},
		{file: "test compound,#VALUE!\n" + scores, refusal: askHeader},
		{file: "name,error\ncaffeine,0.5\n", rows: `("caffeine", 0.5)`},
		{file: "#,drug,%\n1,caffeine,5\n", rows: `(1, "caffeine", 5)`},

		{file: "molecule_id,BB1,BB2,score\n1,CCO,CCN,0.5\n", rows: `(1, "CCO", "CCN", 0.5)`},
		{file: "BB1,BB2\n" + pairs, refusal: askHeader},
		{file: "reactant1,reactant2\n" + pairs, rows: `("CCO", "CC(=O)Cl")("CCN", "CCC(=O)Cl")`},
		{file: "reactant1,reactant2\nZ1,Z2\nZ3,Z4\n", refusal: askHeader},
		{file: "compound.id,canonical.structure\nZ1,CCO\nZ2,CCN\n", rows: `("Z1", "CCO")("Z2", "CCN")`},
		{file: "C1CC1,Z1\nCCN,Z2\n", rows: `("C1CC1", "Z1")("CCN", "Z2")`},
		{file: "lig1\nlig2\nlig3\n", rows: `("lig1")("lig2")("lig3")`},

		{file: "result,molecule,score\nresult,1,-7.5\n", rows: `("result", 1, -7.5)`},
		{file: "result,n,energy\nresult,1,-7.5\n", refusal: askHeader},
		{file: "r,name\nr,\"12\"\nr,\"13\"\n", refusal: askHeader},
		{file: "bag,x1\njob,a1\njob,b2\n", refusal: askHeader},
		{file: "job,pear\njob,plum\n", rows: `("job", "pear")("job", "plum")`},

		{file: "mol_id,canonical_smiles,mw\n"},
		{file: "drug,potency\n", refusal: askHeader},
		{file: "job,CCO\n", rows: `("job", "CCO")`},
		{file: "job,1,aspirin\n", rows: `("job", 1, "aspirin")`},
		{file: "ligands/a.sdf\n", rows: `("ligands/a.sdf")`},
		{file: "task,minimize\ntask,minimize\n", refusal: askHeader},
		{file: "note,hello\n", refusal: askHeader},
		{file: "receptor,pose.txt,energy\n" + long, refusal: askHeader},
	})
}

func TestNoWordForANumberMakesARowAHeader(t *testing.T) {
	for _, table := range []struct{ first, body string }{
		{"aspirin,%s", "caffeine,6.5\nnaproxen,7.2\n"},
		{"aspirin,%s", "Z1,6.5\nZ2,7.2\n"},
		{"aspirin,%s", "Z1,CCO\nZ2,CCN\n"},
		{"test compound,%s", "caffeine,6.5\nnaproxen,7.2\n"},
		{"ligand1,%s", "ligand2,6.5\nligand3,7.2\n"},
		{"%s,aspirin", "6.5,caffeine\n7.2,naproxen\n"},
		{"aspirin,%s,untested", "caffeine,6.5,1\nnaproxen,7.2,2\n"},
		{"aspirin,%[1]s,%[1]s,%[1]s", "caffeine,6.5,1,4\nnaproxen,7.2,2,5\n"},
		{"%s", "6.5\n7.2\n"},
	} {
		for _, word := range []string{"oops", "toxic", "no value", "no_value", "wrong structure", "poor solubility", "insoluble (DMSO)", "n.a.", "TODO", "salt", "x", "low_yield", "inactive (10 µM)", "noData"} {
			for _, title := range []string{"", "Screen 4\n\n"} {
				file := title + fmt.Sprintf(table.first, word) + "\n" + table.body
				if _, schema, err := read(t, file, Options{}); err == nil {
					assert.GreaterOrEqual(t, schema.Rows, uint64(3), "%q", file)
				} else {
					assert.ErrorContains(t, err, "cannot tell whether", "%q", file)
				}
			}
		}
	}
}

func TestOneLikelyNameMakesNoHeader(t *testing.T) {
	for _, first := range []string{"aspirin,rt", "aspirin,OUT_OF_MEMORY", "aspirin,walltime", "aspirin,below-threshold", "aspirin,variable", "aspirin,overweight", "aspirin,off-target", "sugar,decomposes", "solvent,oops"} {
		checkOutcomes(t, []outcome{{file: first + "\ncaffeine,60\nibuprofen,80\n", refusal: askHeader}})
	}
}

func TestARemarkThatOpensWithAFailureIsNoUsualName(t *testing.T) {
	for _, remark := range []string{"invalid_smiles", "missing_file", "FAILED_RUN", "unknown-atom"} {
		checkOutcomes(t, []outcome{
			{file: "aspirin," + remark + "\ncaffeine,60\nibuprofen,80\n", refusal: askHeader},
			{file: "aspirin," + remark + "\ncaffeine,CCO\nibuprofen,CCN\n", refusal: askHeader},
		})
	}
	checkOutcomes(t, []outcome{
		{file: "algorithm,error_count\nnewton,60\nsecant,80\n", rows: `("newton", 60)("secant", 80)`},
	})
}

func TestOrdinaryHeadersNeedNoFlag(t *testing.T) {
	for body, headers := range map[string][]string{
		"caffeine,6.5\nnaproxen,7.2\n": {"drug,potency", "Generic name,Half life", "inhibitor,IC50 (nM)", "inhibitor,vina_score", "hit,binding energy", "name,y"},
		"urea,1.5\nbenzene,2.5\n": {
			"cmpdname,xlogp", "iupac,expt", "system,dE", "hit,LE", "Variant,fitness", "solvent,yield", "catalyst,ee", "element,Z",
			"mutant,Tm", "peptide,MIC", "inhibitor,IC50", "Substanz,Masse", "thing,ΔG", "thing,uptake (mg/g)", "enzyme,turnover",
		},
		"Z1,-6.5\nZ2,-7.2\n": {
			"pdb,resolution", "pose,dG", "cmpd,rmsd", "molid,exp", "Entry,GlideScore", "lig,ddG", "complex,RMSD", "hit,ChemScore",
		},
		"2244\n3672\n":                        {"CID", "cid", "n", "frame", "replica"},
		"hf,sto3g,1\nmp2,ccpvdz,3\n":          {"method,basis,mult"},
		"1,6.5\n2,7.2\n":                      {"x,y", "T,P"},
		"setosa,5.1,3,1\nvirginica,6.3,2,6\n": {"species,sepal,petal,stem"},
	} {
		want, _, err := read(t, body, Options{})
		require.NoError(t, err)
		for _, header := range headers {
			checkOutcomes(t, []outcome{{file: header + "\n" + body, rows: want}})
		}
	}
}

// checkReadOrRefused accepts the right reading of a file's first row, and a refusal that names the flags.
func checkReadOrRefused(t *testing.T, file string, header bool) {
	t.Helper()
	want, _, err := read(t, file, Options{Header: &header, Notes: LoadNotes})
	require.NoError(t, err)
	if rows, _, err := read(t, file, Options{}); err != nil {
		assert.ErrorContains(t, err, askHeader, "%q", file)
		checkOutcomes(t, []outcome{{file: file, rows: want, Options: Options{Header: &header}}})
	} else {
		assert.Equal(t, want, rows, "%q", file)
	}
}

func TestARowOfWordsThatCouldNameColumnsIsNotDropped(t *testing.T) {
	for _, file := range []string{
		"aspirin,max_time\ncaffeine,60\nibuprofen,80\n",
		"aspirin,time\ncaffeine,60\nibuprofen,80\n",
		"aspirin,duplicate_id\ncaffeine,60\nibuprofen,80\n",
		"aspirin,unparsable_smiles\ncaffeine,CCO\nibuprofen,CCN\n",
		"aspirin,missing_file\ncaffeine,ok\nibuprofen,ok\n",
		"Z1,max_time,walltime\nZ2,60,1\nZ3,80,2\n",
		"sugar,salt\ncaffeine,60\nibuprofen,80\n",
		"sugar,acid\nsalt,base\n",
		"zinc\niron\ncopper\n",
		"C1CC\nCCO\nCCN\n",
		"JAK2\nEGFR\nBRAF\n",
		"MP2,cc-pVDZ\nHF,sto-3g\n",
		"kinase,JAK2\nreceptor,EGFR\n",
		"zinc,7440-66-6\niron,7439-89-6\n",
		"zinc,ZN1\niron,ZN2\n",
		"JAK2\nCDK2\nCDK4\n",
		"H2S\nmethane\n",
		"HF,sto-3g\nMP2,cc-pVDZ\n",
		"aspirin,COX1\nimatinib,ABL\n",
		"aspirin,max_time,oops\n" + strings.Repeat("caffeine,60,1\n", 3),
		"blank,water,oops,untested\n" + strings.Repeat("caffeine,ethanol,60,1\n", 3),
	} {
		checkReadOrRefused(t, file, false)
	}
}

func TestThreeNamesAboveTextAreAHeader(t *testing.T) {
	checkOutcomes(t, []outcome{
		{file: "country_code_2,country_code_3,country_name\nAD,AND,Andorra\nAE,ARE,Emirates\n", rows: `("AD", "AND", "Andorra")("AE", "ARE", "Emirates")`},
		{file: "aspirin,missing_file,missing_name,missing_id\ncaffeine,ok,ok,ok\n", refusal: askHeader},
		{file: "Z1,old_file,long_name,duplicate_id\nZ2,ok,ok,ok\n", rows: `("Z1", "old_file", "long_name", "duplicate_id")("Z2", "ok", "ok", "ok")`},
	})
}

func TestWordsAboveNumbersAndCategoriesAreAHeader(t *testing.T) {
	checkOutcomes(t, []outcome{
		{file: "age,fat,sex\n" + strings.Repeat("24,15.5,male\n", 3), rows: strings.Repeat(`(24, 15.5, "male")`, 3)},
		{file: "judge,nation,rater,decision,success\n" + strings.Repeat("Lee,Peru,no,no,1.5\n", 3), rows: strings.Repeat(`("Lee", "Peru", "no", "no", 1.5)`, 3)},
	})
}

func TestAUnitThatIsSpelledLikeAMoleculeMakesNoJob(t *testing.T) {
	checkOutcomes(t, []outcome{
		{file: "name,temperature,mass\nUnits,C,g\naspirin,135,1.5\ncaffeine,235,2.5\nurea,133,3.5\n", refusal: "looks like a note, units or a sum"},
	})
}

func TestARefusalNamesTheCellsThatDisagree(t *testing.T) {
	checkOutcomes(t, []outcome{
		{file: "Z1,oops\nZ2,1.5\n", refusal: `"Z1" is like the cells below it, but "oops" is not; ` + askHeader},
		{file: "country,2019\nPeru,1.5\n", refusal: `"2019" is like the cells below it, but "country" is a name for a column`},
	})
}

func TestAnAbbreviationDoesNotMakeAHeaderData(t *testing.T) {
	for _, file := range []string{
		"drug,BBB\ndiazepam,yes\natenolol,no\ncaffeine,yes\n",
		"drug,BBB\ndiazepam,Y\natenolol,N\nsotalol,N\n",
		"drug,CYP3A4\naspirin,weak\nritonavir,strong\n",
		"drug,dose/day\naspirin,twice\nritonavir,once\n",
		"name,BBB\ndiazepam,P\natenolol,N\ncaffeine,P\n",
		"herb,BBB\nbasil,P\nsage,N\nmint,P\n",
		"compound,CNS\naspirin,A\ncaffeine,B\nibuprofen,C\n",
		"gene,SNP\nTP53,A\nEGFR,G\nKRAS,C\n",
		"BB1,BB2\nEN1001,EN2001\nEN1002,EN2002\n",
		"BB101,R1_C2\nEN1001,EN2001\nEN1002,EN2002\n",
		"GENE1\nEGFR\nBRAF\n",
		"V1\nEGFR\nBRAF\n",
		"fruit,unit_price\npear,60\nplum,80\n",
		",1940,1945\nfood,22.2,44.5\nhealth,3.5,5.8\n",
		"XYZ1\nEN1001\nEN1002\n",
		"country,2019,2020\nPeru,1.5,2.5\nChad,3.5,4.5\n",
		",0,1\n0,1.5,2.5\n1,3.5,4.5\n",
		"gene,SNP\nTP53,rs1042522\nEGFR,rs2227983\n",
		"drug,CNS\naspirin,PTGS\ncaffeine,FOS\nimatinib,ABL\n",
		"antibody,CDR3\nmab1,ARDYW\nmab2,ARGGW\n",
		"INN,ATC\naspirin,B01AC06\ncaffeine,N06BC01\n",
		"pdb1,pdb2\n1abc,2xyz\n3def,4ghi\n",
	} {
		checkReadOrRefused(t, file, true)
	}
}

func TestARowWithOneReadingNeedsNoFlag(t *testing.T) {
	for _, file := range []string{
		"amine,CCN\nethanol,CCO\n",
		"1,zinc\n2,iron\n",
		"1,see vendor,46.07\n2,CCN,45.08\n3,c1ccccc1,78.11\n",
		"param,temperature,300\nparam,pressure,1\n",
		"job,1,name\njob,2,other\n",
		"receptor,a.pdb\ndecoy,b.pdb\n",
		"1abc\n2xyz\n",
		"runs/first\nruns/second\n",
		"CHEMBL25\nCHEMBL113\n",
		"H2O,18\nCO2,44\n",
		"Na2CO3\nCuCl2\nC6H6\n",
		"CO2\nNO2\nargon\n",
	} {
		want, _, err := read(t, file, Options{Header: new(bool)})
		require.NoError(t, err)
		checkOutcomes(t, []outcome{{file: file, rows: want}})
	}
}

func TestAClosedRowOfJSONIsEnded(t *testing.T) {
	table, err := Open(strings.NewReader("[1]\n[2]"), Options{Format: JSONLines})
	require.NoError(t, err)
	_, err = table.Survey(noGuess, func(*Rows) {})
	require.NoError(t, err)
	require.False(t, table.Unended())
}

func TestACommaInACommaFileIsNotTakenForThousands(t *testing.T) {
	const scores = "name,score\naspirin,\"-7,523\"\nurea,\"-3,250\"\n"
	checkOutcomes(t, []outcome{
		{file: scores, refusal: askDecimal},
		{file: scores + "water,-2\n", refusal: askDecimal},
		{file: scores, Options: Options{Decimal: ','}, rows: `("aspirin", -7.523)("urea", -3.25)`},
		{file: scores, Options: Options{Decimal: '.'}, rows: `("aspirin", -7523)("urea", -3250)`},
		{file: "CCO\t-7,523\nCCN\t-3,250\n", Options: Options{Format: SMILES}, refusal: askDecimal},
		{file: "\"0,5\",2.125\n\"1,5\",3.250\n", refusal: askDecimal},
		{file: "0.5,\"2,125\"\n1.5,950\n", rows: "(0.5, 2125)(1.5, 950)"},
		{file: "1,\"2,125,000\"\n2,\"3,250\"\n", rows: "(1, 2125000)(2, 3250)"},
		{file: "\"-7,5\",2.125\n\"1,5\",3.250\n", refusal: askDecimal},
		{file: "180.159,\"1,2\"\n181.159,4\n", rows: `(180.159, "1,2")(181.159, "4")`},
		{file: "0.5,\"2,125\",\"1,2\"\n1.5,950,\"2,6\"\n", rows: `(0.5, 2125, "1,2")(1.5, 950, "2,6")`},
		{file: "mw,atoms\n180.159,\"0,1\"\n46.069,\"1,2\"\n", rows: `(180.159, "0,1")(46.069, "1,2")`},
		{file: "mw,lipids\n1.200,\"0,5\"\n2.400,\"1,5\"\n", refusal: askDecimal},
		{file: "180.159,\"1,200\"\n46.069,950\n", rows: "(180.159, 1200)(46.069, 950)"},
		{file: "1.250,\"-7,523\"\n950,-2\n", refusal: askDecimal},
		{file: "1,2.125\n2,3.250\n", rows: "(1, 2.125)(2, 3.25)"},
		{file: "0.5,\"12,15\"\n1.5,\"4,7\"\n", rows: `(0.5, "12,15")(1.5, "4,7")`},
	})
}

func TestARowWithItsMoleculeIsNoNote(t *testing.T) {
	for _, table := range []struct{ header, row, odd string }{
		{"id,smiles,toxic,score", "%d,CCO,no,1.5", "12a,c1ccccc1,,3.5"},
		{"id,toxic,smiles,score", "%d,no,CCO,1.5", "12a,,c1ccccc1,3.5"},
		{"id,smiles,toxic,score", "m%d,CCO,no,1.5", "total,c1ccccc1,,3.5"},
		{"id,smiles,product,score", "%d,CCO,CCCl,1.5", "12a,c1ccccc1,,3.5"},
		{"id,file,toxic", "%d,a.pdb,no", "12a,b.pdb,"},
		{"name,group", "m%d,C(=O)O", "m99,OMe"},
	} {
		file := table.header + "\n"
		for i := range 5 {
			file += fmt.Sprintf(table.row, i) + "\n"
		}
		for _, notes := range []NoteRows{"", SkipNotes} {
			if _, schema, err := read(t, file+table.odd+"\n", Options{Notes: notes}); assert.NoError(t, err, table.odd) {
				assert.EqualValues(t, 6, schema.Rows, table.odd)
			}
		}
	}
}

func TestAnExportWhoseHeaderLooksLikeItsRowsLoadsAgain(t *testing.T) {
	const first, second = `("job", "fruit")`, `("job", "plum")`
	for _, format := range []Format{CSV, TSV} {
		file := write(t, Layout{Format: format, Names: []string{"job", "fruit"}}, `("job", ?string)`, first, second)
		checkOutcomes(t, []outcome{{file: file, rows: first + second}})
	}
}

func TestRowsAreNotTakenForATitle(t *testing.T) {
	header := Options{Header: new(true)}
	checkOutcomes(t, []outcome{
		{file: "compound,ic50,\nZ1,1.5,\nZ2,n.d.,wrong structure\nZ3,2.5,\n", rows: `("Z1", "1.5", "")("Z2", "n.d.", "wrong structure")("Z3", "2.5", "")`},
		{file: "id,ligand,\n1,a,\n2,b,wrong file\n3,c,\n", Options: header, rows: `(1, "a", "")(2, "b", "wrong file")(3, "c", "")`},
		{file: "aspirin,1.5,\nurea,oops,wrong structure\ncaffeine,2.5,\n", refusal: "give --skip 1"},
		{file: "name\n1,2-dichloroethane\n1,4-dioxane\n", Options: header, refusal: "--delimiter tab"},
		{file: "binding energy\n-7,5\n-8,25\n", refusal: "--delimiter tab"},
		{file: "score\n-7,5\n-8,25\n", Options: Options{Delimiter: '\t'}, rows: "(-7.5)(-8.25)"},
		{file: "Screen 4\n\n1,CCO\n2,CCN\n", Options: header, refusal: "no --header"},
		{file: "Screen 4,\nsmiles,note\nCCO,\nCCN,\n", rows: `("CCO", "")("CCN", "")`},
		{file: "Results\n" + clean, Options: header, rows: cleanRows},
	})
}

func TestJoinedFilesLoseTheirHeadersAndMarks(t *testing.T) {
	checkOutcomes(t, []outcome{
		{file: "path\na/1.pdb\npath\nb/2.pdb\n", rows: `("a/1.pdb")("b/2.pdb")`},
		{file: "pear\nplum\npear\n", Options: Options{Header: new(true)}, refusal: askNotes},
		{file: "pear\nplum\npear\n", Options: Options{Header: new(true), Notes: LoadNotes}, rows: `("plum")("pear")`},
		{file: strings.Repeat("\ufeff\"id\",\"smiles\"\n1,\"CCO\"\n", 2), rows: `(1, "CCO")(1, "CCO")`},
		{file: "\ufeffCCO,1\n\ufeffCCN,2\n", rows: `("CCO", 1)("CCN", 2)`},
		{file: "\ufeff[1]\n\ufeff[2]\n", rows: "(1)(2)"},
		{file: strings.Repeat("\ufeff"+sdRecord(""), 2), Options: columns("name"), rows: `("methane")("methane")`},
	})
}

func TestADecimalMarkIsNotGuessed(t *testing.T) {
	checkOutcomes(t, []outcome{
		{file: "-7.523\t12,15\n-9.104\t4,7\n", refusal: askDecimal},
		{file: "-7.523;12,15\n-9.104;4,7\n", refusal: askDecimal},
		{file: "-7.523\t12,15\n-9.104\t4,7\n", Options: Options{Decimal: '.'}, rows: `(-7.523, "12,15")(-9.104, "4,7")`},
		{file: "-7.5\t12,15\n-9.1\t3,10\n", refusal: askDecimal},
		{file: "-7,523;1.200\n-9,104;950\n", refusal: askDecimal},
		{file: "-7,523;1.2\n-9,104;1.3\n", refusal: askDecimal},
		{file: "1\t192.168.100.200\n2\t192.168.100.201\n", refusal: askDecimal},
		{file: "1;192.168.100.200\n2;192.168.100.201\n", refusal: askDecimal},
		{file: "1;1.234.567\n2;950\n", rows: "(1, 1234567)(2, 950)"},
		{file: "0,5;2.125\n1,5;950\n", rows: "(0.5, 2125)(1.5, 950)"},
		{file: "1.000,5;2.125\n1,5;3.250\n", rows: "(1000.5, 2125)(1.5, 3250)"},
		{file: "0.5\t2,125\n1.5\t3,250\n", rows: "(0.5, 2125)(1.5, 3250)"},
		{file: `[{"int":"9007199254740993"}]` + "\n[0.5]\n", rows: `("9007199254740993")("0.5")`},
	})
}

func TestNoRowIsDroppedOrMadeUpUnasked(t *testing.T) {
	const named = "name,smiles\nethanol,CCO\nbenzene,c1ccccc1\n"
	const namedRows = `("ethanol", "CCO")("benzene", "c1ccccc1")`
	untagged := strings.Replace(molfile, "999 V2000", "  1", 1)
	checkOutcomes(t, []outcome{
		{file: named + "#1 isomer A,CCN\n", refusal: askNotes},
		{file: named + "# 7,CCN\n", refusal: askNotes},
		{file: named + "#1 isomer A,CCN\n", Options: Options{Notes: LoadNotes}, rows: namedRows + `("#1 isomer A", "CCN")`},
		{file: named + "# plates 1, 2, 3\n#the end,\n", rows: namedRows},

		{file: named + "Exported 2024-01-02,\n", refusal: "line 4: "},
		{file: named + "Exported,today\nby,me\n", Options: Options{Notes: SkipNotes}, rows: namedRows},
		{file: named + "insulin,\nurea,NC(N)=O\n", rows: namedRows + `("insulin", "")("urea", "NC(N)=O")`},
		{file: "CCO\nCCN\nAccess denied for this user\n", Options: Options{Format: SMILES}, refusal: askNotes},
		{file: "name,ic50\nurea,1.5\naspirin,2\nTOTAL,3.5\n", refusal: askNotes},
		{file: "file,chain\n1a.pdb,A\n2a.pdb,B\n3a.pdb,A\n", rows: `("1a.pdb", "A")("2a.pdb", "B")("3a.pdb", "A")`},
		{file: "file,flexible\na.pdb,no\nb.pdb,no\nc.pdb,yes\n", rows: `("a.pdb", "no")("b.pdb", "no")("c.pdb", "yes")`},
		{file: "name,allele\na,TT\nb,AT\nc,CC\nd,TT\n", Options: Options{Header: new(true)}, rows: `("a", "TT")("b", "AT")("c", "CC")("d", "TT")`},
		{file: "name,smiles,note\na,CCO,x\ntotal,CCN,\nb,CCC,y\n", rows: `("a", "CCO", "x")("total", "CCN", "")("b", "CCC", "y")`},
		{file: "name,ic50\nurea,1.5\naspirin,\n", rows: `("urea", 1.5)("aspirin", nan)`},

		{file: "1\t\"left\n2\tmiddle\n3\tright\"\n4\tlast\n", refusal: "a quote joins the rows down to line 3"},
		{file: "1\t\"two\nlines\"\n", rows: `(1, "two\nlines")`},
		{file: "CCO |r|,Z1,5.5\nCCN |r|,Z2,6.5\n", rows: `("CCO |r|", "Z1", 5.5)("CCN |r|", "Z2", 6.5)`},
		{file: "id smiles\n1 CCO\n2 CCN\n", refusal: "give --format smi"},

		{file: sdRecord("> <ID>\n2\n \n> <ic50>\n>10\n \n"), Options: columns("ID", "ic50"), rows: `(2, ">10")`},
		{file: sdRecord("> <text>\none\n\ntwo\n> 7 <ID> (x)\n2\n\n"), Options: columns("text", "ID"), rows: `("one\n\ntwo", 2)`},
		{file: untagged + "$$$$\n", rows: fmt.Sprintf(`(%q, "methane")`, untagged)},

		{file: "\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1\x00", refusal: "Excel 97 workbook"},
		{file: "\x1f", refusal: "cut short"},
		{file: "BZh91A", refusal: "cut short"},
	})
}

func TestJSONKeysMustDiffer(t *testing.T) {
	require.ErrorContains(t, Layout{Format: JSONLines, Names: []string{"a", "a"}}.Check(pattern(t, "(?, ?)")), "a name of its own")
}

func TestDamagedParquetIsRefusedOrKeepsItsRowCount(t *testing.T) {
	type row struct {
		Name string `parquet:"name,dict"`
	}
	var file bytes.Buffer
	require.NoError(t, parquet.Write(&file, []row{{"CCO"}, {"CCN"}, {"CCC"}, {"CCO"}, {"CCN"}}))
	for bit := range file.Len() * 8 {
		broken := bytes.Clone(file.Bytes())
		broken[bit/8] ^= 1 << (bit % 8)
		if _, schema, err := read(t, string(broken), Options{}); err == nil {
			require.EqualValues(t, 5, schema.Rows, "bit %d", bit)
		}
	}
}

func TestAHeaderOfYearsOrStepsMakesNoJob(t *testing.T) {
	checkOutcomes(t, []outcome{
		{file: "herb,2019\nmint,12\nsage,7\n", refusal: askHeader},
		{file: "excipient,24,48,72\nlactose,3,9,11\nstarch,2,4,9\n", refusal: askHeader},
		{file: "mint,2019\nsage,2007\n", rows: `("mint", 2019)("sage", 2007)`},
		{file: "mint,1,2,3\nsage,4,5,6\n", rows: `("mint", 1, 2, 3)("sage", 4, 5, 6)`},
		{file: "lig1,2019\nlig2,7\n", rows: `("lig1", 2019)("lig2", 7)`},
	})
}

func TestEqualRowsAreNotAllTakenForHeaders(t *testing.T) {
	file := strings.Repeat("pose,smiles\n", 3)
	checkOutcomes(t, []outcome{
		{file: file, refusal: askHeader},
		{file: file, rows: strings.Repeat(`("pose", "smiles")`, 3), Options: Options{Header: new(false)}},
	})
}

func TestPaddedPointsBesideWholeNumbersAreInDoubt(t *testing.T) {
	checkOutcomes(t, []outcome{
		{file: "id\tcount\n1\t1.200\n2\t35.000\n3\t7\n", refusal: "the point in 1.200 may be decimal"},
		{file: "id;count\n1;7\n2;1.234\n3;35.000\n", refusal: "the point in 35.000 may be decimal"},
		{file: "id\tcount\n1\t1.200\n2\t7\n", rows: "(1, 1200)(2, 7)", Options: Options{Decimal: ','}},
		{file: "id\tmass\n1\t1.200\n2\t7.000\n", rows: "(1, 1.2)(2, 7.0)"},
		{file: "id\tmass\n1\t180.159\n2\t7\n", rows: "(1, 180.159)(2, 7.0)"},
		{file: "score\tmass\n0.5\t1.200\n1.5\t7\n", rows: "(0.5, 1.2)(1.5, 7.0)"},
	})
}
