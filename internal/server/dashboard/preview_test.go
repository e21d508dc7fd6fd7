package dashboard

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

func TestAPreviewAdvisesBesideARunningJob(t *testing.T) {
	api := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusOK)
		_, _ = io.WriteString(w, `{"bags": [{"space": "default", "pattern": ["job", {"any": "float"}], "waiting": 1, "longest": [{"tuple": ["job", 1.5]}]}]}`)
	})
	pattern, _ := tuple.Append(nil, "job", tuple.Int)
	advice, err := query{caller{api: api}, "default", pattern}.advice(t.Context())
	require.NoError(t, err)
	require.Contains(t, advice, `the tuples there are ("job", ?float)`)
}
