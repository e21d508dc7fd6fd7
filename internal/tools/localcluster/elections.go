package localcluster

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"time"
)

var unplannedElections = regexp.MustCompile(`(?m)^shardline_unplanned_elections_total (\d+)$`)

// UnplannedElections adds up that metric of the nodes at addrs, which must need no credentials.
func UnplannedElections(addrs []string) (total int, err error) {
	client := http.Client{Timeout: 10 * time.Second}
	return UnplannedElectionsBy(func(addr string) (*http.Response, error) { return client.Get("http://" + addr + "/metrics") }, addrs)
}

// UnplannedElectionsBy is [UnplannedElections] with the caller's way to get a node's metrics.
func UnplannedElectionsBy(getMetrics func(addr string) (*http.Response, error), addrs []string) (total int, err error) {
	for _, addr := range addrs {
		response, err := getMetrics(addr)
		if err != nil {
			return 0, err
		}
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil {
			return 0, err
		}
		match := unplannedElections.FindSubmatch(text)
		if match == nil {
			return 0, fmt.Errorf("the metrics of %s do not count unplanned elections: %s", addr, response.Status)
		}
		count, _ := strconv.Atoi(string(match[1])) // only digits match
		total += count
	}
	return total, nil
}
