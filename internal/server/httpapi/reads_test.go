package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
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

func TestAClaimOutlastsAReadWhoseShardIsDown(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 2, Shards: 4, Replicas: 1})
	a := firstNodeOf(t, cluster)
	_, body := a.do("GET", "/v1/status", "")
	shards, bagOn := decode[admin.Status](t, body).Shards, map[string]int{}
	for name := range 100 {
		fields := []tuple.Field{{Kind: tuple.Int, Bits: uint64(name)}}
		placement := tuple.Placement{Space: 1, Shards: uint32(len(shards))}
		bagOn[shards[placement.Shard(fields, tuple.AppendSignature(nil, fields))].Replicas[0]] = name
	}
	require.Len(t, bagOn, 2)
	jobs, params := bagOn[a.addr], bagOn[cluster.Addrs()[1]]
	a.ok("out", fmt.Sprintf(`{"tuples":[[%d],[%d]]}`, jobs, params))
	cluster.Kill(1)

	claimed := decode[job](t, a.ok("claim", fmt.Sprintf(`{"pattern":[%d],"reads":[[%d],[%[1]d]],"lease_ms":2000,"timeout_ms":3500}`, jobs, params)))
	require.Equal(t, `[false,null]`, string(claimed.Reads))
	a.expect("finish", fmt.Sprintf(`{"claim":%q}`, claimed.Claim), `{}`)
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
	a.expect("count", `{`+anyJob+`}`, `{"waiting":1,"claimed":2,"parked":0,"delayed":0}`)

	for range 2 {
		a.expect("finish", finish(jobs[0], jobs[1], `,"id":"both"`), `{}`)
	}
	a.refused("POST", inDefault+"finish", finish(jobs[0], jobs[2], `,"id":"both"`), 409, "id_mismatch", "")
	a.expect("count", `{`+anyJob+`}`, `{"waiting":1,"claimed":0,"parked":0,"delayed":0}`)
	a.expect("inp", `{"id":"take","pattern":["result",1],"max":9}`, `{"tuples":[["result",1]]}`)
}
