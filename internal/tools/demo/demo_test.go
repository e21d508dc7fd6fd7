package demo

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestDemo(t *testing.T) {
	var story strings.Builder
	require.NoError(t, Run(t.Context(), clustertest.Binary(t), &story, false), "%s", &story)
	require.Regexp(t, `(?s)Killed the node.*Killed 32 workers.*is back.* [1-9]\d* jobs lost their worker.*all 440000 results`, story.String())
}
