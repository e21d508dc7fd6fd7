package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASettingNamesTheVersionThatItsCallerHasRead(t *testing.T) {
	a := startNode(t)
	for _, c := range []struct{ method, firstPath, firstBody, secondPath, secondBody string }{
		{"POST", inDefault + "unpause", anyJob, inDefault + "pause", anyJob},
		{"POST", inDefault + "set_bag", anyJob + `,"keep":"all"`, inDefault + "set_bag", anyJob + `,"keep":5`},
		{"PATCH", "/v1/spaces/default", `"max_bytes":0`, "/v1/spaces/default", `"max_bytes":1000`},
	} {
		a.refused(c.method, c.firstPath, `{`+c.firstBody+`}`, 400, "invalid", "GET /v1/spaces/{space}")
		for _, bad := range []string{`"0"`, `"x"`, `-1`, `1.5`, `"18446744073709551616"`} {
			a.refused(c.method, c.firstPath, `{"version":`+bad+`,`+c.firstBody+`}`, 400, "invalid", "version")
		}
		// The first setting changes nothing, and still outdates the version.
		read := a.version()
		if status, reply := a.do(c.method, c.firstPath, `{`+read+c.firstBody+`}`); status != 200 {
			t.Fatal(reply)
		}
		a.refused(c.method, c.secondPath, `{`+read+c.secondBody+`}`, 409, "conflict", "read the version again")
		if status, reply := a.do(c.method, c.secondPath, `{`+a.version()+c.secondBody+`}`); status != 200 {
			t.Fatal(reply)
		}
	}
	a.refused("GET", "/v1/spaces/missing", ``, 404, "no_space", "missing")
}

func TestADelayedEmptyOrDropDeletesNoLaterTuples(t *testing.T) {
	a := startNode(t)
	must := func(method, path, body string) string {
		status, reply := a.do(method, "/v1/spaces/lab"+path, body)
		require.Equal(t, 200, status, reply)
		return reply
	}
	must("PUT", "", "{}")
	for _, end := range [][2]string{{"POST", "/empty"}, {"DELETE", ""}} {
		method, path := end[0], end[1]+a.spaceID("lab")
		must(method, path, "")
		must("PUT", "", "{}")
		must("POST", "/out", `{"tuple":["job",1]}`)
		a.refused(method, "/v1/spaces/lab"+path, "", 409, "conflict", "emptied or made anew")
		a.refused(method, "/v1/spaces/lab"+end[1], "", 400, "invalid", "space_id")
		require.Contains(t, must("POST", "/count", `{`+anyJob+`}`), `"waiting":1,`)
	}
}
