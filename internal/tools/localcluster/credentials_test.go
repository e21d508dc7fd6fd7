package localcluster_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestAClusterThatCannotTellUsersApartMakesCredentials(t *testing.T) {
	original := *localcluster.CheckOwners
	*localcluster.CheckOwners = func() error { return errors.ErrUnsupported }
	defer func() { *localcluster.CheckOwners = original }()
	options := localcluster.Options{Binary: clustertest.Binary(t), Dir: filepath.Join(t.TempDir(), "data"), MemoryDir: t.TempDir(), Nodes: 1, Shards: 1}
	startAndWrite := func() *localcluster.Cluster {
		cluster, err := localcluster.Start(t.Context(), options)
		require.NoError(t, err)
		t.Cleanup(cluster.Stop)
		client, err := shardline.Connect(t.Context(), cluster.Addrs(), shardline.WithoutEnvironment(), shardline.WithCredentials(cluster.ConnectionFile()))
		require.NoError(t, err)
		require.NoError(t, errors.Join(client.Out(t.Context(), shardline.Tuple{"job"}), client.Close()))
		return cluster
	}

	cluster := startAndWrite()
	first, err := connfile.Read(cluster.ConnectionFile())
	require.NoError(t, err)
	trust, err := first.TLS()
	require.NoError(t, err)
	trust.NextProtos = nil
	stranger := &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}
	reply, err := stranger.Get("https://" + cluster.Addrs()[0] + "/v1/bags")
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
	require.Equal(t, http.StatusUnauthorized, reply.StatusCode)
	cluster.Stop()

	require.NoError(t, os.Rename(options.Dir, options.Dir+"-moved"))
	options.Dir += "-moved"
	cluster = startAndWrite()
	second, err := connfile.Read(cluster.ConnectionFile())
	require.NoError(t, err)
	require.Equal(t, first.Token, second.Token)
	cluster.Stop()

	for _, options.Args = range [][]string{{"--trust-local-users"}, nil} {
		cluster = startAndWrite()
		require.Empty(t, cluster.ConnectionFile())
		cluster.Stop()
	}
}
