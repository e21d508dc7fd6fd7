package dashboard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestAWorkersReportIsNoPartOfAnErrorsSummary(t *testing.T) {
	chromium := needChromium(t)
	p := openPage(t, chromium, "http://"+clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4}).Addrs()[0])
	summary := evaluate[string](p, `import(new URL("format.js", document.querySelector("script[type=module]").src)).then((format) =>
		format.errorSummary("exit status 1\non host a\nunknown atom\nworker 528270b after 95 runs: 0 failed jobs in doubt, 13 explained"))`)
	require.Equal(t, "exit status 1 … unknown atom", summary)
}
