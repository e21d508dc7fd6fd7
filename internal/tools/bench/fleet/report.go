package fleet

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/localcluster"
)

const (
	// After a join or a fault, the worst rate over dipWindow is compared with that of the baseWindow before.
	dipWindow, baseWindow = 3 * time.Second, 10 * time.Second
	// A site is busy again once it is idle for less than this share of a second.
	recoveredIdlePercent = 5
)

func round(x float64) float64 { return float64(int64(math.Round(x*1000))) / 1000 } // an integer has no -0

func percent(part, whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return round(100 * part / whole)
}

func finishes(sites []*siteAccount, from, to time.Duration) (count float64) {
	for _, s := range sites {
		for _, n := range s.finishes[from/step : to/step] {
			count += float64(n)
		}
	}
	return count
}

// figures says where these sites' time went between two multiples of step.
func figures(sites []*siteAccount, from, to time.Duration) bench.Report {
	t := spentBetween(sites, from, to)
	paid, spent, discarded := t.paid, t.onRuns, t.onRuns[refused]+t.onRuns[cancelled]
	return bench.Report{
		"paid_slots":        int64(math.Round(paid / (to - from).Seconds())),
		"jobs_per_s":        int64(math.Round(finishes(sites, from, to) / (to - from).Seconds())),
		"lost_percent":      percent(t.idle+t.paused+discarded+spent[unanswered], paid),
		"idle_percent":      percent(t.idle, paid),
		"discarded_percent": percent(discarded, paid),
		"unstored_percent":  percent(spent[unanswered], paid),
		"counted_percent":   percent(spent[stored], paid),
		"killed_percent":    percent(spent[killed], paid),
		"stopped_percent":   percent(spent[stopped], paid),
		"unended_percent":   percent(spent[unended], paid),
		"overrun_percent":   percent(t.overrun, paid),
	}
}

// worstRate returns the lowest rate after an event as a percentage of that before it, unless either is unknown.
func (a *account) worstRate(event, end time.Duration) (worst float64, ok bool) {
	event = event.Truncate(step)
	from, fewest := max(event-baseWindow, 0), math.Inf(1)
	for at := event; at+dipWindow <= end; at += step {
		fewest = min(fewest, finishes(a.sites, at, at+dipWindow))
	}
	before := finishes(a.sites, from, event)
	return percent(fewest/dipWindow.Seconds(), before/(event-from).Seconds()), before > 0 && !math.IsInf(fewest, 1)
}

// totals says where the time of the run went. In a whole campaign, all that was not useful is lost.
func (s *siteAccount) totals(w *Work) bench.Report {
	r := figures([]*siteAccount{s}, w.WarmUp, w.Duration)
	if paid := s.paid.seconds(0, w.Duration); w.isWhole() {
		r["lost_percent"] = percent(paid-s.useful, paid)
	}
	return r
}

func (s *siteAccount) report(w *Work) bench.Report {
	alone, r := []*siteAccount{s}, s.totals(w)
	r["rtt_ms"] = s.RoundTrip.Milliseconds()
	if s.CutFor == 0 {
		return r
	}
	r["cut_runs_discarded_percent"] = percent(float64(s.cutLosses), float64(s.cutRuns))
	mended := (s.CutAt + s.CutFor).Truncate(step)
	for at := mended; at+time.Second <= w.Duration; at += step {
		if figures(alone, at, at+time.Second)["idle_percent"].(float64) < recoveredIdlePercent {
			r["busy_after_cut_s"] = (at - mended).Seconds()
			break
		}
	}
	return r
}

// requests says how many of each common kind the nodes answered after the warm-up, and how fast.
func (t *trial) requests() bench.Report {
	r, seconds := bench.Report{}, (t.Duration - t.WarmUp).Seconds()
	rise := func(name string) float64 { return t.atEnd["shardline_"+name] - t.whenWarm["shardline_"+name] }
	for _, op := range []string{"claim", "finish", "settle", "renew", "rd"} {
		if count := rise(`request_duration_seconds_count{op="` + op + `"}`); count > 0 {
			r[op+"_per_s"], r[op+"_mean_ms"] = round(count/seconds), round(1000*rise(`request_duration_seconds_sum{op="`+op+`"}`)/count)
		}
	}
	r["turns_per_s"], r["log_syncs_per_s"] = round(rise("turn_duration_seconds_count")/seconds), round(rise("log_syncs_total")/seconds)
	r["log_entries_per_s"] = round(rise("entries_total") / seconds)
	return r
}

