package dashboard

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/mismatch"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/server/httpapi"
)

const (
	waitingRows  = 10
	parkedRows   = 1000
	previewRunes = 1000
	previewTime  = 10 * time.Second
)

// preview is what a pattern matches. Tuples are parsed and printed here, not in the
// page, so the notation has one implementation and JavaScript never rounds an int.
type preview struct {
	Waiting    uint64 `json:"waiting"`
	Claimed    uint64 `json:"claimed"`
	Parked     uint64 `json:"parked"`
	Delayed    uint64 `json:"delayed"`
	Tuples     []row  `json:"tuples"`
	ParkedJobs []row  `json:"parked_jobs"`
	Advice     string `json:"advice,omitempty"`
}

type row struct {
	Text     string `json:"text"`
	Failures uint32 `json:"failures,omitempty"`
	Error    string `json:"error,omitempty"`
}

// query is one pattern in one space. It only counts and scans.
type query struct {
	caller
	space   string
	pattern []byte
}

func servePreview(w http.ResponseWriter, r *http.Request, api http.Handler) {
	ctx, cancel := context.WithTimeout(r.Context(), previewTime)
	defer cancel()
	var found preview
	pattern, err := notation.ParsePattern(nil, []byte(r.FormValue("pattern")))
	if err == nil {
		found, err = query{caller{api, r.Header.Get("Authorization")}, r.FormValue("space"), pattern}.preview(ctx)
	}
	if err != nil && ctx.Err() != nil {
		err = errcode.New(errcode.Timeout, "the shards of this pattern did not answer in %v; they may have lost their majority", previewTime)
	}
	if err != nil {
		httpapi.WriteError(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(found) // the page has left
}

func (q query) preview(ctx context.Context) (found preview, err error) {
	err = q.run(ctx, "count", map[string]any{}, &found)
	if err == nil && found.Waiting > 0 {
		found.Tuples, err = q.firstRows(ctx, "scan", waitingRows)
	}
	if err == nil && found.Parked > 0 {
		found.ParkedJobs, err = q.firstRows(ctx, "parked", parkedRows)
	}
	if err == nil && found.Waiting+found.Claimed+found.Parked == 0 {
		found.Advice, err = q.advice(ctx)
	}
	return found, err
}

func (q query) run(ctx context.Context, operation string, body map[string]any, reply any) error {
	body["pattern"] = json.RawMessage(notation.AppendJSON(nil, q.pattern))
	return q.call(ctx, http.MethodPost, "/v1/spaces/"+url.PathEscape(q.space)+"/"+operation, body, reply)
}

// firstRows pages through "scan" or "parked", whose pages may be short or empty.
func (q query) firstRows(ctx context.Context, operation string, most int) (rows []row, err error) {
	type job struct {
		row
		Tuple json.RawMessage
	}
	for cursor := ""; ; {
		var page struct {
			Tuples []json.RawMessage
			Jobs   []job
			Cursor string
		}
		if err := q.run(ctx, operation, map[string]any{"max": most - len(rows), "cursor": cursor}, &page); err != nil {
			return nil, err
		}
		for _, waiting := range page.Tuples {
			page.Jobs = append(page.Jobs, job{Tuple: waiting})
		}
		for _, job := range page.Jobs {
			encoded, err := notation.ParseJSONTuple(nil, job.Tuple)
			if err != nil {
				return nil, err
			}
			rows = append(rows, row{shorten(notation.Text(encoded)), job.Failures, job.Error})
		}
		cursor = page.Cursor
		if cursor == "" || len(rows) >= most {
			return rows, nil
		}
	}
}

func shorten(text string) string {
	if start := fmt.Sprintf("%.*s", previewRunes, text); start != text {
		return start + "…"
	}
	return text
}

func (q query) advice(ctx context.Context) (string, error) {
	var reply struct {
		Bags []struct {
			admin.Bag
			Space   string          `json:"space"`
			Pattern json.RawMessage `json:"pattern"`
			Oldest  json.RawMessage `json:"oldest"`
			Longest json.RawMessage `json:"longest"`
		}
	}
	err := q.call(ctx, http.MethodGet, "/v1/bags", nil, &reply)
	if err != nil {
		return "", err
	}
	var bags []admin.Bag
	for _, named := range reply.Bags {
		if named.Space == q.space {
			if named.Bag.Pattern, err = notation.ParseJSONPattern(nil, named.Pattern); err != nil {
				return "", err
			}
			bags = append(bags, named.Bag)
		}
	}
	return mismatch.NewUnfinishedIndex(bags).Advice(admin.Space{Name: q.space}, tuple.MustParsePattern(q.pattern)), nil
}
