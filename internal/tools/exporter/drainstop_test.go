package exporter

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// drainBeside starts a drain of two bags, and calls slip once it has written the first.
func (b bench) drainBeside(name string, slip func(interrupt func())) error {
	b.out(name, 1, -7.5)
	b.out(name, 2, -11)
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	e, slipped := b.export(name, tuple.Int, tuple.Float), false
	e.Progress = func(tuples uint64, _ uint8) {
		if tuples > 0 && !slipped {
			slipped = true
			slip(cancel)
		}
	}
	_, err := e.Drain(ctx, b.path, "cluster")
	return err
}

func TestADrainKeepsItsPlaceWhenItsFilesAreDeleted(t *testing.T) {
	b := newBench(t)
	for _, slip := range []string{"files", "files and interrupt", "state and interrupt", "working folder", "files and another drain"} {
		t.Run(slip, func(t *testing.T) {
			b, folder := bench{t, b.space, "r.csv"}, t.TempDir()
			t.Chdir(folder)
			err := b.drainBeside(slip, func(interrupt func()) {
				require.NoError(t, os.Remove(b.path+stateSuffix))
				if !strings.HasPrefix(slip, "state") {
					require.NoError(t, os.Remove(b.path))
				}
				switch {
				case strings.HasSuffix(slip, "interrupt"):
					interrupt()
				case strings.HasSuffix(slip, "folder"):
					require.NoError(t, os.Remove(folder))
				case strings.HasSuffix(slip, "drain"):
					require.NoError(t, os.WriteFile(b.path, nil, 0o600))
				}
			})
			require.ErrorAs(t, err, &Unfinished{})
			t.Chdir(folder)
			for _, name := range []string{b.path, b.path + stateSuffix} {
				kept, _ := filepath.Glob(name + ".set-aside-*")
				for _, aside := range kept {
					require.ErrorContains(t, err, aside)
					require.NoError(t, os.Rename(aside, name))
				}
			}
			require.True(t, HasUnfinishedDrain(b.path))
			_, err = b.export(slip, tuple.Int, tuple.Float).Drain(t.Context(), b.path, "cluster")
			require.NoError(t, err)
			require.ElementsMatch(t, []string{slip + ",1,-7.5", slip + ",2,-11", ""}, strings.Split(contents(t, b.path)[0], "\n"))
		})
	}
}

func TestADrainAdmitsWhatItCouldNotKeep(t *testing.T) {
	b := newBench(t)
	err := b.drainBeside("cut", func(func()) { require.NoError(t, os.Truncate(b.path, 0)) })
	require.ErrorAs(t, err, &Flawed{})
	require.ErrorContains(t, err, "rows are lost")

	b.path = filepath.Join(t.TempDir(), "r.csv")
	err = b.drainBeside("blocked", func(func()) {
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Dir(b.path)), os.WriteFile(filepath.Dir(b.path), nil, 0o600)))
	})
	require.ErrorAs(t, err, &Flawed{})
	require.ErrorContains(t, err, "on their way are lost")
}
