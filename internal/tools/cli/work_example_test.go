package cli_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThePersistentExampleAgreesWithTheShellScript(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		require.NotEqual(t, "true", os.Getenv("CI"), "CI must have node on PATH")
		t.Skip("this test needs node on PATH")
	}
	t.Parallel()
	cluster := startCluster(t)
	campaign := func(program ...string) string {
		s := newShell(t, cluster)
		pattern := s.ok("load", examplePath(t, "molecules.smi"), "--as", "job", "--number")
		s.ok("out", `("job", 9007199254740993, "CCO", "line\nbreaks\r\u0085\u2028\u2029")`)
		work := []string{"work", pattern, "-j", "4", "--until-done", "--allow-parked", "--tries", "1", "--keep-max", "best:1"}
		require.Contains(t, s.ok(append(work, program...)...), "21 jobs finished, 1 failed (1 parked)")
		require.Contains(t, s.ok("parked", "list", pattern), "unbalanced brackets in CC(=O")
		return s.ok("scan", `(?string, ?int, ?int)`)
	}
	want := campaign("--", examplePath(t, "score.sh"))
	got := campaign("--persistent", "--", "node", examplePath(t, "../javascript/child.mjs"))
	require.ElementsMatch(t, strings.Split(want, "\n"), strings.Split(got, "\n"))
}
