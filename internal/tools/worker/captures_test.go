package worker

import (
	"context"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/progress"
)

// noSaves is a cluster that must hear of no save.
type noSaves struct{ progress.Cluster }

func (noSaves) CheckSaves() error { return nil }

func TestAStopWithinTheGraceTakesNothingBack(t *testing.T) {
	unstopped, stop := context.WithCancel(t.Context())
	run := progress.NewSaver(noSaves{}).Run(progress.Claim{}, progress.Start{SignalGrace: time.Hour, Unstopped: unstopped})
	c := captures{progress: func() (permit, error) { return permit{run, math.MaxInt64}, nil }}
	c.keepWhole(progress.Bytes([]byte("older")))
	require.NoError(t, c.take(strings.NewReader("in place"), false))
	c.takeBack()
	stop()
	require.NoError(t, run.Flush(t.Context()))
}

func TestOutputThatWasNeverCollectedCountsAsPrinted(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	_, err = writer.WriteString("a result")
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	output := &cappedOutput{pipe: reader}
	output.close()
	require.True(t, output.hasPrinted())
}