func (t *trial) report() bench.Report {
	a := t.account
	t.Duration = max(min(t.Duration, a.lastOff.Truncate(step)+step), t.WarmUp+step)
	between := func(from, to time.Duration) bench.Report {
		r := figures(a.sites, from, to)
		if t.servers == nil {
			return r
		}
		used := t.servers.usedBetween(from, to)
		r["server_cores"] = round(used.cpu / (to - from).Seconds())
		r["server_written_mb_per_s"] = round(used.written / 1e6 / (to - from).Seconds())
		if jobs := finishes(a.sites, from, to); jobs > 0 {
			r["server_us_per_job"] = round(used.cpu * 1e6 / jobs)
		}
		return r
	}
	var timeline, sites, workers []bench.Report
	for from := time.Duration(0); from < t.Duration; from += t.Interval {
		line := between(from, min(from+t.Interval, t.Duration))
		maps.Copy(line, a.shares(from, min(from+t.Interval, t.Duration)))
		line["from_s"], line["max_wait_ms"] = from.Seconds(), t.longestWaits[len(timeline)].Milliseconds()
		timeline = append(timeline, line)
	}
	for i, s := range a.sites {
		sites = append(sites, s.report(&t.Work))
		sites[i]["site"] = i
	}
	for k, name := range kindNames {
		if line := a.byKind[k].totals(&t.Work); line["paid_slots"] != int64(0) {
			line["kind"] = name
			workers = append(workers, line)
		}
	}
	r := between(t.WarmUp, t.Duration)
	maps.Copy(r, bench.Report{
		"timeline": timeline, "sites": sites, "workers": workers, "slots": t.Slots, "machines": t.machines, "processes": len(t.processes),
		"seconds": (t.Duration - t.WarmUp).Seconds(), "jobs": a.runs[stored], "worker_errors": t.workerErrors,
		"waits": a.waits.report(), "start_unix_s": float64(t.start.UnixMilli()) / 1000,
		"max_wait_ms": round(slices.Max(t.longestWaits).Seconds() * 1000),
	})
	if t.isWhole() {
		maps.Copy(r, a.bill(t.ends, t.Steps, t.Duration))
		r["phases"], r["least_s"] = a.phases(t.Duration), round(a.leastTime(t.Duration).Seconds())
		if r["complete"] == true {
			last := t.ends[t.Steps-1]
			r["empty_s"], r["last_result_s"] = round(last.EmptyAt.Seconds()), round(last.DoneAt.Seconds())
		}
		r["lost_s_per_slot"], r["parked_jobs"] = round((r["paid_s"].(float64)-r["useful_s"].(float64))/float64(t.Slots)), t.parked
		if maps.Copy(r, t.reported); t.reported != nil {
			r["reported_gap_points"] = round(r["reported_lost_percent"].(float64) - r["lost_percent"].(float64))
		}
	}
	if t.saves() {
		r["saves"], r["resumed_runs"], r["failed_restores"] = a.saves, a.resumes, t.failedRestores
		r["left_states"] = t.leftStates.Load()
	}
	if t.servers != nil {
		r["largest_node_mib"] = t.servers.mostMemory >> 20
	}
	if t.atEnd != nil {
		r["unplanned_elections"] = max(int(t.atEnd[localcluster.UnplannedElectionsMetric]-t.atStart[localcluster.UnplannedElectionsMetric]), 0)
	}
	if t.whenWarm != nil && t.atEnd != nil && t.Fault.Kind == "" {
		maps.Copy(r, t.requests())
	}
	for name, at := range map[string]time.Duration{"join": t.JoinAt, "fault": t.Fault.At} {
		if worst, ok := a.worstRate(at, t.Duration); ok {
			r["worst_rate_after_"+name+"_percent"] = worst
		}
	}
	return r
}

// Print writes a report of [Run] for people.
func Print(w io.Writer, r bench.Report) error {
	const parts = "paid_slots jobs_per_s lost_percent idle_percent discarded_percent unstored_percent killed_percent stopped_percent"
	table, rest := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight), maps.Clone(r)
	printTable := func(name, columns string) {
		rows, _ := r[name].([]bench.Report)
		delete(rest, name)
		text := strings.NewReplacer(" ", "\t", "_percent", " %").Replace(columns) + "\t\n"
		for _, row := range rows {
			for column := range strings.FieldsSeq(columns) {
				if value, ok := row[column]; ok {
					text += fmt.Sprint(value)
				}
				text += "\t"
			}
			text += "\n"
		}
		_, _ = fmt.Fprintln(table, text) // Flush reports errors
	}
	if r["timeline"] != nil {
		printTable("timeline", "from_s "+parts+" max_wait_ms server_cores")
		printTable("sites", "site rtt_ms "+parts+" cut_runs_discarded_percent busy_after_cut_s")
		printTable("workers", "kind "+parts)
		printTable("waits", "wait count p50_ms p90_ms p99_ms max_ms")
	}
	if lines, isWhole := r["phases"].([]bench.Report); isWhole {
		printTable("phases", "phase machines half_s p90_s last_s computing_percent saving_percent connecting_percent first_job_percent next_job_percent no_job_percent")
		for _, line := range lines {
			rest[fmt.Sprint("last_in_", line["phase"])] = line["last"]
		}
	}
	for _, whose := range []string{"", "reported_"} {
		causes, _ := r[whose+"lost_by_cause"].(map[string]float64)
		delete(rest, whose+"lost_by_cause")
		for cause, share := range causes {
			rest[whose+"lost_to_"+cause+"_percent"] = share
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	return rest.Print(w)
}
