// Package s3test gives tests a real S3 server on loopback, SeaweedFS, behind proxies that inject faults.
package s3test

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
)

// The server's only keys, and its only bucket.
const (
	accessKey, secretKey = "fake-access-key", "fake-secret-key"
	bucket, region       = "lab", "us-east-1"
)

// Server is a running SeaweedFS.
type Server struct {
	addr    string
	client  *minio.Client
	folders atomic.Int64
}

// Start runs a server until the test ends. Without the program it skips the test, or in CI fails it.
func Start(t *testing.T) *Server {
	program, err := exec.LookPath("weed")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("the tests of buckets need SeaweedFS's weed on the PATH; .ci/run installs it")
	}
	require.NoError(t, err)
	dir := t.TempDir()
	keys := filepath.Join(dir, "keys.json")
	require.NoError(t, os.WriteFile(keys, fmt.Appendf(nil, `{"identities": [{"name": "test", "actions": ["Admin", "Read", "List", "Write"],
		"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, accessKey, secretKey), 0o600))
	args := []string{
		"-logtostderr", "server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.raftHashicorp",
		"-master.electionTimeout=200ms", "-master.heartbeatInterval=100ms", "-master.volumeSizeLimitMB=1024", "-volume.max=100", "-volume.minFreeSpace=0",
		"-filer.localSocket=" + dir + "/f", "-s3", "-s3.config=" + keys, "-s3.localSocket=" + dir + "/s", "-s3.port.iceberg=0",
	}
	s := &Server{}
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{"port.grpc", "port"} {
			s.addr, err = localcluster.FreeAddr() // The last is that of S3.
			require.NoError(t, err)
			args = append(args, fmt.Sprintf("-%s.%s=%d", service, flag, netip.MustParseAddrPort(s.addr).Port()))
		}
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	require.NoError(t, err)
	weed := exec.CommandContext(t.Context(), program, args...)
	weed.Dir, weed.Stdout, weed.Stderr, weed.Env = dir, log, log, []string{"HOME=" + dir}
	require.NoError(t, weed.Start())
	running, ended := context.WithCancel(context.Background())
	go func() {
		defer ended()
		_, _ = weed.Wait(), log.Close() // It is killed when the test ends.
	}()
	t.Cleanup(func() { <-running.Done() })
	s.client, err = minio.New(s.addr, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1})
	require.NoError(t, err)
	for deadline, ticks := time.Now().Add(2*time.Minute), time.Tick(50*time.Millisecond); ; <-ticks {
		_ = s.client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}) // The write shows whether it exists.
		if _, err = s.client.PutObject(t.Context(), bucket, "ready", bytes.NewReader(make([]byte, 1<<16)), 1<<16, minio.PutObjectOptions{}); err == nil {
			return s
		}
		if time.Now().After(deadline) || running.Err() != nil {
			text, _ := os.ReadFile(log.Name())
			t.Fatalf("the S3 server did not start: %v\n%s", err, text)
		}
	}
}

// Folder returns the URL of a new folder, without a last slash.
func (s *Server) Folder() string { return fmt.Sprintf("s3://%s/test%d", bucket, s.folders.Add(1)) }

func keyOf(url string) string { return strings.TrimPrefix(url, "s3://"+bucket+"/") }

// Put writes an object, past any proxy.
func (s *Server) Put(t *testing.T, url, content string) {
	_, err := s.client.PutObject(t.Context(), bucket, keyOf(url), strings.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
	require.NoError(t, err)
}

// Get reads an object, past any proxy.
func (s *Server) Get(t *testing.T, url string) string {
	object, err := s.client.GetObject(t.Context(), bucket, keyOf(url), minio.GetObjectOptions{})
	require.NoError(t, err)
	var content bytes.Buffer
	_, err = content.ReadFrom(object)
	require.NoError(t, err)
	return content.String()
}

// Remove deletes an object, past any proxy.
func (s *Server) Remove(t *testing.T, url string) {
	require.NoError(t, s.client.RemoveObject(t.Context(), bucket, keyOf(url), minio.RemoveObjectOptions{}))
}

// List returns the names of the objects in and below a folder, past any proxy.
func (s *Server) List(t *testing.T, folder string) (names []string) {
	prefix := keyOf(folder) + "/"
	for object := range s.client.ListObjectsIter(t.Context(), bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		require.NoError(t, object.Err)
		if !strings.HasSuffix(object.Key, "/") {
			names = append(names, strings.TrimPrefix(object.Key, prefix))
		}
	}
	return names
}

// Env returns variables that give a program fake keys and an endpoint, and hide the user's own settings and any role from it.
func Env(endpoint string) []string {
	env := []string{
		"AWS_ENDPOINT_URL_S3=" + endpoint, "AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey, "AWS_REGION=" + region,
		"AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull, "AWS_EC2_METADATA_DISABLED=true",
	}
	var cleared []string
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			cleared = append(cleared, name+"=")
		}
	}
	return append(cleared, env...)
}
