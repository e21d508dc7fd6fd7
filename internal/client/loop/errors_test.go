package loop

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

func TestALoopSortsErrorsAsTheSharedTableSays(t *testing.T) {
	data, err := os.ReadFile("../../../testdata/vectors/loop_errors.json")
	require.NoError(t, err)
	var table []struct {
		Code, Loop string
		Trouble    bool
	}
	require.NoError(t, json.Unmarshal(data, &table))
	require.Greater(t, len(table), len(reactions))
	names := map[reaction]string{waits: "waits", dropsJob: "drops the job", failsJob: "fails the job", ends: "ends"}
	for _, row := range table {
		err := fmt.Errorf("a step: %w", errcode.New(errcode.Code(row.Code), "refused"))
		require.Equal(t, row.Loop, names[reactionTo(err)], row.Code)
		require.Equal(t, row.Trouble, errcode.IsTrouble(err), row.Code)
	}
	require.Equal(t, ends, reactionTo(session.ErrClosed))
}
