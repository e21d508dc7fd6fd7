package tabular

import (
	"encoding/hex"
	"iter"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

const (
	// mostDecimals is past the digits that tell two floats apart.
	mostDecimals = 20
	// mostMixtures bounds the rows that are tried in which each column has a format of its own.
	mostMixtures = 1 << 16
)

// SpelledHashes yields the hashes that a row with these fields, in the columns with these indexes,
// has in the spellings that programs give to floats and bools.
func SpelledHashes(indexes []int, fields []tuple.Field) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		var hasher rowHasher
		for _, mark := range []string{".", ","} {
			for cells := range spelledRows(fields) {
				for i, text := range cells {
					if fields[i].Kind == tuple.Float {
						text = strings.Replace(text, ".", mark, 1)
					}
					hasher.add(indexes[i], []byte(text))
				}
				if !yield(hasher.sum()) {
					return
				}
			}
		}
	}
}

// spelledRows yields the rows whose floats all have one format, and then the likeliest mixtures. It reuses the slice.
func spelledRows(fields []tuple.Field) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		formats, choices := make([][]string, len(fields)), make([][]string, len(fields))
		for i, f := range fields {
			formats[i] = spellings(f)
			for _, text := range formats[i] {
				if hasValue(text, f) && !slices.Contains(choices[i], text) {
					choices[i] = append(choices[i], text)
				}
			}
		}
		cells := make([]string, len(fields))
		for format := range len(spellings(tuple.Field{Kind: tuple.Float})) {
			for other := range len(missingSpellings) {
				for i := range cells {
					if cells[i] = choices[i][other%len(choices[i])]; format < len(formats[i]) && isFinite(fields[i]) && hasValue(formats[i][format], fields[i]) {
						cells[i] = formats[i][format]
					}
				}
				if !yield(cells) {
					return
				}
			}
		}
		for mixture := range trimToMixtures(choices) {
			for i := range cells {
				cells[i], mixture = choices[i][mixture%len(choices[i])], mixture/len(choices[i])
			}
			if !yield(cells) {
				return
			}
		}
	}
}

// trimToMixtures drops the last choices of the longest lists until few enough mixtures are left, and returns how many.
func trimToMixtures(choices [][]string) int {
	for {
		mixtures, longest := 1, 0
		for i, list := range choices {
			if mixtures = min(mixtures*len(list), mostMixtures+1); len(list) >= len(choices[longest]) {
				longest = i
			}
		}
		if mixtures <= mostMixtures {
			return mixtures
		}
		choices[longest] = choices[longest][:len(choices[longest])-1]
	}
}

// styles turn 0.50 into +0.50 and .50, and 5.0E-01 and 5.0E+01 into 5.0E-1 and 5.0E1.
var styles = []struct {
	part    *regexp.Regexp
	becomes string
}{{regexp.MustCompile(`^\d`), "+$0"}, {regexp.MustCompile(`^(-?)0\.`), "$1."}, {regexp.MustCompile(`([eE]-?)\+?0?`), "$1"}}

var missingSpellings = []string{"", "NaN", "nan", "NA", "N/A", "#N/A", "null", "NULL", "None"}

func isFinite(f tuple.Field) bool {
	value := math.Float64frombits(f.Bits)
	return f.Kind == tuple.Float && !math.IsNaN(value) && !math.IsInf(value, 0)
}

// hasValue reports whether a spelling of f has lost none of its digits.
func hasValue(text string, f tuple.Field) bool {
	value, _ := strconv.ParseFloat(text, 64) // those of a finite float all parse
	return !isFinite(f) || value == math.Float64frombits(f.Bits)
}

// spellings lists a field in each format, the likeliest first. All finite floats have the same formats.
func spellings(f tuple.Field) (texts []string) {
	switch value := math.Float64frombits(f.Bits); {
	case f.Kind == tuple.String:
		return []string{string(f.Data)}
	case f.Kind == tuple.Int:
		return []string{strconv.FormatInt(int64(f.Bits), 10)}
	case f.Kind == tuple.Bytes:
		return []string{"0x" + hex.EncodeToString(f.Data)}
	case f.Kind == tuple.Bool:
		text := strconv.FormatBool(f.Bits != 0)
		return []string{text, strings.ToUpper(text), strings.ToUpper(text[:1]) + text[1:]}
	case math.IsNaN(value):
		return missingSpellings
	case math.IsInf(value, 0):
		text := strings.TrimPrefix(strconv.FormatFloat(value, 'f', -1, 64), "+")
		return []string{strings.ToLower(text), text, text + "inity"}
	default:
		for _, format := range []byte("feE") {
			for decimals := -1; decimals <= mostDecimals; decimals++ {
				texts = append(texts, strconv.FormatFloat(value, format, decimals, 64))
			}
		}
		plain := texts
		for _, style := range styles {
			for _, text := range plain {
				texts = append(texts, style.part.ReplaceAllString(text, style.becomes))
			}
		}
		return texts
	}
}
