// Package metrics shows a node's counters to Prometheus. The loop counts in plain
// fields, with no lock or atomic, and copies them once for each scrape.
package metrics

import (
	"bytes"
	"maps"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"
)

const prefix = "shardline_"

// Scrape is a node's metrics at one moment.
type Scrape struct {
	histograms []prometheus.Metric
	// series go by their name and labels.
	series map[string]*series
}

type series struct {
	desc  *prometheus.Desc
	kind  prometheus.ValueType
	value float64
}

// add sums the values of a repeated series, for which Prometheus would refuse the whole page. Users' patterns may differ and yet print alike.
func (s *Scrape) add(desc *prometheus.Desc, kind prometheus.ValueType, value float64) {
	key := desc.String()
	if s.series[key] == nil {
		s.series[key] = &series{desc: desc, kind: kind}
	}
	s.series[key].value += value
}

const (
	concurrentScrapes = 8
	// The pages that are being sent have unsentBytes together, and sendTime each.
	unsentBytes = 32 << 20
	sendTime    = 10 * time.Second
)

// Handler serves what fill adds for a request, beside the Go runtime's and the process's metrics.
func Handler(fill func(*Scrape, *http.Request) error) http.Handler {
	process := prometheus.NewRegistry()
	process.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	scrapes, unsent := semaphore.NewWeighted(concurrentScrapes), semaphore.NewWeighted(unsentBytes)
	render := func(page *heldPage, r *http.Request) (ok bool) {
		if !scrapes.TryAcquire(1) {
			return false
		}
		defer scrapes.Release(1)
		node := prometheus.NewRegistry()
		node.MustRegister(collector(func(out *Scrape) error { return fill(out, r) }))
		promhttp.HandlerFor(prometheus.Gatherers{process, node}, promhttp.HandlerOpts{}).ServeHTTP(page, r)
		return true
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		page := &heldPage{header: http.Header{}, status: http.StatusOK}
		if !render(page, r) || !unsent.TryAcquire(page.weight()) {
			http.Error(w, "Too many scrapes are running. Try again later.", http.StatusServiceUnavailable)
			return
		}
		defer unsent.Release(page.weight())
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(sendTime)) // a closed connection fails below
		maps.Copy(w.Header(), page.header)
		w.WriteHeader(page.status)
		_, _ = w.Write(page.Bytes()) // the scraper has left
	})
}

// heldPage is a reply that is rendered before it is sent, so that a slow reader holds up no other scrape.
type heldPage struct {
	bytes.Buffer
	header http.Header
	status int
}

func (p *heldPage) Header() http.Header    { return p.header }
func (p *heldPage) WriteHeader(status int) { p.status = status }
func (p *heldPage) weight() int64          { return min(int64(p.Len()), unsentBytes) }

type collector func(*Scrape) error

func (collector) Describe(chan<- *prometheus.Desc) {}

func (fill collector) Collect(out chan<- prometheus.Metric) {
	scrape := Scrape{series: map[string]*series{}}
	if err := fill(&scrape); err != nil {
		out <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	for _, metric := range scrape.histograms {
		out <- metric
	}
	for _, s := range scrape.series {
		out <- prometheus.MustNewConstMetric(s.desc, s.kind, s.value)
	}
}

// describe takes labels as names and values in turn.
func describe(name, help string, labels []string) *prometheus.Desc {
	fixed := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		fixed[labels[i]] = labels[i+1]
	}
	return prometheus.NewDesc(prefix+name, help, nil, fixed)
}

// Gauge adds a value that goes up and down. labels are names and values in turn.
func (s *Scrape) Gauge(name, help string, value float64, labels ...string) {
	s.add(describe(name, help, labels), prometheus.GaugeValue, value)
}

// Flag adds a gauge that is 1 or 0.
func (s *Scrape) Flag(name, help string, set bool) {
	value := 0.0
	if set {
		value = 1
	}
	s.Gauge(name, help, value)
}

// Counter adds a total. labels are names and values in turn.
func (s *Scrape) Counter(name, help string, value uint64, labels ...string) {
	s.add(describe(name+"_total", help, labels), prometheus.CounterValue, float64(value))
}

// Durations adds a histogram, in seconds.
func (s *Scrape) Durations(name, help string, d *Durations, labels ...string) {
	buckets, count := map[float64]uint64{}, uint64(0)
	for i, bound := range bounds {
		count += d.counts[i]
		buckets[bound.Seconds()] = count
	}
	count += d.counts[len(bounds)]
	s.histograms = append(s.histograms, prometheus.MustNewConstHistogram(describe(name+"_seconds", help, labels), count, d.seconds, buckets))
}
