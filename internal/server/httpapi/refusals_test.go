package httpapi

import "testing"

// A try that arrives after its caller has been refused looks like any other repeat.
func TestNoTryOfARefusedTakeOrClaimRuns(t *testing.T) {
	for shape, pattern := range map[string]string{"narrow": `["job",{"any":"int"}]`, "open": `[{"any":"string"},{"any":"int"}]`} {
		t.Run(shape, func(t *testing.T) {
			a := startNode(t)
			take, claim := `{"id":"take","pattern":`+pattern+`}`, `{"id":"claim","tag":"v1","pattern":`+pattern+`}`
			requireTag := func(tag string) {
				a.ok("set_bag", `{`+a.version()+`"pattern":["job",{"any":"int"}],"require_tag":"`+tag+`"}`)
			}
			tryBoth := func() {
				a.refused("POST", inDefault+"inp", take, 400, "invalid", "member of a group")
				a.refused("POST", inDefault+"claim", claim, 409, "wrong_tag", "tag")
			}
			a.ok("out", `{"tuples":[["job",1]],"then":["last"]}`)
			requireTag("v2")
			tryBoth()

			a.expect("cancel", `{`+a.pin()+`"pattern":["job",1],"id":"cancel"}`, `{"removed":1}`)
			requireTag("")
			a.ok("out", `{"tuple":["job",2]}`)
			tryBoth()
			a.expect("inp", `{"id":"next","pattern":`+pattern+`}`, `{"tuple":["job",2]}`)
		})
	}
}
