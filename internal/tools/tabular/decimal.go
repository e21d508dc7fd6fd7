package tabular

import (
	"cmp"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// fixedDecimal is the decimal mark that the options or the format dictate, or 0.
func (s *survey) fixedDecimal() byte {
	if o := s.options; o.Decimal == 0 && o.Format == JSONLines {
		return '.'
	}
	return s.options.Decimal
}

// decimal picks a column's decimal mark. A wrong one makes a number a thousand times too large, or
// a number of a pair such as 12,15, so the file's columns must agree on it.
func (s *survey) decimal(t *tally) (byte, error) {
	semicolons := s.options.Delimiter == ';'
	switch own := t.ownDecimal(); {
	case t.pointed && !t.given:
		return '.', nil
	case s.fixedDecimal() != 0:
		return s.fixedDecimal(), nil
	case s.options.Delimiter == ',' || s.options.Format == SMILES:
		return s.pointUnlessInDoubt(t)
	case own == ',' && !t.given && t.withComma.line == 0:
		_, notAddress := netip.ParseAddr(t.withPoint.text)
		if notAddress == nil || s.proves('.') || !semicolons && !s.proves(',') {
			return 0, askAboutMark(t, t.withPoint, "the points in %s may mark thousands or be text")
		}
		return ',', nil
	case own == ',' && !t.given && t.withPoint.line == 0 && s.proves('.'):
		return 0, askAboutMark(t, t.withComma, "%s may be text, since other numbers have a decimal point")
	case !t.point.numeric() || !t.comma.numeric() || t.withPoint.line+t.withComma.line == 0:
		return cmp.Or(own, '.'), nil
	}
	// What is left are numbers like 1,234 or 1.234, which read both ways. Another column's word makes
	// the mark one of thousands only with more to go on: smaller numbers, or such marks elsewhere.
	point, comma := s.proves('.'), s.proves(',')
	grouped := t.withNoMark || slices.ContainsFunc(s.tallies, func(other *tally) bool {
		return s.ownDecimal(other) != 0 && other.withPoint.line != 0 && other.withComma.line != 0
	})
	hasPoints := slices.ContainsFunc(s.tallies, func(other *tally) bool {
		return !s.quotedAsText(other) && other.point.numeric() && other.withPoint.line != 0
	})
	switch {
	case t.withComma.line == 0 && !point && !comma && t.withNoMark && t.padded.line != 0:
		// A program that writes 1.2 as 1.200 would write 7 as 7.000.
		return 0, askAboutMark(t, t.padded, "the point in %s may be decimal or mark thousands")
	case t.withComma.line == 0 && (point || !comma):
		return '.', nil
	case t.withPoint.line == 0 && !point && (comma || semicolons && !hasPoints):
		return ',', nil
	case point && !comma && (grouped || !semicolons):
		return '.', nil
	case comma && !point && grouped && (semicolons || t.withComma.line != 0):
		return ',', nil
	case t.withComma.line == 0:
		return 0, askAboutMark(t, t.withPoint, "the point in %s may be decimal or mark thousands")
	default:
		return 0, askAboutMark(t, t.withComma, "the comma in %s may be decimal or mark thousands")
	}
}

// Marks is what a file shows of the decimal mark of the table that it is a part of.
type Marks struct {
	Delimiter byte `json:"delimiter,omitempty"`
	// Proved is a mark that the user gave, or the only one with which some column has numbers.
	Proved byte `json:"proved,omitempty"`
	// Assumed is the mark with which numbers such as 1.250 were read, though nothing in the file proves it.
	Assumed byte `json:"assumed,omitempty"`
}

// Disproves reports whether a file of the same kind may have been read with the wrong mark.
func (m Marks) Disproves(other Marks) bool {
	return m.Delimiter == other.Delimiter && m.Proved != 0 && other.Assumed != 0 && m.Proved != other.Assumed
}

// marks needs the columns to be settled.
func (s *survey) marks() Marks {
	m := Marks{Delimiter: s.options.Delimiter}
	for _, t := range s.tallies {
		switch {
		case t.pointed || t.outside || !t.Kind.IsNumber() || t.withPoint.line+t.withComma.line == 0:
		case s.fixedDecimal() != 0 || t.ownDecimal() == t.decimal:
			m.Proved = t.decimal
		case !s.proves(t.decimal):
			m.Assumed = t.decimal
		}
	}
	if m.Proved+m.Assumed == 0 || m.Delimiter == 0 {
		return Marks{}
	}
	return m
}

// pointUnlessInDoubt is for files that seldom have decimal commas, so that only the user's word makes a comma one.
func (s *survey) pointUnlessInDoubt(t *tally) (byte, error) {
	switch own := t.ownDecimal(); {
	case own == ',' && t.given:
		return ',', nil
	case own == ',' && t.withComma.line != 0:
		s.note("%s is text; give --decimal , if %s is a number", &t.Column, t.withComma.text)
	case !t.point.numeric() || !t.comma.numeric():
	case t.withComma.line != 0 && (!s.proves('.') && (!t.withNoMark || !s.hasPointsThroughout()) || s.hasPlainDecimalCommas()):
		return 0, askAboutMark(t, t.withComma, "the comma in %s may be decimal or mark thousands")
	case t.withPoint.line != 0 && !s.proves('.') && s.hasPlainDecimalCommas():
		return 0, askAboutMark(t, t.withPoint, "the point in %s may be decimal or mark thousands")
	}
	return '.', nil
}

// hasPointsThroughout reports whether every number of some column has a point, as in 180.159. Beside 1,200 and 950,
// the other reading would need both a column with no number below a thousand and a whole number among three decimals.
func (s *survey) hasPointsThroughout() bool {
	return slices.ContainsFunc(s.tallies, func(t *tally) bool {
		return !s.quotedAsText(t) && t.point.numeric() && t.withPoint.line != 0 && !t.withNoMark
	})
}

// listsPositions matches the name of a column in which 0,1 is a list that counts from 0.
var listsPositions = regexp.MustCompile(`(?i)(atoms|bonds?|residues|positions|sites|indices|indexes|idxs?|(^|\PL)ids|(?-i:I[Dd]s)|pairs?|match(es)?|list|gpus|cpus|devices)$`)

// hasPlainDecimalCommas reports whether some column's commas are decimal by the user's word, or by a start such as -7,5 or 0,5.
// A column of 1,2 and 2,6 may list positions in a ring, and says nothing about the others.
func (s *survey) hasPlainDecimalCommas() bool {
	return slices.ContainsFunc(s.tallies, func(t *tally) bool {
		first := strings.TrimSpace(t.withComma.text)
		return s.ownDecimal(t) == ',' && first != "" && (t.given || first[0] == '-' || first[0] == '0' && !listsPositions.MatchString(t.Name))
	})
}

// proves reports whether some column has fractions that are numbers only with that decimal mark.
func (s *survey) proves(mark byte) bool {
	return slices.ContainsFunc(s.tallies, func(t *tally) bool {
		return s.ownDecimal(t) == mark && (mark == '.' && t.withPoint.line != 0 || mark == ',' && t.withComma.line != 0)
	})
}

func (s *survey) ownDecimal(t *tally) byte {
	if s.quotedAsText(t) {
		return 0
	}
	return t.ownDecimal()
}

func askAboutMark(t *tally, cell witness, doubt string) error {
	return lineError(cell.line, "%s: "+doubt+"; give --decimal , or --decimal .", &t.Column, cell.text)
}
