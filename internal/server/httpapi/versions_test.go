package httpapi

import "testing"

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
