package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWaitingTakeThroughAProxyNeedsAnID(t *testing.T) {
	a := startNode(t)
	h := a.handler()
	proxied := func(header, operation, more string) *httptest.ResponseRecorder {
		request := httptest.NewRequest("POST", "/v1/spaces/default/"+operation, strings.NewReader(`{"pattern":["job"]`+more+`}`))
		request.Header.Set(header, "192.0.2.1")
		reply := httptest.NewRecorder()
		h.ServeHTTP(reply, request)
		return reply
	}
	a.ok("out", `{"tuples":[["job"],["job"],["job"],["job"]]}`)
	for _, header := range []string{"X-Forwarded-For", "forwarded", "Via", "X-Real-IP"} {
		reply := proxied(header, "in", `,"timeout_ms":5`)
		require.Equal(t, http.StatusBadRequest, reply.Code)
		require.Contains(t, reply.Body.String(), `give it a unique \"id\"`)
	}
	for operation, more := range map[string]string{"in": `,"id":"first"`, "inp": "", "rd": "", "claim": ""} {
		require.Contains(t, proxied("Via", operation, more).Body.String(), `"tuple":["job"]`, operation)
	}
	a.expect("in", `{"pattern":["job"]}`, `{"tuple":["job"]}`)
}
