package loader

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The plans' digests and the first batch are those of release 0.3, which may have been killed after that batch.
func TestALoadThatRelease03BeganIsCompleted(t *testing.T) {
	type job struct {
		Name string  `parquet:"name"`
		Dose float64 `parquet:"dose"`
	}
	var jobs []job
	var text strings.Builder
	var firstBatch []byte
	text.WriteString("name,dose\n")
	for i := range 40_000 {
		jobs = append(jobs, job{fmt.Sprint("mol", i), float64(i) / 8})
		fmt.Fprintf(&text, "%s,%.3f\n", jobs[i].Name, jobs[i].Dose)
		if len(firstBatch) < 256<<10 {
			firstBatch, _ = tuple.Append(firstBatch, "job", i, jobs[i].Name, jobs[i].Dose)
		}
	}
	var table bytes.Buffer
	require.NoError(t, parquet.Write(&table, jobs))
	for file, c := range map[string]struct{ content, plan string }{
		"a.csv":     {text.String(), "26acfd5bac17accb3ab08812 180290183482c4d5 1df1fcd9f41a35 1aa4214aadcff7"},
		"a.parquet": {table.String(), "7dd027d08d45d42920a76090 4c43605039f6df6c 11c2715224741e 1aa4214aadcff7"},
	} {
		l := newLab(t, startSpace(t))
		l.name = "job"
		path := l.save(file, c.content)
		ctx, stop := context.WithCancel(t.Context())
		_, err := l.load(ctx, path, Options{Progress: func(stage string, _ int64) io.WriteCloser {
			if stage == "loading" {
				stop()
			}
			return stageEnd(func() {})
		}})
		stop()
		require.ErrorAs(t, err, &Unfinished{})
		plans := newLedger(l.name, nil)
		require.NoError(t, plans.read(t.Context(), l.space))
		p := plans.sorted[0]
		require.Equal(t, c.plan, fmt.Sprintf("%s %x %x %x", p.ID, p.Digest, p.Sample[sampleSize-1], p.Values.Sample[sampleSize-1]))
		_, err = l.space.Call(t.Context(), wire.Request{Op: wire.OpOut, Name: "load/" + p.ID + "/0", Tuples: firstBatch})
		require.NoError(t, err)

		require.True(t, l.mustLoad(path, Options{}).Resumed)
		loaded := l.jobs(tuple.Float)
		require.Len(t, loaded, len(jobs))
		for i, job := range jobs {
			require.Equal(t, []uint64{uint64(i)}, loaded[job.Name])
		}
	}
}
