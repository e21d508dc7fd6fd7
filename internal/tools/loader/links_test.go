package loader

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPatternDoesNotPassOverABrokenLinkToAFolder(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.MkdirAll(root+"/a/in", 0o700))
	require.NoError(t, os.WriteFile(root+"/a/in/x.smi", nil, 0o600))
	require.NoError(t, os.Symlink("unmounted", root+"/b"))
	for _, pattern := range []string{"*/*/*.smi", "{a,b}/in/*.smi", "{a/in,b/in}/x.smi", "**/*.smi"} {
		require.ErrorContains(t, new(listing).addMatches(t.Context(), root+"/"+pattern), "/b is a link to nothing", pattern)
	}
	require.NoError(t, os.Symlink("gone", root+"/a.log"))
	var found listing
	require.NoError(t, found.addMatches(t.Context(), root+"/{a,c}*/in/*.smi"))
	require.Equal(t, []string{root + "/a/in/x.smi"}, found.files)
}

func TestABrokenLinkWithADotInItsNameMayBeAFolder(t *testing.T) {
	for _, name := range []string{"zinc-22.2", "zinc.v2", "2024.parquet"} {
		root := t.TempDir()
		require.NoError(t, os.Mkdir(root+"/a", 0o700))
		require.NoError(t, os.WriteFile(root+"/a/x.smi", nil, 0o600))
		require.NoError(t, os.Symlink("unmounted", root+"/"+name))
		require.ErrorContains(t, new(listing).addMatches(t.Context(), root+"/*/*.smi"), name+" is a link to nothing")
	}
}
