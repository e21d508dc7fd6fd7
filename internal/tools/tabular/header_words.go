package tabular

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// rank says how far a cell's words show that it names a column.
type rank int

const (
	noName     rank = iota
	likelyName      // proves a header beside another name
	usualName       // also beside an odd cell
	sureName        // also alone
)

// rankInPlace ranks a cell that is unlike those below it. Where a remark may stand, such as max_time
// above numbers or missing_file in a later column, most words are only likely to be a name.
func rankInPlace(text string, body []sampled, column int, odd bool) rank {
	words, rank := wordsOf(text), rankOf(text)
	if len(words) == 0 {
		return noName
	}
	last, mayBeRemark := words[len(words)-1], odd && (column > 0 || holdsValues(body, column))
	switch {
	case holdsValues(body, column) && quantityShape.MatchString(text) && !remarkOpeners[words[0]]:
		return usualName
	case mayBeRemark && subjectWords[last]:
		return noName
	case !odd && last != "id" && len(strings.Join(words, "")) <= 2: // above text, K or MP2 is no symbol of a quantity
		return noName
	case len(words) > 1 && share(body, column, func(cell string) bool { return slices.Contains(wordsOf(cell), last) }) >= 0.5:
		return noName
	case len(words) > 1 && (column > 0 || isFailure(words[0])), hasDigit(text), mayBeRemark && !neverRemarks[last]:
		return min(rank, likelyName)
	default:
		return rank
	}
}

// rankOf ranks text by its last word. A phrase with unlisted words, such as "test compound", may well be a cell.
func rankOf(text string) rank {
	if unit := strings.IndexAny(text, "(["); unit > 0 {
		text = strings.TrimSpace(text[:unit])
	}
	words := wordsOf(text)
	if len(words) == 0 || remarkOpeners[words[0]] {
		return noName
	}
	last := words[len(words)-1]
	unlisted := slices.ContainsFunc(words, func(word string) bool { return rankOfWord(word) == noName })
	switch {
	case namesSMILES(text):
		return sureName
	case unlisted && !neverRemarks[last] && (len(last) == 1 || strings.ContainsAny(text, " /")):
		return noName
	default:
		return rankOfWord(last)
	}
}

func rankOfWord(word string) rank {
	switch {
	case sureWords[word]:
		return sureName
	case usualWords[word]:
		return usualName
	case likelyWords[word], subjectWords[word], slices.ContainsFunc(gluedEndings, func(ending string) bool { return strings.HasSuffix(word, ending) }):
		return likelyName
	default:
		return noName
	}
}

// wordsOf returns the runs of letters in text, in lower case.
func wordsOf(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) })
}

// isFailure reports whether text is what a program or a person puts for a missing number, such as #DIV/0! or a dash.
func isFailure(text string) bool {
	return failureWords[strings.ToLower(text)] || failureMark.MatchString(text)
}

var failureWords = wordSet("failed fail failure timeout pending unknown missing inactive insoluble skipped nd n.d. tbd")

var failureMark = regexp.MustCompile(`(?i)^(#.+[!?]|#NV|##+|Err:\d+|[^\pL#%№]+|err(or)?|crashed|invalid|none|null|bdl|n[./]?[adt]\.?)$`)

// The lists are frozen. A word that is added changes how files are read, and can make a header of a row of data.

// sureWords are common in the names of columns and rare in their cells.
var sureWords = wordSet(`id ids name names smiles smi inchi inchikey mol molecule compound ligand structure formula
	title label key value param params parameter score path file filename url text description type kind category
	sequence input job task code note notes comment date`)

// neverRemarks are those of the sureWords that nobody puts for a number.
var neverRemarks = wordSet("id name smiles score value label")

// tupleWords are those of the sureWords that are as common as the first field of an exported tuple.
var tupleWords = wordSet("job task param params parameter score")

var usualWords = wordSet(`drug sample target protein receptor gene chain batch plate well run seed step index idx number num n
	count rank size length width height mass weight mw molwt logp clogp tpsa charge energy affinity potency activity solubility
	concentration dose time duration temperature price cost amount quantity age year ic pic ec pec ki kd binding docking molecular
	cid sid cas chembl pubchem uniprot pdb pdbid molid molname cmpd cpd lig entry complex pose conformer conf model frame replica cluster
	residue atom method basis mult rmsd rmsf resolution dg ddg exp pred predicted experimental vina glide gscore docked qed sa`)

