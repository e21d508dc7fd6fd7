package dashboard_test

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/bill"
)

func TestThePageTheStatusAndTheMetricsShowOneBill(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	writeJobs(t, client, "job", 9)
	require.NoError(t, holdJob(t, client).Finish(t.Context(), shardline.Effects{}))
	doomed := command(t, cluster, "work", `("job", ?int)`, "-j", "8")
	doomed.Args = append(doomed.Args, "--", "sh", "-c", "sleep 600")
	require.NoError(t, doomed.Start())
	p.shows(".bill", `Paid \d\d+ slot-seconds or more Useful 0.0% In progress [89]\d\.\d% Lost 1?\d\.\d%.* Only worker loops`)
	require.Zero(t, p.count(".bill .notice"))

	require.NoError(t, doomed.Process.Kill())
	_ = doomed.Wait() // it was killed
	const advice = `The space "default" has lost \d+% of its paid time with workers that died .* save their progress`
	p.shows(".bill", `In progress 0.0% Lost 100.0% \d+\.\d% Work lost with machines .*`+advice)

	text, err := command(t, cluster, "status").Output()
	require.NoError(t, err)
	require.Regexp(t, `(?s)default +\d+ slot-seconds or more +0.0% +100.0% +work lost with machines \d+.*Only worker loops.*`+advice, string(text))
	encoded, err := command(t, cluster, "status", "--json").Output()
	require.NoError(t, err)
	var status struct {
		Spaces []struct {
			Name string
			Bill bill.Statement
		}
	}
	require.NoError(t, json.Unmarshal(encoded, &status))
	shown := status.Spaces[0].Bill
	require.Equal(t, []any{"default", 100.0, true, len(bill.Causes)}, []any{status.Spaces[0].Name, shown.LostPercent, shown.Partial, len(shown.LostByCause)})

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+cluster.Addrs()[0]+"/metrics", nil)
	require.NoError(t, err)
	reply, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer reply.Body.Close()
	metrics, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	paid, _ := json.Marshal(shown.PaidSeconds)
	require.Contains(t, string(metrics), `shardline_bill_paid_seconds{space="default"} `+string(paid)+"\n")
	require.Regexp(t, `shardline_bill_lost_seconds\{.*cause="machines".*\} [1-9]\d`, string(metrics))

	require.NoError(t, client.EmptySpace(t.Context(), "default"))
	p.shows(".bill", "^$")
}

func TestThePageHasAdviceForEveryCause(t *testing.T) {
	p := withoutCluster(t)
	var times bill.Times
	for part := range times {
		times[part] = 3_600_000
	}
	statement, err := json.Marshal(times.Statement(false))
	require.NoError(t, err)
	// The page's own refreshes clear the panel, so the script that fills it also reads it.
	shown := evaluate[[]string](p, `import("/dashboard/bills.js").then(({ showBills }) => {
		document.querySelector("main").hidden = false;
		showBills([{ space: "default", ...`+string(statement)+` }]);
		return [...document.querySelectorAll(".bill dl, .bill li p:not(:empty)")]
			.filter((e) => e.checkVisibility()).map((e) => e.innerText.replace(/\s+/g, " "));
	})`)
	require.Len(t, shown, 1+len(bill.Causes))
	require.Equal(t, "Paid 11 slot-hours Useful 18.2% In progress 9.1% Lost 72.7%", shown[0])
}
