package server_test

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

func TestNodesAndWorkersOutliveTheReaderOfTheirLog(t *testing.T) {
	for name, harm := range map[string]func(reader, writer *os.File) error{
		"gone": func(reader, _ *os.File) error { return reader.Close() },
		"stalled": func(_, writer *os.File) error {
			err := writer.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
			_, _ = writer.Write(make([]byte, 4<<20)) // It times out with the pipe full.
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			reader, log, err := os.Pipe()
			require.NoError(t, err)
			t.Cleanup(func() { _, _ = reader.Close(), log.Close() })
			require.NoError(t, harm(reader, log))

			addr := f.freeAddr()
			node := f.command("serve", "--data", t.TempDir(), "--memory-dir", t.TempDir(), "--listen", addr, "--found", "--replicas", "1", "--shards", "1")
			node.Stderr = log
			f.background(node)
			f.awaitReady(addr)
			status, answer := f.request(addr, "/v1/spaces/default/out", `{"tuples":[["job",1],["job",2]]}`)
			require.Equal(t, http.StatusOK, status, answer)

			worker := f.command("work", "--addr", addr, "--until-done", `("job", ?int)`, "--", "/bin/sh", "-c", "echo docking >&2")
			worker.Stderr = log
			require.NoError(t, worker.Run())
			require.Equal(t, shardline.Counts{}, f.count(f.connectAs("", addr), "job", shardline.Int))
		})
	}
}
