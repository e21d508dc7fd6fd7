package exporter

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func openWith(t *testing.T, content string) (f *drainFile, path string) {
	path = filepath.Join(t.TempDir(), "out.csv")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	f, err := openDrainFile(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.file.Close()) })
	return f, path
}

func contents(t *testing.T, paths ...string) (all []string) {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		all = append(all, string(content))
	}
	return all
}

func TestAReplayCutsOnlyItsOwnBytes(t *testing.T) {
	for rest, aside := range map[string][]string{
		"": nil, "b": nil, "b\nc": nil, "b\nc\n": nil, "b\x00\x00\x00\x00\x00": nil, "b\nx\n": {"x\n"}, "b\nc\nx\n": {"x\n"}, "x": {"x"},
	} {
		f, path := openWith(t, "a\n"+rest)
		f.returnTo(2)
		for _, row := range []string{"b\n", "c\n"} {
			_, err := io.WriteString(f, row)
			require.NoError(t, err)
			require.NoError(t, f.sync())
		}
		require.NoError(t, f.cutRest(nil))
		require.Equal(t, []string{"a\nb\nc\n"}, contents(t, path), "%q", rest)
		require.Equal(t, aside, contents(t, f.setAside...), "%q", rest)
	}
}

func TestADrainStopsWhenItsFileIsGone(t *testing.T) {
	f, path := openWith(t, "a\n")
	require.NoError(t, os.Rename(path, path+".1"))
	require.ErrorContains(t, f.sync(), "was moved")

	f, path = openWith(t, "a\n")
	require.NoError(t, os.Truncate(path, 0))
	require.ErrorContains(t, f.sync(), "was cut short")

	f, path = openWith(t, "a\n")
	require.NoError(t, os.Remove(path))
	require.ErrorContains(t, f.sync(), "was deleted or replaced")
	require.Equal(t, []string{"a\n"}, contents(t, f.setAside...))
}

func TestALinkToAnOpenFileIsNoStream(t *testing.T) {
	f, path := openWith(t, "a\n")
	require.NoError(t, os.Symlink(path, path+".link"))
	require.Nil(t, openedAs(path+".link"))
	require.NoError(t, os.Symlink(fmt.Sprint("/dev/fd/", f.file.Fd()), path+".stream"))
	require.NotNil(t, openedAs(path+".stream"))
}
