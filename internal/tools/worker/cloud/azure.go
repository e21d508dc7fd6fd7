package cloud

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// azure follows "Scheduled Events for Linux VMs in Azure". It approves no event, since that would hasten it for other machines too.
type azure struct {
	// name is this machine's. It is also told of the events of others in its scale set.
	name string
	// isEnabled is set once the service has answered.
	isEnabled bool
}

const (
	// azureFirstWait allows for the first request, which turns the service on and may take two minutes.
	azureFirstWait = 150 * time.Second
	// azureHorizon is how near an event must be to count as notice. Some are announced days ahead.
	azureHorizon = 2 * time.Minute
)

type azureEvent struct {
	EventType, EventStatus, NotBefore string
	Resources                         []string
}

func (p *azure) ask(ctx context.Context, s *service) (*Notice, error) {
	if p.name == "" {
		a, err := s.call(ctx, request{path: "/metadata/instance/compute/name?api-version=2021-02-01&format=text", header: "Metadata", value: "true"})
		if err != nil {
			return nil, err
		}
		p.name = a.text
	}
	r := request{path: "/metadata/scheduledevents?api-version=2020-07-01", header: "Metadata", value: "true"}
	if !p.isEnabled {
		r.wait = azureFirstWait
	}
	a, err := s.call(ctx, r)
	if err != nil {
		return nil, err
	}
	p.isEnabled = true
	var schedule struct{ Events []azureEvent }
	if err := json.Unmarshal([]byte(a.text), &schedule); err != nil {
		return nil, fmt.Errorf("the scheduled events %.100q: %w", a.text, err)
	}
	var first *Notice
	for _, event := range schedule.Events {
		if !event.ends(p.name) {
			continue
		}
		left := time.Duration(0) // An event that has started has no time.
		if at, err := http.ParseTime(event.NotBefore); err == nil {
			left = at.Sub(a.now)
		}
		if left <= azureHorizon && (first == nil || left < first.Left) {
			first = &Notice{Left: left}
		}
	}
	return first, nil
}

// ends reports whether the event will end the programs of this machine.
func (e azureEvent) ends(machine string) bool {
	// A restart stays listed for a while after the machine is back.
	isRestart := (e.EventType == "Reboot" || e.EventType == "Redeploy") && e.EventStatus == "Scheduled"
	return (isRestart || e.EventType == "Preempt" || e.EventType == "Terminate") &&
		slices.ContainsFunc(e.Resources, func(name string) bool { return strings.EqualFold(name, machine) })
}
