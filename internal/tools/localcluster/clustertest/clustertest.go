// Package clustertest gives tests a throwaway cluster of real processes.
package clustertest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
)

const (
	startTimeout = time.Minute
	logTailBytes = 8 << 10
)

// build keeps one binary per checkout in the user's cache. `go build` leaves it
// alone when it is up to date, so the test packages share one link.
var build = sync.OnceValues(func() (string, error) {
	module, err := goMod()
	if err != nil {
		return "", fmt.Errorf("go env: %w", err)
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(cache, "shardline-test", fmt.Sprintf("%.8x", sha256.Sum256(module)))
	// `faultcheck plant` names its bug's overlay here. That program must not replace the one that other tests share.
	overlay := os.Getenv("SHARDLINE_TEST_OVERLAY")
	if overlay != "" {
		dir = filepath.Join(filepath.Dir(overlay), "program")
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer func() { _ = lock.Close() }()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	binary := filepath.Join(dir, "shardline")
	command := exec.Command("go", "build", "-buildvcs=false", "-pgo=off", "-overlay="+overlay, "-o", binary, "github.com/shardline/shardline/cmd/shardline")
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return binary, nil
})

// Binary returns the path of the shardline program, built from this checkout.
func Binary(t testing.TB) string {
	t.Helper()
	binary, err := build()
	require.NoError(t, err)
	// Looking at the file makes `go test` drop a cached result when the program changes.
	_, err = os.Stat(binary)
	require.NoError(t, err)
	return binary
}

// Start runs a cluster until the test ends, and shows and keeps the nodes' logs if it failed.
// It fills in Binary, Dir and MemoryDir.
func Start(t testing.TB, o localcluster.Options) *localcluster.Cluster {
	t.Helper()
	o.Open = true
	if o.Binary == "" {
		o.Binary = Binary(t)
	}
	if o.Dir == "" {
		o.Dir = t.TempDir()
	}
	if o.MemoryDir == "" {
		o.MemoryDir = filepath.Join(o.Dir, "memory")
	}
	KeepOnFailure(t, o.Dir)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, o)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Stop()
		if !t.Failed() {
			return
		}
		for i := range cluster.Addrs() {
			log, _ := os.ReadFile(cluster.LogPath(i)) // a test may have removed it
			t.Logf("node %d:\n%s", i, log[max(0, len(log)-logTailBytes):])
		}
	})
	return cluster
}
