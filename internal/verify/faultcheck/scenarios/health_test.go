//go:build linux

package scenarios

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/network"
	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
)

func TestHTTPWaitersOnACutOffNodeAreToldWhatIsKnown(t *testing.T) {
	c := start(t, 3)
	stranded := c.Members[0]
	answers := map[string]chan string{}
	for _, request := range []string{"rd", "claim", `in ,"id":"named"`} {
		op, keys, _ := strings.Cut(request, " ")
		answer := make(chan string, 1)
		answers[request] = answer
		go func() {
			url := "http://" + stranded.Addr() + "/v1/spaces/default/" + op
			response, err := (&http.Client{Timeout: time.Minute}).Post(url, "", strings.NewReader(`{"pattern":["awaited"]`+keys+"}"))
			if err != nil {
				answer <- err.Error()
				return
			}
			defer func() { _ = response.Body.Close() }()
			body, _ := io.ReadAll(response.Body)
			answer <- response.Status + string(body)
		}()
	}
	c.awaitWaiters(3)
	c.Network.Cut(rig.Hosts(stranded), rig.Hosts(c.Others(stranded)...))
	require.Regexp(t, `^503.*"unavailable".*cut off`, <-answers["rd"])
	require.Regexp(t, `^504.*"outcome_unknown".*cut off`, <-answers[`in ,"id":"named"`])
	// A claim without a name waits by reservation, so its node knows that it has taken nothing.
	require.Regexp(t, `^503.*"unavailable".*cut off`, <-answers["claim"])
}

func TestAWorkerLeavesASlowNodeWithItsClaim(t *testing.T) {
	c := start(t, 3)
	c.out("job", 1)
	claim, err := c.client.Claim(c.inTime(), anyJob, shardline.WithLease(time.Second))
	require.NoError(t, err)
	slow := c.At(c.client.Addr())
	c.Network.Set(rig.Hosts(slow), rig.Hosts(c.Others(slow)...), network.State{Delay: 150 * time.Millisecond})
	hasLeft := func() bool {
		addr := c.client.Addr()
		return addr != "" && addr != slow.Addr() && strings.Contains(strings.Join(c.status().Advice, " "), "Slow: "+slow.Addr())
	}
	for deadline := time.Now().Add(time.Minute); !hasLeft(); c.out("traffic") {
		require.True(t, time.Now().Before(deadline), "the worker is still on the slow node")
	}
	require.NoError(t, claim.Finish(c.inTime(), shardline.Effects{}))
}
