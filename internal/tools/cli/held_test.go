package cli_test

import (
	"encoding/json"
	"net/http"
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

func savedJobs(s *shell) {
	s.ok("out", `("job", 1, "a")`, `("job", 2, "b")`)
	s.claim("--lease", "1h")
	claim := s.claim("--lease", "1h", "--tries", "1")
	request, err := http.NewRequest("POST", "http://"+s.cluster.Addrs()[0]+"/v1/spaces/"+s.space+"/save?serial=1", strings.NewReader("step 7"))
	require.NoError(s.T, err)
	request.Header.Set("Shardline-Claim", claim)
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.T, err)
	require.NoError(s.T, response.Body.Close())
	require.Regexp(s.T, `TRIES +SAVED +JOB\n.* 1 +- +\("job", 1, "a"\)\n.* 1 +6 B, \S+s ago +\("job", 2, "b"\)`, s.ok("held", jobs))

	s.ok("fail", claim)
	s.prints("1", "parked", "requeue", jobs)
	claim = s.claim("--lease", "1h", "--tries", "1")
	require.Contains(s.T, s.ok("held", jobs, "--json"), `"saved":{"size":6,`)
	s.ok("fail", claim)
	s.prints("1", "parked", "requeue", jobs, "--afresh")
	s.claim("--lease", "1h")
	require.NotContains(s.T, s.ok("held", jobs), "SAVED")
}