var likelyWords = wordSet(`yield conversion selectivity purity ee de dr equiv equivalents eq loading ton tof conc molarity molality ph pka pkb pi logd logs logk
	psa sasa hba hbd rotb fsp bp mp tm tg tc td rt rf km kcat vmax kon koff ksp keq ka kb kp pki pkd ld lc gi cc ed mic mbc auc cmax tmax
	le lle inhibition viability response efficacy efficiency permeability clearance bioavailability toxicity stability fitness expression
	abundance coverage identity similarity tanimoto distance angle dihedral torsion phi psi chi theta omega alpha beta gamma delta lambda
	sigma epsilon mu rho tau eta kappa radius diameter depth thickness area volume vol density pressure temp humidity viscosity conductivity
	resistance voltage current potential power force stress strain modulus hardness porosity capacity speed velocity rate flow flux frequency
	freq wavelength wavenumber absorbance absorption emission transmittance intensity shift ppm mz lifetime halflife occupancy bfactor plddt
	enthalpy entropy barrier gap bandgap homo lumo dipole polarizability electronegativity valence spin multiplicity zpe erel etot eint ebind
	dh ds ea expt calc calcd calculated obs observed measured computed estimate prediction actual mean median average avg std stdev sd sem
	variance mae mse rmse loss accuracy precision recall probability prob pvalue pval qvalue fdr evalue confidence ratio fraction percent
	percentage pct factor coefficient level grade rating priority order position pos start stop end offset threshold cutoff tolerance
	iteration iterations iter epoch epochs steps cycle cycles trial replicate rep fold round generation exhaustiveness runtime walltime
	seconds minutes hours days day month week hour timestamp memory cores cpus threads nodes bytes atoms bonds rings residues counts reads
	votes points qty stock salary income revenue sales profit population lat lon lng latitude longitude altitude elevation
	val col column var variable field feature attribute descriptor property measurement output outcome class group
	result results total sum uptake adsorption retention roughness hydrophobicity lipophilicity polarity acidity basicity reactivity
	sensitivity specificity susceptibility mobility diffusivity capacitance impedance luminescence amplitude magnitude period growth
	survival recovery content copies calories bde ptm iptm pae od of per turnover
	e g h k m p q r s t v y z
	masse gewicht menge wert anzahl preis ausbeute temperatur energie dichte konzentration zeit poids valeur prix rendement
	masa massa peso valor precio cantidad temperatura energia`)

// subjectWords are likely names above text. Above numbers they may be a remark, as "salt" is.
var subjectWords = wordSet(`zinc chemical substance material species element isotope ion cation anion metal mineral alloy oxide crystal phase
	solvent solute reagent reactant substrate product catalyst additive base acid salt amine aldehyde electrophile nucleophile precursor
	monomer polymer surfactant electrolyte dye gas fuel analyte metabolite lipid inhibitor agonist antagonist binder hit candidate analog
	analogue derivative fragment scaffold substituent linker warhead isomer tautomer enantiomer peptide enzyme kinase antibody antigen
	epitope mutant mutation variant allele genotype phenotype transcript isoform domain motif site pocket pathway organism host guest cell
	cellline tissue organ disease patient subject treatment condition assay experiment reaction rxn system functional forcefield theory
	algorithm solver program software dataset benchmark library series family iupac synonym symbol abbreviation identifier accession
	barcode catalog sku vendor supplier source item object entity case config configuration scenario project user author person student
	customer company team city country state region location station device instrument machine node word term
	bond struct prot seq plasmid primer virus plant food sugar pesticide pollutant zeolite mof film surface resin api
	substanz stoff verbindung probe bezeichnung nom composé produit nombre nome compuesto sustancia muestra`)

// gluedEndings make a name of any word that ends in them, such as cmpdname or xlogp.
var gluedEndings = strings.Fields("name logp energy mass weight index score")

// remarkOpeners start a phrase that says why a number is missing.
var remarkOpeners = wordSet("no not low high poor bad wrong out below above over under off")

// quantityShape is a symbol such as dE, pKa, ΔG or DT50, or a name with its unit.
var quantityShape = regexp.MustCompile(`^([dp]|dd|log|ln|[Δδ∆]+)\p{Lu}\w{0,4}$|^[A-Z]{2,3}[59]0$|` +
	`\pL ?[(\[](%|°C?|Å|K|k?Da|k?eV|[kMG]?Pa|[kMG]?Hz|bar|atm|min|h|ppm|[pnuµμmck]?[MgLlms](ol)?|kcal|kJ)(/\pL+)*[)\]]$`)

func wordSet(text string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(text) {
		set[word] = true
	}
	return set
}
