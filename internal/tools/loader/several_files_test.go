package loader

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/tabular"
)

func TestAFileThatWasReplacedAfterItWasListedIsNotRead(t *testing.T) {
	listed := saveCopies(t, "CCO\n", "a.smi")[0]
	s, err := newSource(listed)
	require.NoError(t, err)
	require.NoError(t, os.Rename(saveCopies(t, "c1ccccc1\n", "b.smi")[0], listed))
	_, err = s.open(t.Context(), nil)
	require.ErrorIs(t, err, tabular.ErrChanged)
}

func TestHeadersAreLinedUpAfterALoadWithoutOne(t *testing.T) {
	l := newLab(t, startSpace(t))
	l.mustLoad(l.save("trial.csv", "p,q\n"), Options{Options: tabular.Options{Header: new(false)}})
	l.mustLoad(l.save("a.csv", "from,to\n"+strings.Repeat("x,y\n", 2)), header())
	l.mustLoad(l.save("b.csv", "to,from\nv,w\n"), header())
	require.Equal(t, map[string][]uint64{"p": {0}, "x": {1, 2}, "w": {3}}, l.jobs(tuple.String))
}
