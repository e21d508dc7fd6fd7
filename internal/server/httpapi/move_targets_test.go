package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
)

// Each session remembers the target's ID, so the moves go round all of them.
func TestASingleBatchGoesToTheSpaceThatItsTargetNamesNow(t *testing.T) {
	a := startNode(t)
	a.must("PUT", lab, "{}")
	a.must("PUT", "/v1/spaces/next", "{}")
	const jobs = limits.HTTPSessionsPerToken
	move := func(round string, i int) string {
		return fmt.Sprintf(`{%s,"to_space":"next","max":1,"id":"%s-%d"}`, anyJob, round, i)
	}
	moveAll := func(round string) {
		for i := range jobs {
			require.Contains(t, a.must("POST", lab+"/move", move(round, i)), `"moved":1`)
		}
		require.Contains(t, a.must("POST", "/v1/spaces/next/count", `{`+anyJob+`}`), fmt.Sprintf(`"waiting":%d,`, jobs))
	}
	for i := range 3 * jobs {
		a.must("POST", lab+"/out", fmt.Sprintf(`{"tuple":["job",%d]}`, i))
	}
	moveAll("first")
	a.must("POST", "/v1/spaces/next/empty"+a.spaceID("next"), "")
	moveAll("after an emptying")
	a.must("DELETE", "/v1/spaces/next"+a.spaceID("next"), "")
	for i := range jobs {
		a.refused("POST", lab+"/move", move("after a drop", i), http.StatusNotFound, "no_space", "next")
	}
	a.must("PUT", "/v1/spaces/next", "{}")
	moveAll("after a drop")
}
