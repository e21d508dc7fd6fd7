//go:build linux

package scenarios

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestSixThousandClientsReturnToARestartedNode(t *testing.T) {
	const crowd, memoryKiB = 6000, 1 << 20
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	credentials := filepath.Join(t.TempDir(), "credentials")
	output, err := exec.Command(clustertest.Binary(t), "credentials", "create", credentials, "--addr", "127.0.0.1:7400").CombinedOutput()
	require.NoError(t, err, "%s", output)
	file, err := connfile.Read(filepath.Join(credentials, "admin.json"))
	require.NoError(t, err)
	tls, err := file.TLS()
	require.NoError(t, err)
	nodes := clustertest.Start(t, localcluster.Options{Shards: shards, TLS: tls, Args: []string{"--credentials", filepath.Join(credentials, "node.json")}})
	connect := func(node int) (*shardline.Client, error) {
		return shardline.Connect(ctx, nodes.Addrs()[node:][:1], shardline.WithFixedAddrs(), shardline.WithTLS(tls), shardline.WithToken(file.Token))
	}

	var arrivals, workers errgroup.Group
	arrivals.SetLimit(32)
	for range crowd {
		arrivals.Go(func() error {
			worker, err := connect(0)
			if err != nil {
				return err
			}
			workers.Go(func() error {
				defer func() { _ = worker.Close() }()
				_, err := worker.In(ctx, anyJob)
				return err
			})
			return nil
		})
	}
	require.NoError(t, arrivals.Wait())
	operator, err := connect(1)
	require.NoError(t, err)
	defer func() { _ = operator.Close() }()
	before, err := operator.Status(ctx)
	require.NoError(t, err)

	restarted := time.Now()
	require.NoError(t, nodes.Restart(ctx, 0))
	jobs := make([]shardline.Tuple, crowd)
	for i := range jobs {
		jobs[i] = shardline.Tuple{"job", i}
	}
	require.NoError(t, operator.OutMany(ctx, jobs))
	require.NoError(t, workers.Wait())
	t.Logf("all were served %v after the restart", time.Since(restarted))

	after, err := operator.Status(ctx)
	require.NoError(t, err)
	for i, shard := range after.Shards {
		const failoverAndReturn = 3
		require.LessOrEqual(t, shard.Term, before.Shards[i].Term+failoverAndReturn, "elections of shard %d", i)
	}
	require.Less(t, peakKiB(t, nodes.PID(0)), memoryKiB)
}

func peakKiB(t *testing.T, pid int) (size int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(t, err)
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(peak, &size)
	require.NoError(t, err)
	return size
}
