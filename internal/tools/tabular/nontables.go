package tabular

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
)

// nonTables are kinds of file that get passed to load by mistake, and whose lines would pass for rows.
var nonTables = []struct {
	head *regexp.Regexp
	what string
}{
	{regexp.MustCompile(`\APK\x03\x04`), "a workbook or a zip archive; unpack it, or save it as CSV"},
	{regexp.MustCompile(`\AARROW1\x00`), "a Feather file; save it as Parquet"},
	{regexp.MustCompile(`\A%PDF-`), "a PDF document"},
	{regexp.MustCompile(`\APAR1.*\x00`), "a compressed Parquet file; unpack it first"},
	{regexp.MustCompile(`\A(?s:.{257})ustar[\x00 ]`), "a tar archive; unpack it first"},
	{regexp.MustCompile(`(?i)\A\s*<(!doctype|!--|\?xml|html|head|body|title|h1|error)`), "an HTML or XML page, such as a failed download leaves"},
	{regexp.MustCompile(`\A\s*<[A-Za-z][^>]*>\s*<`), "an HTML or XML page, such as a failed download leaves"},
	{regexp.MustCompile(`\A(HTTP/[\d.]+ \d{3}|Status: \d{3}\s|[45]\d\d:? [A-Z][A-Za-z ]+\s*\z)`), "a web server's answer, such as a failed download leaves"},
	{regexp.MustCompile(`(?i)\A\s*((file |page )?not found|forbidden|unauthorized|access denied|bad (request|gateway)|too many requests|` +
		`internal server error|service unavailable|gateway time-?out)\.?\s*\z`), "a web server's answer, such as a failed download leaves"},
	{regexp.MustCompile(`\A\{\\rtf`), "an RTF document; save it as plain text"},
	{regexp.MustCompile(`\Aversion https://git-lfs`), "a Git LFS pointer; fetch the file with git lfs pull"},
	{regexp.MustCompile(`(?m)^@<TRIPOS>`), "a MOL2 file; convert it to an SD file"},
	{regexp.MustCompile(`(?m)^(ATOM  |HETATM)[ \d]{4}\d |\A(HEADER|REMARK|MODEL |COMPND) .*\n[A-Z]{4}`), "a PDB or PDBQT structure; list such files' paths in a table"},
	{regexp.MustCompile(`(?m)^data_\S*\s+(#.*\s+)*(_\w|loop_)`), "a CIF structure; list such files' paths in a table"},
	{regexp.MustCompile(`\A>.*\r?\n[A-Za-z*-]+(\r?\n|\z)|\A@.*\r?\n[A-Z]+\r?\n\+`), "a FASTA or FASTQ file; convert it to a table"},
	{regexp.MustCompile(`\A\s*\d+\s*\n.*\n\s*[A-Z][a-z]?( +-?\d+\.\d+){3}`), "an XYZ structure; list such files' paths in a table"},
}

// signatureBytes is how much of a file's head is searched for the signs of another kind.
const signatureBytes = 4 << 10

var multilineCell = regexp.MustCompile(`(?m)(^|[,;\t])"([^"\n]|"")*\n`)

// signatureOf returns the part of a file's head that tells its kind. That ends at a quoted
// cell of several lines, which may hold a whole molecule or pose.
func signatureOf(head []byte) []byte {
	head = head[:min(len(head), signatureBytes)]
	if cell := multilineCell.FindIndex(head); cell != nil {
		return head[:cell[0]]
	}
	return head
}

// checkIsTable names the kind of a file that is known to be no table.
func checkIsTable(signature []byte) error {
	if bytes.HasPrefix(signature, []byte("\xd0\xcf\x11\xe0")) { // which no regexp can spell, since it is not UTF-8
		return errors.New("this is no table, but an Excel 97 workbook or another Office file; save it as CSV")
	}
	for _, kind := range nonTables {
		if kind.head.Match(signature) {
			return fmt.Errorf("this is no table, but %s", kind.what)
		}
	}
	return nil
}
