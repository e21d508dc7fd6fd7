package upgrade

import (
	"crypto/tls"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/server/auth"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// upgradeFlagsAndTokens checks what an old release leaves for the starts after the upgrade: a revocation by
// name, which must spare later credentials, and flags that 0.1 has changed without their checksum.
func upgradeFlagsAndTokens(t *testing.T, from release, released, present string) {
	f := newFleet(t, released)
	old, fresh := auth.Folder(t.TempDir()), auth.Folder(t.TempDir())
	createCredentials(t, released, old)
	trusted := readTLS(t, old)
	f.Cluster = clustertest.Start(t, localcluster.Options{
		Binary: f.installed, Nodes: 1, Shards: 1, TLS: trusted, Args: []string{"--credentials", old.Path(auth.NodeFile)},
	})
	t.Setenv("SHARDLINE_CREDENTIALS", old.Path(auth.AdminFile))
	f.mustRun(released, "token", "revoke", "worker")
	f.Kill(0)
	if from.version == wire.Version1 {
		require.NoError(t, os.WriteFile(filepath.Join(f.DataDir(0), "flags.sum"), []byte("0123456789abcdef\n"), 0o600))
	}

	f.install(present)
	require.NoError(t, f.Restart(t.Context(), 0))
	f.awaitLatestVersion(present)
	f.requireRefusal("token", present, "out", `("job", 1)`, "--credentials", old.Path(auth.WorkerFile))

	f.Kill(0)
	createCredentials(t, present, fresh)
	require.NoError(t, os.Rename(fresh.Path(auth.NodeFile), old.Path(auth.NodeFile)))
	trusted.RootCAs = readTLS(t, fresh).RootCAs // The cluster's probes share this configuration.
	require.NoError(t, f.Restart(t.Context(), 0))
	require.NoError(t, f.WaitReady(t.Context()))
	f.mustRun(present, "out", `("job", 1)`, "--credentials", fresh.Path(auth.WorkerFile))
}

func createCredentials(t *testing.T, program string, folder auth.Folder) {
	output, err := exec.Command(program, "credentials", "create", string(folder)).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func readTLS(t *testing.T, folder auth.Folder) *tls.Config {
	file, err := connfile.Read(folder.Path(auth.AdminFile))
	require.NoError(t, err)
	config, err := file.TLS()
	require.NoError(t, err)
	return config
}
