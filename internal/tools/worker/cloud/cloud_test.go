package cloud

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// mock returns a watcher whose only service is this one, which has a clock that is years behind.
func mock(t *testing.T, name string, serve http.HandlerFunc) *Watcher {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Date", "Mon, 18 Sep 2017 08:20:00 GMT")
		serve(w, r)
	}))
	t.Cleanup(server.Close)
	w, err := NewWatcher(name, server.URL)
	require.NoError(t, err)
	return w
}

func (w *Watcher) says(t *testing.T, want *Notice) {
	t.Helper()
	notice, err := w.provider.ask(t.Context(), &w.service)
	require.NoError(t, err)
	require.Equal(t, want, notice)
}

func TestAWS(t *testing.T) {
	token, action := "first", ""
	w := mock(t, "aws", func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPut && r.URL.Path == "/latest/api/token" && r.Header.Get("X-aws-ec2-metadata-token-ttl-seconds") != "":
			_, _ = fmt.Fprint(w, token)
		case r.Header.Get("X-aws-ec2-metadata-token") != token:
			w.WriteHeader(http.StatusUnauthorized)
		case r.URL.Path != "/latest/meta-data/spot/instance-action" || action == "":
			w.WriteHeader(http.StatusNotFound)
		default:
			_, _ = fmt.Fprint(w, action)
		}
	})
	w.says(t, nil)
	token, action = "second", `{"action": "terminate", "time": "2017-09-18T08:22:00Z"}`
	w.says(t, nil)
	w.says(t, &Notice{Left: 2 * time.Minute})
}

func TestGCP(t *testing.T) {
	value := "FALSE"
	w := mock(t, "gcp", func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Metadata-Flavor") != "Google" || r.URL.Path != "/computeMetadata/v1/instance/preempted" {
			w.WriteHeader(http.StatusForbidden)
		}
		_, _ = fmt.Fprint(w, value)
	})
	w.says(t, nil)
	value = "TRUE"
	w.says(t, &Notice{Left: 30 * time.Second, IsAssumed: true})
}

func TestAzure(t *testing.T) {
	events := ""
	w := mock(t, "azure", func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Header.Get("Metadata") != "true" || r.Method != http.MethodGet || !r.URL.Query().Has("api-version"):
			w.WriteHeader(http.StatusBadRequest)
		case r.URL.Path == "/metadata/instance/compute/name":
			_, _ = fmt.Fprint(w, "fleet_7")
		case r.URL.Path == "/metadata/scheduledevents":
			_, _ = fmt.Fprintf(w, `{"DocumentIncarnation": 2, "Events": [%s]}`, events)
		}
	})
	event := func(kind, status, machine, at string) string {
		return fmt.Sprintf(`{"EventType": %q, "EventStatus": %q, "Resources": ["fleet_1", %q], "NotBefore": %q}`, kind, status, machine, at)
	}
	const soon, later, nextWeek = "Mon, 18 Sep 2017 08:20:30 GMT", "Mon, 18 Sep 2017 08:21:30 GMT", "Mon, 25 Sep 2017 08:20:00 GMT"
	for _, events = range []string{
		"", event("Preempt", "Scheduled", "fleet_70", soon), event("Freeze", "Scheduled", "fleet_7", soon),
		event("Redeploy", "Scheduled", "fleet_7", nextWeek), event("Reboot", "Started", "fleet_7", ""),
	} {
		w.says(t, nil)
	}
	events = event("Reboot", "Scheduled", "fleet_7", later)
	w.says(t, &Notice{Left: 90 * time.Second})
	events += "," + event("Preempt", "Scheduled", "fleet_7", soon)
	w.says(t, &Notice{Left: 30 * time.Second})
	events = event("Preempt", "Started", "fleet_7", "")
	w.says(t, &Notice{})
}

func TestAnotherServiceGivesAWarningAndNoNotice(t *testing.T) {
	for _, name := range []string{"aws", "gcp", "azure"} {
		for _, serve := range []http.HandlerFunc{http.NotFound, func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(w, "<html>") }} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			warning := ""
			require.Nil(t, mock(t, name, serve).Await(ctx, func(text string) { warning = text; cancel() }))
			require.Contains(t, warning, "--notice "+name+" cannot read")
			cancel()
		}
	}
}

func TestGrace(t *testing.T) {
	const s = time.Second
	require.Equal(t, 90*s, Notice{Left: 120 * s}.Grace(0))
	require.Equal(t, 90*s, Notice{Left: 120 * s}.Grace(time.Hour))
	require.Equal(t, 5*s, Notice{Left: 120 * s}.Grace(5*s))
	require.Equal(t, 15*s, Notice{Left: 30 * s, IsAssumed: true}.Grace(0))
	require.Equal(t, 100*s, Notice{Left: 30 * s, IsAssumed: true}.Grace(100*s))
	require.Zero(t, Notice{Left: -3 * s}.Grace(0))
}
