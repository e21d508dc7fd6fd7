package httpapi

import "testing"

func TestAMemberIsCancelledAndNeverTaken(t *testing.T) {
	a := startNode(t)
	a.ok("out", `{"tuples":[["member"]],"then":["last"]}`)
	for _, take := range []string{"in", "inp"} {
		a.refused("POST", inDefault+take, `{"pattern":["member"],"id":"`+take+`"}`, 400, "invalid", "member of a group")
	}
	a.expect("rdp", `{"pattern":["last"]}`, `{"tuple":null}`)
	a.expect("cancel", `{`+a.pin()+`"pattern":["member"],"id":"c"}`, `{"removed":1}`)
	a.expect("in", `{"pattern":["last"],"id":"last","timeout_ms":30000}`, `{"tuple":["last"]}`)
}
