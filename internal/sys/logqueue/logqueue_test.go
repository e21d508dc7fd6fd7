package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func noteGap(out io.Writer, lines int) { _, _ = fmt.Fprintf(out, "%d dropped\n", lines) }

func TestAWriteHasBeenPassedOnWhenItReturns(t *testing.T) {
	var out strings.Builder
	_, _ = io.WriteString(New(&out, time.Minute, noteGap), "last words\n")
	require.Equal(t, "last words\n", out.String())
}

func TestAStalledReaderCostsOneWaitAndIsToldWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		w, began := New(pipe, time.Second, noteGap), time.Now()
		line := strings.Repeat("x", queueBytes/4-1) + "\n"
		for range 7 {
			_, _ = io.WriteString(w, line)
		}
		require.Equal(t, time.Second, time.Since(began))
		require.False(t, w.Flush(time.Second))

		go func() {
			w.Flush(time.Hour)
			_, _ = io.WriteString(w, "later\n")
			_ = pipe.Close()
		}()
		read, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, "1111"+"3 dropped\nlater\n", strings.ReplaceAll(string(read), line, "1"))
	})
}
