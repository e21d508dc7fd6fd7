package httpapi

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryReplyWithTuplesHasAnExactForm(t *testing.T) {
	a := startNode(t)
	const (
		plain = `[9007199254740992,-9223372036854775808,-9007199254740991,-7.0,-0.0,1e+300,0.5,{"float":"inf"},"1"]`
		exact = `[{"int":"9007199254740992"},{"int":"-9223372036854775808"},-9007199254740991,` +
			`{"float":-7.0},{"float":"-0.0"},{"float":1e+300},0.5,{"float":"inf"},"1"]`
		match = `{"exact":true,"pattern":` + exact
	)
	for range 4 {
		a.ok("out", `{"exact":true,"tuple":`+plain+`}`)
	}
	a.expect("rdp", `{"exact":false,"pattern":`+exact+`}`, `{"tuple":`+plain+`}`)
	for _, operation := range []string{"rd", "rdp", "scan"} {
		require.Contains(t, a.ok(operation, match+`}`), exact, operation)
	}
	require.Contains(t, a.ok("in", match+`,"id":"in"}`), exact)
	require.Contains(t, a.ok("inp", match+`,"id":"inp","max":1}`), exact)
	require.Contains(t, a.ok("update", match+`,"kind":"keep_max","field":3,"tuple":`+exact+`}`), exact)
	claimed := decode[job](t, a.ok("claim", match+`,"tries":1}`))
	require.Equal(t, exact, string(claimed.Tuple))
	a.ok("fail", `{"exact":true,"claim":"`+claimed.Claim+`"}`)
	require.Contains(t, a.ok("parked", match+`}`), exact)
	_, bags := a.do("GET", "/v1/bags?exact=true", "")
	require.Contains(t, bags, `"pattern":[{"int":"9007199254740992"},`)
	a.refused("POST", "/v1/spaces/default/rdp", `{"exact":1,"pattern":[1]}`, 400, "invalid", "exact")
}

func TestTheJavaScriptExample(t *testing.T) {
	const example = "../../../examples/javascript/worker.mjs"
	if _, err := exec.LookPath("node"); err != nil {
		require.NotEqual(t, "true", os.Getenv("CI"), "CI must have node on PATH")
		t.Skip("this test needs node on PATH")
	}
	source, err := os.ReadFile(example)
	require.NoError(t, err)
	var promised strings.Builder
	for _, line := range regexp.MustCompile(`// Output: (.*\n)`).FindAllSubmatch(source, -1) {
		promised.Write(line[1])
	}
	command := exec.CommandContext(t.Context(), "node", example)
	command.Env = append(os.Environ(), "SHARDLINE_ADDR="+startNode(t).addr, "SHARDLINE_SPACE=")
	output, err := command.Output()
	require.NoError(t, err, "%s", output)
	require.Equal(t, promised.String(), string(output))
}
