package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAClaimBringsEveryKindOfRead(t *testing.T) {
	a := startNode(t)
	large := `["large","` + strings.Repeat("x", 100_000) + `"]`
	a.ok("out", `{"tuples":[["job",1],["job",2],["job",1],["param",1,"one"],["open",5],`+large+`]}`)
	body := `{` + anyJob + `,"max":3,"id":"c","reads":[["param",{"field":1},{"any":"string"}],[{"any":"string"},5],` + large + `]}`
	expect := func(params ...string) {
		claims := decode[struct{ Claims []job }](t, a.ok("claim", body)).Claims
		require.Len(t, claims, len(params))
		for i, param := range params {
			require.Equal(t, `[`+param+`,["open",5],`+large+`]`, string(claims[i].Reads))
		}
	}
	expect(`["param",1,"one"]`, `null`, `["param",1,"one"]`)

	a.ok("out", `{"tuple":["param",2,"two"]}`)
	expect(`["param",1,"one"]`, `["param",2,"two"]`, `["param",1,"one"]`) // the retry reads afresh
	a.refused("POST", inDefault+"claim", strings.Replace(body, `"param"`, `"other"`, 1), 409, "id_mismatch", "")
}

func TestClaimsAreFinishedOrRefusedTogether(t *testing.T) {
	a := startNode(t)
	a.ok("out", `{"tuples":[["job",1],["job",2],["job",3]]}`)
	jobs := decode[struct{ Claims []job }](t, a.ok("claim", `{`+anyJob+`,"max":3}`)).Claims
	finish := func(first, second job, rest string) string {
		return fmt.Sprintf(`{"claims":[%q,%q],"tuples":[["result",1]]%s}`, first.Claim, second.Claim, rest)
	}
	a.ok("release", fmt.Sprintf(`{"claim":%q}`, jobs[2].Claim))
	a.refused("POST", inDefault+"finish", finish(jobs[0], jobs[2], ""), 409, "claim_lost", "")
	a.refused("POST", inDefault+"finish", finish(jobs[0], jobs[1], `,"updates":[{"kind":"add","pattern":["n",{"any":"int"}],"field":1,"delta":1}]`),
		400, "invalid", "initial")
	a.expect("count", `{`+anyJob+`}`, `{"waiting":1,"claimed":2,"parked":0}`)

	for range 2 {
		a.expect("finish", finish(jobs[0], jobs[1], `,"id":"both"`), `{}`)
	}
	a.refused("POST", inDefault+"finish", finish(jobs[0], jobs[2], `,"id":"both"`), 409, "id_mismatch", "")
	a.expect("count", `{`+anyJob+`}`, `{"waiting":1,"claimed":0,"parked":0}`)
	a.expect("inp", `{"pattern":["result",1],"max":9}`, `{"tuples":[["result",1]]}`)
}
