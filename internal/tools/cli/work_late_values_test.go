package cli_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAValueThatIsPutAfterTheLastSaveGoesWithItsRun(t *testing.T) {
	// A large state rests after the one before, so the put would overtake it.
	lateValue := func(save string, flags ...string) func(*shell) {
		return func(s *shell) {
			if len(flags) > 0 && runtime.GOOS != "linux" {
				s.Skip("restart files need Linux")
			}
			s.add("a")
			script := s.script(`cd "$SHARDLINE_SCRATCH"; [ -n "$SHARDLINE_SAVED" ] && exit
				head -c 9000000 /dev/urandom > new; shardline save --wait new
				echo before | shardline value put - > /dev/null
				head -c 9000000 /dev/urandom > new; ` + save + `
				echo "after the save" | shardline value put - > /dev/null; exit 1`)
			s.ok(append(append([]string{"work", jobs, "--until-done", "--signal-grace", "0"}, flags...), "--", script)...)
			listed := s.ok("value", "list", "--json")
			require.Contains(s, listed, `"size":7`)
			require.NotContains(s, listed, `"size":15`)
		}
	}
	runAll(t, map[string]func(*shell){
		"a script's save": lateValue("shardline save new"),
		"a restart file":  lateValue("mv new state", "--state-file", "state"),
	})
}
