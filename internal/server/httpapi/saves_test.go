package httpapi

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
)

func TestASaveWhoseClaimEndsDuringItsUploadSaysSo(t *testing.T) {
	a := startNode(t)
	a.ok("out", `{"tuple":["fold"]}`)
	claim := decode[job](t, a.ok("claim", `{"pattern":["fold"],"lease_ms":600000}`)).Claim
	body, upload := io.Pipe()
	request, err := http.NewRequest("POST", "http://"+a.addr+inDefault+"save?serial=1", body)
	require.NoError(t, err)
	request.Header.Set(claimHeader, claim)
	answers := make(chan string, 1)
	go func() {
		var answer []byte
		if response, err := http.DefaultClient.Do(request); err == nil {
			answer, _ = io.ReadAll(response.Body)
			_ = response.Body.Close()
		}
		answers <- string(answer)
	}()

	// No socket holds this much, so the put has begun once it is written.
	_, err = upload.Write(make([]byte, 32<<20))
	require.NoError(t, err)
	a.ok("release", `{"claim":"`+claim+`"}`)
	require.NoError(t, upload.Close())
	require.Contains(t, <-answers, "claim_lost")
}

func exerciseSaves(a *api) {
	defer func() { a.claim = "" }()
	call := func(method, path, body string, want int) string {
		status, reply := a.do(method, inDefault+path, body)
		require.Equal(a.t, want, status, "%.200s", reply)
		return reply
	}
	claimAgain := func() string {
		reply := a.ok("claim", `{"pattern":["fold"],"lease_ms":600000,"tries":1}`)
		a.claim = decode[job](a.t, reply).Claim
		return reply
	}
	a.refused("POST", inDefault+"save?serial=1", "state", 400, "invalid", claimHeader)
	a.refused("GET", inDefault+"saved", "", 400, "invalid", claimHeader)
	a.ok("out", `{"tuple":["fold"]}`)
	require.NotContains(a.t, claimAgain(), "saved")
	require.Contains(a.t, call("GET", "saved", "", 404), "no_value")
	require.Contains(a.t, call("POST", "save", "state", 400), "serial")
	for _, state := range []string{strings.Repeat("ATOM.", limits.PieceBytes), "", "step 7"} {
		call("POST", "save?serial=2&ran_ms=70", state, 200)
		call("POST", "save?serial=2&ran_ms=70", state, 200)
		require.Contains(a.t, call("POST", "save?serial=1", "late", 409), "which is 2")
		a.ok("release", `{"claim":"`+a.claim+`"}`)
		require.Contains(a.t, call("POST", "save?serial=3", "lost", 409), "claim_lost")
		require.Contains(a.t, claimAgain(), `"ran_ms":70}`)
		require.True(a.t, state == call("GET", "saved", "", 200))
	}
	require.Contains(a.t, a.ok("held", `{"pattern":["fold"]}`), `"saved":{"size":6,"ran_ms":70,"age_ms":`)
	a.ok("fail", `{"claim":"`+a.claim+`"}`)
	require.Contains(a.t, a.ok("parked", `{"pattern":["fold"]}`), `"saved":{"size":6,"ran_ms":70}`)
	a.expect("requeue", `{"pattern":["fold"],"afresh":true}`, `{"requeued":1}`)
	require.NotContains(a.t, claimAgain(), "saved")
	a.ok("finish", `{"claim":"`+a.claim+`"}`)
}
