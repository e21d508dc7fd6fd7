// Package cloud asks a cloud's metadata service whether this machine is about to be taken away.
// Each provider's file names the document that it follows.
package cloud

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/sys/pace"
)

// AddressVariable names another metadata service, such as a mock for a rehearsal.
const AddressVariable = "SHARDLINE_METADATA_URL"

const (
	// All three clouds serve their metadata at this address.
	usualAddress = "http://169.254.169.254"
	// pollEvery is what Azure recommends, whose notice is the shortest.
	pollEvery = time.Second
	// answerWait bounds one request.
	answerWait  = 2 * time.Second
	answerBytes = 1 << 20
	// mostReserve is the most time that is kept for stopping the jobs and storing their last saves.
	mostReserve = 30 * time.Second
)

// Notice says that the machine is about to go.
type Notice struct {
	// Left is the time until then.
	Left time.Duration
	// IsAssumed is set if the cloud has stated no deadline, so that Left is only its usual notice.
	IsAssumed bool
}

// Grace returns how long the running jobs may go on. Chosen is the user's limit, or 0.
func (n Notice) Grace(chosen time.Duration) time.Duration {
	fitting := max(n.Left-min(n.Left/2, mostReserve), 0)
	if chosen > 0 && (n.IsAssumed || chosen < fitting) {
		return chosen
	}
	return fitting
}

// A provider asks once, and returns nil if there is no notice.
type provider interface {
	ask(context.Context, *service) (*Notice, error)
}

// Watcher follows one cloud's notice.
type Watcher struct {
	name     string
	provider provider
	service  service
}

// NewWatcher returns the watcher for aws, gcp or azure. An empty address is the cloud's own.
func NewWatcher(name, address string) (*Watcher, error) {
	provider := map[string]provider{"aws": &aws{}, "gcp": gcp{}, "azure": &azure{}}[name]
	if provider == nil {
		return nil, fmt.Errorf("--notice must be aws, gcp or azure, and is %q", name)
	}
	// A proxy would answer for its own machine, so this transport has none.
	client := &http.Client{Transport: &http.Transport{}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return &Watcher{name, provider, service{client, strings.TrimSuffix(cmp.Or(address, usualAddress), "/")}}, nil
}

// Await returns the notice, or nil once ctx has ended. It keeps asking after an error, and logs the first of each series.
func (w *Watcher) Await(ctx context.Context, log func(string)) *Notice {
	defer w.service.client.CloseIdleConnections()
	for wasFailing := false; ; {
		notice, err := w.provider.ask(ctx, &w.service)
		if notice != nil {
			return notice
		}
		if err != nil && !wasFailing && ctx.Err() == nil {
			log(fmt.Sprintf("--notice %s cannot read the cloud's notice, and keeps trying: %v", w.name, err))
		}
		if wasFailing = err != nil; !pace.Sleep(ctx, pollEvery) {
			return nil
		}
	}
}

type service struct {
	client  *http.Client
	address string
}

// request has the one header that every provider wants.
type request struct {
	method, path, header, value string
	// wait takes the place of answerWait, unless it is 0.
	wait time.Duration
}

type answer struct {
	status int
	text   string
	// now is the service's clock if it has told that, since the machine's own may be wrong.
	now time.Time
}

// call returns an error for any status but 200, along with the answer.
func (s *service) call(ctx context.Context, r request) (answer, error) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(r.wait, answerWait))
	defer cancel()
	sent, err := http.NewRequestWithContext(ctx, r.method, s.address+r.path, nil)
	if err != nil {
		return answer{}, err
	}
	if r.value != "" {
		sent.Header.Set(r.header, r.value)
	}
	response, err := s.client.Do(sent)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, answerBytes))
	a := answer{response.StatusCode, strings.TrimSpace(string(body)), time.Now()}
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		a.now = date
	}
	if err == nil && a.status != http.StatusOK {
		err = fmt.Errorf("%s answered %s", sent.URL, response.Status)
	}
	return a, err
}
