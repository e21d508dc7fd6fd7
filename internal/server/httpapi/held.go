package httpapi

import (
	"encoding/json"
	"fmt"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/claimid"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

type heldJob struct {
	Tuple     json.RawMessage `json:"tuple"`
	Claim     string          `json:"claim,omitempty"`
	Host      string          `json:"host,omitempty"`
	Process   uint32          `json:"process,omitempty"`
	AgeMillis uint64          `json:"age_ms"`
	Tries     uint32          `json:"tries"`
	Priority  uint8           `json:"priority,omitempty"`
	Detached  bool            `json:"detached,omitempty"`
	Gone      bool            `json:"gone,omitempty"`
	Tag       string          `json:"tag,omitempty"`
	Saved     *heldSave       `json:"saved,omitempty"`
}

type heldSave struct {
	Size      uint64 `json:"size"`
	RanMillis uint64 `json:"ran_ms"`
	AgeMillis uint64 `json:"age_ms"`
	Tag       string `json:"tag,omitempty"`
}

func (p printer) replyHeld(_ *wire.Request, reply *wire.Reply) json.RawMessage {
	jobs, batch := make([]heldJob, len(reply.Held)), reply.Tuples
	for i, h := range reply.Held {
		jobs[i] = heldJob{p(nil, batch), "", h.Host, h.Process, h.AgeMillis, h.Failures + 1, h.Priority, h.Detached, h.Gone, h.Tag, nil}
		if h.HasSave {
			jobs[i].Saved = &heldSave{h.SaveBytes, h.SaveRanMillis, h.SaveAgeMillis, h.SaveTag}
		}
		_, batch = tuple.Cut(batch)
		if h.Secret != 0 {
			jobs[i].Claim = claimid.Handle{Space: reply.Space, Claim: wire.ClaimID{Shard: h.Shard, Secret: h.Secret}}.String()
		}
	}
	listed, _ := json.Marshal(jobs) // plain data
	return fmt.Appendf(beginPage(reply), `"jobs":%s}`, listed)
}

// readTakenBack makes the request a settle that takes one claim back.
func readTakenBack(m *members, r *wire.Request) {
	readClaim(m, r)
	r.Shard, r.Groups, r.Claim = r.Claim.Shard, []wire.Group{{Ending: wire.EndTakeBack, Claims: []uint64{r.Claim.Secret}}}, nil
}

// overdueJob replaces the encoded tuple of an admin.OverdueJob.
type laterJob struct {
	admin.LaterJob
	Tuple json.RawMessage `json:"tuple,omitempty"`
	Text  string          `json:"text,omitempty"`
}

func (p printer) laterJobs(jobs []admin.LaterJob) (printed []laterJob) {
	for _, job := range jobs {
		row := laterJob{LaterJob: job}
		if job.Tuple != nil {
			row.Tuple, row.Text = p(nil, job.Tuple), notation.Text(job.Tuple)
		}
		printed = append(printed, row)
	}
	return printed
}

type overdueJob struct {
	admin.OverdueJob
	Tuple json.RawMessage `json:"tuple,omitempty"`
	Text  string          `json:"text,omitempty"`
}

func (p printer) overdueJobs(jobs []admin.OverdueJob) (printed []overdueJob) {
	for _, job := range jobs {
		row := overdueJob{OverdueJob: job}
		if job.Tuple != nil {
			row.Tuple, row.Text = p(nil, job.Tuple), notation.Text(job.Tuple)
		}
		printed = append(printed, row)
	}
	return printed
}
