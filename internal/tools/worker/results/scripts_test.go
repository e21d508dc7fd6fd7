package results

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// molecule is a job with what its script finds.
type molecule struct {
	id         int64
	name, note string
	// score is an int64, or missing.
	score any
}

type missing struct{}

func (missing) String() string { return "" }

func (m molecule) pose() string { return fmt.Sprintf("poses/%d.pdb", m.id) }

// properties returns the line of the score only if there is one.
func (m molecule) properties(score, name shardline.Tuple) []shardline.Tuple {
	if m.score == (missing{}) {
		return []shardline.Tuple{name}
	}
	return []shardline.Tuple{score, name}
}

// scripts return what they mean to store.
var scripts = map[string]func(m molecule) []shardline.Tuple{
	"score and pose":  func(m molecule) []shardline.Tuple { return []shardline.Tuple{{"r", m.score, m.pose()}} },
	"id and score":    func(m molecule) []shardline.Tuple { return []shardline.Tuple{{"r", m.id, m.score}} },
	"score and time":  func(m molecule) []shardline.Tuple { return []shardline.Tuple{{"r", m.id, m.name, m.score, 0.5}} },
	"name first":      func(m molecule) []shardline.Tuple { return []shardline.Tuple{{"r", m.name, m.score, m.pose()}} },
	"note last":       func(m molecule) []shardline.Tuple { return []shardline.Tuple{{"r", m.id, m.name, m.score, m.note}} },
	"verdict as word": func(m molecule) []shardline.Tuple { return []shardline.Tuple{{"r", m.id, m.name, m.note, "active"}} },
	"label first": func(m molecule) []shardline.Tuple {
		return m.properties(shardline.Tuple{"p", "score", m.id, m.score}, shardline.Tuple{"p", "name", m.id, m.name})
	},
	"labels with digits": func(m molecule) []shardline.Tuple {
		return m.properties(shardline.Tuple{"p", m.id, "pIC50", m.score}, shardline.Tuple{"p", m.id, "PDB1", m.name})
	},
	"label last": func(m molecule) []shardline.Tuple {
		return m.properties(shardline.Tuple{"p", m.score, "score"}, shardline.Tuple{"p", m.name, "name"})
	},
	"no labels": func(m molecule) []shardline.Tuple {
		return m.properties(shardline.Tuple{"p", m.id, m.score}, shardline.Tuple{"p", m.id, m.name})
	},
}

var adviceFlag = regexp.MustCompile(`--results '(.*?)'`)

// advisedBy returns what a user declares by pasting an error's flags.
func advisedBy(t *testing.T, refusal error) (spec Spec) {
	t.Helper()
	require.ErrorContains(t, refusal, "--results '")
	for _, flag := range adviceFlag.FindAllStringSubmatch(refusal.Error(), -1) {
		encoded, err := notation.ParsePattern(nil, []byte(flag[1]))
		require.NoError(t, err)
		spec.Shapes = append(spec.Shapes, tuple.MustParsePattern(encoded))
	}
	return spec
}

// hasTwoReadings reports whether a result has a value that another script would print alike, and mean otherwise.
func (m molecule) hasTwoReadings(result shardline.Tuple) bool {
	for _, value := range result {
		if text := fmt.Sprint(value); text == "" || text == m.name && m.name != "1a" && m.name != "urea" {
			return true
		}
	}
	return false
}

func TestAJobIsRefusedOnlyIfACellHasTwoReadings(t *testing.T) {
	for title, script := range scripts {
		for _, name := range []string{"6", "130", "2244", "4E46", "1a", "urea"} {
			for _, note := range []string{"", "hit"} {
				for _, score := range []any{int64(-7), int64(6), int64(2244), missing{}} {
					m, output, isInDoubt := molecule{500, name, note, score}, "", false
					meant := script(m)
					for _, line := range meant {
						output += strings.ReplaceAll(fmt.Sprintln(line...), " ", "\t")
						isInDoubt = isInDoubt || m.hasTwoReadings(line)
					}
					results, err := Spec{}.Read(fieldsOf(shardline.Tuple{"job", m.id, m.name, m.note}), []byte(output))
					if isInDoubt {
						require.ErrorContains(t, err, "--results", "%s: %q", title, output)
					} else {
						require.NoError(t, err, "%s: %q", title, output)
						require.Equal(t, meant, results, title)
					}
				}
			}
		}
	}
}
