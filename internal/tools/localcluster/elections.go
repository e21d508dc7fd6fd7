package localcluster

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"time"
)

// UnplannedElectionsMetric counts the elections that no node asked for.
const UnplannedElectionsMetric = "shardline_unplanned_elections_total"

var sample = regexp.MustCompile(`(?m)^(shardline_\S+) (\S+)$`)

// UnplannedElections adds up that metric of the nodes at addrs, which must need no credentials.
func UnplannedElections(addrs []string) (total int, err error) {
	client := http.Client{Timeout: 10 * time.Second}
	totals, err := SumMetrics(func(addr string) (*http.Response, error) { return client.Get("http://" + addr + "/metrics") }, addrs)
	return int(totals[UnplannedElectionsMetric]), err
}

// SumMetrics adds up the metrics of the nodes at addrs, by name and labels.
func SumMetrics(getMetrics func(addr string) (*http.Response, error), addrs []string) (map[string]float64, error) {
	totals := map[string]float64{}
	for _, addr := range addrs {
		response, err := getMetrics(addr)
		if err != nil {
			return nil, err
		}
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil {
			return nil, err
		}
		if !bytes.Contains(text, []byte("\n"+UnplannedElectionsMetric+" ")) {
			return nil, fmt.Errorf("the metrics of %s do not count unplanned elections: %s", addr, response.Status)
		}
		for _, match := range sample.FindAllSubmatch(text, -1) {
			value, _ := strconv.ParseFloat(string(match[2]), 64) // a node prints only numbers
			totals[string(match[1])] += value
		}
	}
	return totals, nil
}
