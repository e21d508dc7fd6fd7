package upgrade

import (
	"os"
	"testing"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestAWorkerThatIsNewerThanItsNodeSaysSo(t *testing.T) {
	released, present := build(t, release05.source(t), "./cmd/shardline"), clustertest.Binary(t)
	f := newFleet(t, released)
	f.Cluster = clustertest.Start(t, localcluster.Options{Binary: f.installed, Nodes: 1, Shards: 1})
	f.mustRun(released, "out", `("job", 1)`)
	f.requireRefusal("upgrade the nodes before their clients", present, "work", `("job", ?int)`, "--until-done", "--after", `("filter", ?int)`, "--", "true")

	python := os.Getenv("SHARDLINE_PYTHON")
	if python == "" {
		t.Log("SHARDLINE_PYTHON is not set, so there is no Python worker")
		return
	}
	f.mustRun(released, "out", `("job", 2)`)
	f.requireRefusal("upgrade the nodes before their clients", python, "testdata/later_stage.py")
}
