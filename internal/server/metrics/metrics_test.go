package metrics

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// stalledReader says when it is first written to, and then takes nothing until the test ends.
type stalledReader struct {
	http.ResponseWriter
	t       *testing.T
	stalled chan<- struct{}
}

func (s stalledReader) Write([]byte) (int, error) {
	select {
	case s.stalled <- struct{}{}:
	case <-s.t.Context().Done():
	}
	<-s.t.Context().Done()
	return 0, http.ErrAbortHandler
}

func TestScrapersThatStopReadingKeepNobodyOut(t *testing.T) {
	handler, stalled := Handler(func(*Scrape, *http.Request) error { return nil }), make(chan struct{})
	for range concurrentScrapes {
		go handler.ServeHTTP(stalledReader{httptest.NewRecorder(), t, stalled}, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		<-stalled
	}
	page := httptest.NewRecorder()
	handler.ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	require.Equal(t, http.StatusOK, page.Code)
	require.Contains(t, page.Body.String(), "go_goroutines")
}

func TestSeriesThatPrintAlikeAreAddedUp(t *testing.T) {
	page := httptest.NewRecorder()
	Handler(func(out *Scrape, _ *http.Request) error {
		out.Gauge("workers", "Workers.", 2, "bag", "(1)")
		out.Gauge("workers", "Workers.", 3, "bag", "(1)")
		out.Gauge("workers", "Workers.", 7, "bag", "(2)")
		return nil
	}).ServeHTTP(page, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	require.Contains(t, page.Body.String(), `workers{bag="(1)"} 5`)
	require.Contains(t, page.Body.String(), `workers{bag="(2)"} 7`)
}
