package worker

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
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

// In each campaign, every note is blank, one score is missing, and one is spelled like its molecule's name.
func TestEachJobGetsWhatItsScriptMeantOrFailsForAMissingScore(t *testing.T) {
	for title, script := range scripts {
		for seed := range uint64(200) {
			random := rand.New(rand.NewPCG(seed, 0))
			var queue []molecule
			for i, name := range []string{"5", "6", "12", "130", "2244", "4E46", "1a", "urea"} {
				queue = append(queue, molecule{id: int64(500 + i), name: name, score: -1 - random.Int64N(9)})
			}
			alike := &queue[random.IntN(4)]
			alike.score, _ = strconv.ParseInt(alike.name, 10, 64)
			queue[random.IntN(len(queue))].score = missing{}
			random.Shuffle(len(queue), func(i, j int) { queue[i], queue[j] = queue[j], queue[i] })

			w, jobs := &worker{}, len(queue)
			for turn := 0; turn < len(queue); turn++ {
				m, output := queue[turn], ""
				meant := script(m)
				for _, line := range meant {
					output += strings.ReplaceAll(strings.TrimSuffix(fmt.Sprintln(line...), "\n"), " ", "\t") + "\n"
				}
				results, err := w.readOutput(fieldsOf(shardline.Tuple{"job", m.id, m.name, m.note}), []byte(output))
				switch {
				case err == nil:
					require.Equal(t, meant, results, "%s, seed %d", title, seed)
				case turn < jobs:
					queue = append(queue, m)
				default:
					require.Equal(t, missing{}, m.score, "%s, seed %d: %v", title, seed, err)
					require.ErrorContains(t, err, "--results")
				}
			}
			require.NoError(t, w.columns.failure(), "%s, seed %d", title, seed)
		}
	}
}
