package server

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/server/socket"
)

func TestANodeThatIsSecondsBehindGivesAWholeScrape(t *testing.T) {
	t.Parallel()
	listening, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	port, err := socket.NewPort(listening.(*net.TCPListener), catalog.FirstSpace)
	require.NoError(t, err)
	defer func() { _ = port.Close() }()

	opened := make(chan *loop, 1)
	s := &server{port: port, config: &Config{Listen: listening.Addr().String(), Disk: vfs.NewMem(), MemoryBytes: MinMemoryBytes}}
	s.config.Opened = func() error { opened <- s.loop; return nil }
	node := &s.config.Node
	node.Dir, node.Found, node.Shards, node.Replicas, node.NoteLastSpace = "/node", true, 1, 1, port.Mark
	require.NoError(t, s.config.complete())
	ctx, stop := context.WithCancel(t.Context())
	s.credentials, err = watchCredentials(ctx, "", node.Log)
	require.NoError(t, err)
	var running sync.WaitGroup
	running.Go(func() { _ = s.run(ctx, vfs.NewMem()) }) // A failure shows in the scrapes.
	defer running.Wait()
	defer stop()

	isWhole := func() bool {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.config.Listen+"/metrics", nil)
		request.Header.Set("X-Prometheus-Scrape-Timeout-Seconds", "60")
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer func() { _ = reply.Body.Close() }()
		page, _ := io.ReadAll(reply.Body)
		return strings.Contains(string(page), `shardline_space_claims{space="default"}`)
	}
	require.Eventually(t, isWhole, time.Minute, 10*time.Millisecond)
	(<-opened).Post(func() { time.Sleep(healthTime + time.Second) })
	require.True(t, isWhole())
}
