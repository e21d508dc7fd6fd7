package savefile

import (
	"archive/tar"
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func write(t *testing.T, path, content string) string {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o750))
	return path
}

func roundTrip(t *testing.T, path string) string {
	var state bytes.Buffer
	require.NoError(t, Pack(&state, path))
	back := filepath.Join(t.TempDir(), "saved")
	back, err := Unpack(&state, back, back)
	require.NoError(t, err)
	return back
}

func TestAFileComesBackAsItWas(t *testing.T) {
	var archive bytes.Buffer
	require.NoError(t, tar.NewWriter(&archive).WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: "run/"}))
	for _, content := range []string{"", "step 7", root, archive.String()} {
		back, err := os.ReadFile(roundTrip(t, write(t, t.TempDir()+"/state", content)))
		require.NoError(t, err)
		require.Equal(t, content, string(back))
	}
}

func TestAFolderComesBackAsItWas(t *testing.T) {
	folder, long := t.TempDir(), "é/"+strings.Repeat("n", 200)
	before, _ := os.Stat(write(t, filepath.Join(folder, long), "deep"))
	require.NoError(t, os.Mkdir(folder+"/empty", 0o700))
	require.NoError(t, os.Symlink(long, folder+"/latest"))
	back := roundTrip(t, folder)
	require.DirExists(t, back+"/empty")
	link, _ := os.Readlink(back + "/latest")
	content, _ := os.ReadFile(back + "/latest")
	after, err := os.Stat(back + "/latest")
	require.NoError(t, err)
	require.Equal(t, []any{long, "deep", before.Mode(), before.ModTime()}, []any{link, string(content), after.Mode(), after.ModTime()})
	require.DirExists(t, roundTrip(t, t.TempDir()))
}

type writerFunc func()

func (f writerFunc) Write(p []byte) (int, error) { f(); return len(p), nil }

func TestWhatCannotBeSavedIsRefused(t *testing.T) {
	folder := t.TempDir()
	path, size := write(t, folder+"/state", "1"), 1
	grow := writerFunc(func() { size++; write(t, path, strings.Repeat("2", size)) })
	require.ErrorContains(t, Pack(grow, path), "changed while")
	require.ErrorContains(t, Pack(grow, folder), "changed while")
	require.ErrorIs(t, Pack(io.Discard, folder+"/none"), os.ErrNotExist)
	require.NoError(t, syscall.Mkfifo(folder+"/pipe", 0o600))
	require.ErrorContains(t, Pack(io.Discard, folder), "neither a file nor a folder")
}

func TestAFolderStaysInItsPlace(t *testing.T) {
	outer := t.TempDir()
	for _, entries := range [][]tar.Header{
		{{Name: root + "../stray"}},
		{{Typeflag: tar.TypeSymlink, Name: root + "link", Linkname: outer}, {Name: root + "link/stray"}},
	} {
		var state bytes.Buffer
		folder := NewFolder(&state)
		for _, entry := range entries {
			require.NoError(t, folder.archive.WriteHeader(&entry))
		}
		require.NoError(t, folder.Close())
		_, err := Unpack(&state, "", outer+"/saved")
		require.Error(t, err)
		require.NoFileExists(t, outer+"/stray")
	}
}

func TestAFolderIsRefusedIfItChangesBetweenItsFiles(t *testing.T) {
	for _, change := range []string{"/a", "/added"} {
		folder, writes := t.TempDir(), 0
		write(t, folder+"/a", "1")
		write(t, folder+"/z", "1")
		var count int
		require.NoError(t, Pack(writerFunc(func() { count++ }), folder))
		require.ErrorContains(t, Pack(writerFunc(func() {
			if writes++; writes == count*2/3 { // The first file has been copied.
				write(t, folder+change, "22")
			}
		}), folder), "changed while")
	}
}

func TestNamesNeedNotBeText(t *testing.T) {
	folder := t.TempDir()
	if os.Mkdir(folder+"/\xff", 0o700) != nil {
		t.Skip("this file system takes only UTF-8")
	}
	write(t, folder+"/\xff/\xe9", "1")
	require.FileExists(t, roundTrip(t, folder)+"/\xff/\xe9")
}

func unpackCrafted(t *testing.T, entries ...tar.Header) (folder string, err error) {
	var state bytes.Buffer
	crafted := NewFolder(&state)
	for _, entry := range entries {
		entry.Name = root + entry.Name
		require.NoError(t, crafted.archive.WriteHeader(&entry))
	}
	require.NoError(t, crafted.Close())
	return Unpack(&state, "", t.TempDir())
}

func link(name, target string) tar.Header {
	return tar.Header{Typeflag: tar.TypeSymlink, Name: name, Linkname: target}
}

func TestAFileKeepsItsModeWhateverTheUmask(t *testing.T) {
	folder, err := unpackCrafted(t, tar.Header{Name: "tool", Mode: 0o777})
	require.NoError(t, err)
	info, err := os.Stat(folder + "/tool")
	require.NoError(t, err)
	require.EqualValues(t, 0o777, info.Mode().Perm())
}

func TestTheFirstOfTwoEntriesStands(t *testing.T) {
	folder, err := unpackCrafted(t, tar.Header{Name: "latest", Mode: 0o600}, link("latest", "7"))
	require.NoError(t, err)
	info, err := os.Lstat(folder + "/latest")
	require.NoError(t, err)
	require.True(t, info.Mode().IsRegular())
}

func TestOnlyLinksWithinANamedFolderMayLeadOut(t *testing.T) {
	outside, names := t.TempDir(), []string{"run/deep/state", "log", "run"}
	for name, isAllowed := range map[string]bool{"run/input": true, "log": false, "other": false, "run": false, "run/deep": false} {
		for _, target := range []string{outside, outside + "/new"} {
			folder, err := unpackCrafted(t, link(name, target))
			require.NoError(t, err)
			require.Equal(t, isAllowed, CheckLinks(folder, names) == nil, "%s to %s", name, target)
		}
	}
	folder, err := unpackCrafted(t, link("run/input", outside), link("log", "run/input"))
	require.NoError(t, err)
	require.ErrorContains(t, CheckLinks(folder, names), "leads out")
}
