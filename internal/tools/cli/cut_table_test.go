package cli_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// One table is cut into files with their columns in any order. Several commands load them, and
// some of those are killed or meet a bad file, and are run again. The jobs are those of the table in one file.
func TestATableLoadsAlikeHoweverItIsCut(t *testing.T) {
	tests := map[string]func(*shell){}
	for seed := range uint64(6) {
		tests[fmt.Sprint("seed ", seed)] = func(s *shell) { (&tableCutter{shell: s, Rand: rand.New(rand.NewPCG(seed, 0))}).run() }
	}
	runAll(t, tests)
}

type tableCutter struct {
	*shell
	*rand.Rand
	rows [][]string
}

var cutNames, cutTypes = []string{"id", "name", "dose", "charge"}, []string{"int", "string", "float", "float"}

func inOrder(cells []string, order []int) string {
	var ordered []string
	for _, i := range order {
		ordered = append(ordered, cells[i])
	}
	return strings.Join(ordered, ",")
}

func cutText(rows [][]string, order []int) string {
	lines := []string{inOrder(cutNames, order)}
	for _, row := range rows {
		lines = append(lines, inOrder(row, order))
	}
	return strings.Join(lines, "\n") + "\n"
}

func (c *tableCutter) oneOf(cells ...string) string { return cells[c.IntN(len(cells))] }

// addFile writes the table's next rows. The first file sets the order, and the first two have
// between them the widest types, since a later command may change neither.
func (c *tableCutter) addFile(path string, number int) (order []int) {
	order = c.Perm(len(cutNames))
	cells := []string{c.oneOf("mol", "007", "12", "1.50"), c.oneOf("2", "0.25", "1.250"), c.oneOf("-1", "")}
	switch number {
	case 0:
		order, cells = []int{0, 1, 2, 3}, []string{"12", "2", "-1"}
	case 1:
		cells = []string{"mol", "0.25", ""}
	}
	first := len(c.rows)
	for range 1 + c.IntN(20) {
		c.rows = append(c.rows, append([]string{fmt.Sprint(len(c.rows))}, cells...))
	}
	c.write(path, cutText(c.rows[first:], order))
	return order
}

func (c *tableCutter) run() {
	const pattern = `("job", ?int, ?string, ?float, ?float)`
	var all, unfinished [][]string
	for files := 0; len(all) < 4; {
		folder := fmt.Sprint("part", len(all))
		require.NoError(c, os.Mkdir(c.path(folder), 0o700))
		var paths, types []string
		for range 2 + c.IntN(3) {
			paths = append(paths, fmt.Sprintf("%s/%d.csv", folder, len(paths)))
			types, files = append(types, inOrder(cutTypes, c.addFile(paths[len(paths)-1], files))), files+1
		}
		input := [][]string{{folder}, {folder + "/*.csv"}, paths}[c.IntN(3)]
		flags := [][]string{nil, {"--types", types[0]}, {"--types", types[0], "--file-by-file"}}[c.IntN(3)]
		command := slices.Concat([]string{"load", "--as", "job"}, flags, input)
		switch all = append(all, command); {
		case c.IntN(3) == 0:
			c.relayed(func(p *process, batch int) {
				if batch == len(paths) {
					_ = p.Process.Kill()
					<-c.Context().Done()
				}
			}, command...).exits(-1)
			unfinished = append(unfinished, command)
		case slices.Contains(flags, "--file-by-file") && c.IntN(2) == 0:
			bad := c.write(folder+".csv", "id,name,dose,charge\n1,a,2,3\n1,a,2,3,stray\n")
			c.fails(4, "earlier files were loaded", append(slices.Clip(command), bad)...)
			require.NoError(c, os.Remove(c.path(bad)))
			unfinished = append(unfinished, command)
		default:
			c.prints(pattern, command...)
		}
	}
	for _, i := range c.Perm(len(unfinished)) {
		require.Contains(c, c.ok("status", "--json"), `"unfinished_loads"`)
		c.prints(pattern, unfinished[i]...)
	}
	c.prints(pattern, all[c.IntN(len(all))]...)
	whole := c.write("whole.csv", cutText(c.rows, []int{0, 1, 2, 3}))
	c.sameLines(c.ok("load", whole, "--as", "job", "--dry-run"), c.ok("scan", pattern))
	c.prints(fmt.Sprint(len(c.rows)), "cancel", pattern)
	require.NotContains(c, c.ok("status", "--json"), `"unfinished_loads"`)
	c.ok("wait", pattern)
}
