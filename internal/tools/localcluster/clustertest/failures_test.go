package clustertest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// endedTest runs its cleanup at once.
type endedTest struct {
	testing.TB
	hasFailed bool
	kept      string
}

func (t *endedTest) Cleanup(f func())           { f() }
func (t *endedTest) Failed() bool               { return t.hasFailed }
func (t *endedTest) Logf(_ string, args ...any) { t.kept = args[0].(string) }

func TestOnlyAFailedTestKeepsItsLogsAndRecords(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"node0.log", "requests.tsv.gz", "admin.json"} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(name), 0o600))
	}
	passed, failed := &endedTest{TB: t}, &endedTest{TB: t, hasFailed: true}
	KeepOnFailure(passed, dir)
	KeepOnFailure(failed, dir)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(failed.kept)) })
	require.Empty(t, passed.kept)
	require.FileExists(t, filepath.Join(failed.kept, "..", "..", ".gitignore"))
	require.FileExists(t, filepath.Join(failed.kept, "requests.tsv.gz"))
	require.NoFileExists(t, filepath.Join(failed.kept, "admin.json"))
	log, err := os.ReadFile(filepath.Join(failed.kept, "node0.log"))
	require.NoError(t, err)
	require.Equal(t, "node0.log", string(log))
}
