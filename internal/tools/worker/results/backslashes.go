package results

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A SMILES marks the sides of a double bond with / and \. These checks find one whose backslash was taken for an escape.

// cutField is a field of the job that has \c, at which the echo of /bin/sh stops printing.
type cutField struct {
	position int
	whole    string
	// printed is what such an echo prints, and lost is what follows the backslash.
	printed, lost string
}

func cutFields(job []tuple.Field) (cuts []cutField) {
	for i, field := range job {
		if before, after, found := strings.Cut(string(field.Data), `\c`); found && field.Kind == tuple.String && before != "" {
			cuts = append(cuts, cutField{i, string(field.Data), afterShellEcho(before), "c" + after})
		}
	}
	return cuts
}

func (c cutField) err() error {
	return fmt.Errorf(`its output stops at the \c in field %d, as the echo of /bin/sh does; print the field with printf %%s`, c.position)
}

// checkEnd refuses output whose last line is cut.
func (r *outputReader) checkEnd() error {
	for _, cut := range r.cuts {
		if bytes.HasSuffix(r.output, []byte(cut.printed)) {
			return cut.err()
		}
	}
	return nil
}

// checkNotCut refuses a result in which a field is cut, and followed by nothing or by the start of the next line.
func (r *outputReader) checkNotCut(result shardline.Tuple) error {
	for _, cut := range r.cuts {
		if slices.ContainsFunc(result, func(value any) bool { return value == cut.whole }) {
			continue // the line has not been through such an echo
		}
		for _, value := range result[1:] {
			if text, ok := value.(string); ok && !r.isJobField(text) && r.isCut(text, cut) {
				return cut.err()
			}
		}
	}
	return nil
}

var (
	tupleStart = regexp.MustCompile(`^[(\[]\s*["']`)
	// wordOrNumber matches nothing, a number, or a word with a letter that no SMILES has outside brackets.
	wordOrNumber = regexp.MustCompile(`^(?:[-+\d.]*|[\pL\d_ .:-]*[^\PLBCNOPSFIbcnopslr][\pL\d_ .:-]*)$`)
)

func (r *outputReader) isCut(text string, cut cutField) bool {
	isLong := len(cut.printed) >= leastEmbedded
	after, found := strings.CutPrefix(text, cut.printed)
	if at := strings.LastIndex(text, cut.printed); isLong && at >= 0 {
		after, found = text[at+len(cut.printed):], true
	}
	if !found {
		return false
	}
	if tupleStart.MatchString(after) || r.isNamedByFlag(after) || after != "" && r.startsALine([]byte(after)) {
		return true
	}
	return isLong && !strings.Contains(after, cut.lost) && (wordOrNumber.MatchString(after) || r.isJobField(after))
}

// startsALine reports whether the output has a tab-separated line with this name.
func (r *outputReader) startsALine(name []byte) bool {
	start := slices.Concat([]byte("\n"), name, []byte("\t"))
	return bytes.HasPrefix(r.output, start[1:]) || bytes.Contains(r.output, start)
}

func (r *outputReader) isJobField(text string) bool {
	return slices.ContainsFunc(r.plain, func(e echo) bool { return e.field.Kind == tuple.String && string(e.field.Data) == text })
}

// markedRingAtom matches \n or \b as an aromatic atom beside a double bond, as in C/C=C\n1cccc1, C(=C/C)\n1cccc1 and C(\n1cccc1)=C/C.
var markedRingAtom = regexp.MustCompile(`(?:` +
	`[CNcn\]()\d]` + doubleBond + `[\d%]*(?:\([^\s"']*\))?\(?|` + // on the atom after the bond
	`\(` + doubleBond + `[^\s"']*\)\(?|` + // after a branch that the bond opens
	`[CN\])][\d%]*\(` + // in a branch before the bond
	`)\\[nb][\d%(\[cnos)]`)

// doubleBond matches such a bond and an atom that can have a side.
const doubleBond = `=(?:[CNPScnps]|\[[^\]]+\])`

// checkEscapes refuses a tuple's text that has a control character if it is read with escapes, and a SMILES if it is not.
func checkEscapes(line []byte) error {
	if part := markedRingAtom.Find(withoutPlainBreaks(bytes.ReplaceAll(line, []byte(`\\`), []byte("/")))); part != nil {
		return fmt.Errorf(`%.60s may be part of a SMILES, or hold an escape; print the result with tabs between its values, `+
			`or write \\ for a backslash and \u000a for a line break`, part)
	}
	return nil
}

var (
	// chainBreak matches a \n that no ring's label or branch follows. As an aromatic atom it would need a ring that is open already.
	chainBreak = regexp.MustCompile(`\\n[\[cnos]`)
	// lastWord matches text that ends in a word, which it captures. A word may be a SMILES.
	lastWord = regexp.MustCompile(`(?s)^(?:.*(?:[\s"',;|]|\\[nt]))?(.*)$`)
	// ringLabel matches a bracket atom too, whose digits are no labels.
	ringLabel = regexp.MustCompile(`\[[^\]]*\]|%\d\d|\d`)
)

// withoutPlainBreaks puts a space for each \n that cannot be an atom, as between CC=C and c1ccccc1.
func withoutPlainBreaks(line []byte) []byte {
	plain, start := bytes.Clone(line), 0
	for _, at := range chainBreak.FindAllIndex(line, -1) {
		if !hasOpenRing(lastWord.FindSubmatch(line[start:at[0]])[1]) {
			copy(plain[at[0]:], "  ")
		}
		start = at[0]
	}
	return plain
}

func hasOpenRing(smiles []byte) bool {
	open := map[string]bool{}
	for _, label := range ringLabel.FindAll(smiles, -1) {
		open[string(label)] = label[0] != '[' && !open[string(label)]
	}
	return slices.Contains(slices.Collect(maps.Values(open)), true)
}
