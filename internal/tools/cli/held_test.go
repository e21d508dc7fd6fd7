package cli_test

import (
	"encoding/json"
	"os"
	"strings"

	"github.com/stretchr/testify/require"
)

func heldJobs(s *shell) {
	s.prints("", "held", jobs)
	s.ok("out", `("job", 1, "a")`, `("job", 2, "b\tc")`)
	s.ok("claim", `("job", 1, ?string)`, "--lease", "1h")
	s.ok("claim", jobs, "--lease", "1h")
	host, err := os.Hostname()
	require.NoError(s.T, err)
	require.Regexp(s.T, `^HOST +PROCESS +AGE +TRIES +JOB\n\S+ +\d+ +\S+s +1 +\("job", 1, "a"\)\n.* \("job", 2, "b\\tc"\)$`, strings.TrimSpace(s.ok("held", jobs)))
	var row struct {
		Host           string
		Process, Tries int
	}
	require.NoError(s.T, json.Unmarshal([]byte(s.ok("held", `("job", 2, ?string)`, "--json")), &row))
	require.Equal(s.T, host, row.Host)
	require.NotZero(s.T, row.Process)

	s.prints("0", "held", jobs, "--take-back", "--older-than", "1h")
	s.prints("0", "held", jobs, "--take-back", "--host", "")
	s.prints("0", "held", jobs, "--take-back", "--process", "1")
	s.fails(2, "negative", "held", jobs, "--older-than", "-1s")
	s.prints(`{"taken_back":1}`, "held", `("job", 2, ?string)`, "--take-back", "--host", host, "--json")
	s.counts(jobs, 1, 1, 0)
}
