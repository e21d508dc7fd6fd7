package httpapi

import (
	"net/http"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/valueref"
)

func exerciseValues(a *api) {
	type value struct{ Ref string }
	call := func(method, path, body string) string {
		status, reply := a.do(method, path, body)
		require.Equal(a.t, http.StatusOK, status, "%.200s", reply)
		return reply
	}
	list := func(query string) []value {
		return decode[struct{ Values []value }](a.t, call("GET", inDefault+"values"+query, "")).Values
	}
	pose := strings.Repeat("ATOM.", limits.PieceBytes)
	stored := decode[value](a.t, call("POST", inDefault+"values", pose))
	path := "/v1/values/" + stored.Ref
	require.True(a.t, pose == call("GET", path, ""))
	require.Equal(a.t, []value{stored}, list(""))
	require.Empty(a.t, list("?after="+stored.Ref))
	foreign, err := valueref.Parse(stored.Ref)
	require.NoError(a.t, err)
	foreign.Space++
	a.refused("GET", inDefault+"values?after="+foreign.String(), "", 404, "no_space", "from another space")
	require.Equal(a.t, `{"deleted":true}`, call("DELETE", path, ""))
	require.Equal(a.t, `{"deleted":false}`, call("DELETE", path, ""))
	a.refused("GET", path, "", 404, "no_value", "no such value")
	a.refused("GET", "/v1/values/pose", "", 400, "invalid", "not a reference")

	a.ok("out", `{"tuple":["dock"]}`)
	claim := decode[job](a.t, a.ok("claim", `{"pattern":["dock"],"lease_ms":600000}`)).Claim
	request, err := http.NewRequest("POST", "http://"+a.addr+inDefault+"values", strings.NewReader(pose))
	require.NoError(a.t, err)
	request.Header.Set(claimHeader, claim)
	response, err := http.DefaultClient.Do(request)
	require.NoError(a.t, err)
	require.NoError(a.t, response.Body.Close())
	require.Empty(a.t, list(""))
	a.ok("finish", `{"claim":"`+claim+`"}`)
	require.Len(a.t, list(""), 1)
}
