//go:build linux

package scenarios

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/disk"
	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
)

func TestStatusAndMetricsSayWhatHoldsWorkBack(t *testing.T) {
	c := start(t, 3, "--memory=256MiB")
	for _, n := range c.Members {
		n.Set(rig.Conditions{Disk: disk.Condition{SyncDelay: 100 * time.Millisecond}})
	}
	gateway := c.Members[0]
	heavy := c.connect(gateway)
	writing, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 800 {
		writers.Go(func() {
			for large := (shardline.Tuple{"large", make([]byte, 32<<10)}); writing.Err() == nil; {
				assert.NoError(t, heavy.Out(t.Context(), large))
			}
		})
	}
	advice := func() string { return strings.Join(c.status().Advice, " ") }
	metrics := func() string {
		response, err := http.Get("http://" + gateway.Addr() + "/metrics")
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		body, _ := io.ReadAll(response.Body)
		return string(body)
	}
	await := func(text func() string, pattern string, isWanted bool) {
		for deadline := time.Now().Add(time.Minute); regexp.MustCompile(pattern).MatchString(text()) != isWanted; c.out("light") {
			require.True(t, time.Now().Before(deadline), "%s in %s", pattern, text())
		}
	}
	await(advice, `Holding work back: `+gateway.Addr()+`.* calls wait for the (disks|processors)`, true)
	await(advice, `fill their share of its --memory`, true)
	await(metrics, `shardline_held_back_calls\{class="plain",resource="\w+"\} [1-9]`, true)
	stop()
	writers.Wait()
	await(advice, `Holding work back`, false)
}
