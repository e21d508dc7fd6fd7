package httpapi

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// BenchmarkOutAndIn writes and takes batches of tuples through one node of three.
func BenchmarkOutAndIn(b *testing.B) {
	cluster := clustertest.Start(b, localcluster.Options{Nodes: 3})
	client := http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	post := func(b *testing.B, operation, body string) {
		response, err := client.Post("http://"+cluster.Addrs()[0]+inDefault+operation, "application/json", strings.NewReader(body))
		if err != nil {
			b.Error(err)
			return
		}
		defer func() { _ = response.Body.Close() }()
		if _, err := io.Copy(io.Discard, response.Body); err != nil || response.StatusCode != http.StatusOK {
			b.Error(response.Status, err)
		}
	}
	for _, load := range []struct{ clients, batch int }{{1, 1}, {256, 1}, {1, 10_000}} {
		const result = `["result",123456,7,-7.53125]`
		out := `{"tuples":[` + strings.Repeat(result+",", load.batch-1) + result + `]}`
		in := fmt.Sprintf(`{"id":"%%s","pattern":["result",{"any":"int"},{"any":"int"},{"any":"float"}],"max":%d}`, load.batch)
		b.Run(fmt.Sprintf("clients=%d/batch=%d", load.clients, load.batch), func(b *testing.B) {
			var started atomic.Int64
			var clients sync.WaitGroup
			for range load.clients {
				clients.Go(func() {
					for started.Add(1) <= int64(b.N) {
						post(b, "out", out)
						post(b, "in", fmt.Sprintf(in, rand.Text()))
					}
				})
			}
			clients.Wait()
			b.ReportMetric(float64(2*b.N*load.batch)/b.Elapsed().Seconds(), "tuple-ops/s")
		})
	}
}
