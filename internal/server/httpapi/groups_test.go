package httpapi

import "testing"

// The pool's sessions stay connected, so a take that is not confirmed would hold the last job back for good.
func TestAMemberThatReachesItsCallerLetsItsGroupGoOn(t *testing.T) {
	a := startNode(t)
	for _, removal := range []string{"in", "inp", "cancel"} {
		a.ok("out", `{"tuples":[["member"]],"then":["last"]}`)
		a.ok(removal, `{"pattern":["member"]}`)
		a.expect("in", `{"pattern":["last"],"timeout_ms":30000}`, `{"tuple":["last"]}`)
	}
}
