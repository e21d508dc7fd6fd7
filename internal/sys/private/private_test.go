package private

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublicPlacesAreFoundBehindLinks(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	at := func(path string) string { return filepath.Join(root, path) }
	require.NoError(t, os.MkdirAll(at("public/theirs/mine"), 0o700))
	require.NoError(t, os.Mkdir(at("own"), 0o700))
	require.NoError(t, os.Chmod(at("public"), 0o777))
	for link, target := range map[string]string{
		"absolute": at("public/theirs/mine"), "own/relative": "../public/theirs/mine", "chain": "own/relative",
		"dangling": "public/theirs/later", "up": "absolute/../mine", "public/theirs/out": at("own"), "through": "public/theirs/out",
		"loop": "loop",
	} {
		require.NoError(t, os.Symlink(target, at(link)))
	}
	for _, path := range []string{"public/theirs/mine", "absolute", "absolute/new/data", "own/relative", "chain", "dangling", "up", "through"} {
		require.Contains(t, partsInPublicPlaces(at(path)), at("public/theirs"), path)
	}
	for _, path := range []string{"own", "loop"} {
		require.Equal(t, partsInPublicPlaces(root), partsInPublicPlaces(at(path)), path)
	}
}

func TestALinkIntoAnotherUsersPublicFolderIsRefused(t *testing.T) {
	root := t.TempDir()
	mine, own := filepath.Join(root, "public/theirs/mine"), filepath.Join(root, "own")
	require.NoError(t, os.MkdirAll(mine, 0o700))
	require.NoError(t, os.Mkdir(own, 0o700))
	require.NoError(t, os.Chmod(filepath.Join(root, "public"), 0o777))
	require.NoError(t, os.Symlink(mine, filepath.Join(own, "data")))
	all, paths := func(string) bool { return true }, []string{filepath.Join(own, "data"), own}
	for _, path := range paths {
		require.NoError(t, Require(path, all))
	}
	if os.Chown(filepath.Dir(mine), os.Geteuid()+1, -1) != nil {
		t.Skip("only root can give a folder away")
	}
	for _, path := range paths {
		require.ErrorContains(t, Require(path, all), "theirs belongs to user")
	}
}
