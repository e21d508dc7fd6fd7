package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	sl "github.com/shardline/shardline"
)

// Tup is a tuple or a pattern. Its values are int64 and string.
type Tup []any

type wild string

const (
	anyInt  wild = "int"
	anyText wild = "string"
	anyKind wild = "any"
)

func (w wild) String() string               { return "?" + string(w) }
func (w wild) MarshalJSON() ([]byte, error) { return []byte(`{"any":"` + string(w) + `"}`), nil }

// span is a range of ints, with both bounds included. jobField stands for a job's field in a claim's read.
type (
	span     struct{ lo, hi int64 }
	jobField int
)

func (s span) MarshalJSON() ([]byte, error) {
	return fmt.Appendf(nil, `{"any":"int","ge":%d,"lt":%d}`, s.lo, s.hi+1), nil
}
func (f jobField) MarshalJSON() ([]byte, error) { return fmt.Appendf(nil, `{"field":%d}`, f), nil }

func tup(fields ...any) Tup {
	for i, f := range fields {
		switch v := f.(type) {
		case int:
			fields[i] = int64(v)
		case json.Number:
			fields[i], _ = v.Int64()
		}
	}
	return fields
}

func (t Tup) n(i int) int64 { return t[i].(int64) }

func (p Tup) matches(t Tup) bool {
	if len(p) != len(t) {
		return false
	}
	for i, f := range p {
		n, isInt := t[i].(int64)
		if s, ranged := f.(span); ranged && isInt && s.lo <= n && n <= s.hi {
			continue
		}
		if f != t[i] && f != anyKind && (f != anyInt || !isInt) && (f != anyText || isInt) {
			return false
		}
	}
	return true
}

func (p Tup) pattern() (out sl.Pattern) {
	for _, f := range p {
		switch f {
		case anyInt:
			f = sl.Int
		case anyText:
			f = sl.String
		case anyKind:
			f = sl.Any
		}
		switch v := f.(type) {
		case span:
			f = sl.Where(sl.Int).Ge(v.lo).Lt(v.hi + 1)
		case jobField:
			f = sl.Field(int(v))
		}
		out = append(out, f)
	}
	return out
}

// Upd is an update, in the form that HTTP takes.
type Upd struct {
	Kind     string `json:"kind"`
	Pat      Tup    `json:"pattern"`
	Field    int    `json:"field,omitempty"`
	Delta    int64  `json:"delta,omitempty"`
	Tuple    Tup    `json:"tuple,omitempty"`
	Expected Tup    `json:"expected,omitempty"`
	Initial  Tup    `json:"initial,omitempty"`
}

func (u Upd) library() (out sl.Update) {
	switch p := u.Pat.pattern(); u.Kind {
	case "add":
		out = sl.Add(p, u.Field, u.Delta)
	case "keep_max":
		out = sl.KeepMax(p, u.Field, sl.Tuple(u.Tuple))
	case "keep_min":
		out = sl.KeepMin(p, u.Field, sl.Tuple(u.Tuple))
	case "set":
		out = sl.Set(p, sl.Tuple(u.Tuple))
	default:
		out = sl.Swap(p, sl.Tuple(u.Expected), sl.Tuple(u.Tuple))
	}
	if u.Initial != nil {
		out = out.OrCreate(sl.Tuple(u.Initial))
	}
	return out
}

// Req is what a client sent, and Resp what it got back. An empty Code is success.
type Req struct {
	Op, Space, ID, Claim string
	Pat                  Tup
	Tuples               []Tup
	Upd                  []Upd
	Max, Tries, Field    int
	Lease, MaxAge, Delay T
	Priority             *int
	To, Cursor           string
	Lowest               bool
	Claims               []string // of a finish of several
	Reads, After         []Tup
	Then                 Tup // makes Tuples a group
	AllowParked, Afresh  bool
	Mark                 Mark
	Keep, Size           int
	Ref                  string
	Version              string // a worker's tag, or the one that a bag requires
	Job                  Tup    // the claimed tuple, for the record only
}

type Resp struct {
	Code, Msg string
	Tuples    []Tup
	Claims    []string
	Changed   bool
	Counts    sl.Counts
	Jobs      []Job // more about each of Tuples, for a claim, parked and held
	N         int   // moved, removed, requeued or taken back
	Cursor    string
	Refs      []string
	Mark      Mark
	Bill      *Bill
	Note      string // a warning that came with the answer
}

// Job is what is said of a claimed or parked tuple. A read that was not made is the empty tuple.
type Job struct {
	Failures, Priority int
	Age                T
	Reads              []Tup
}

func (q *Req) priority() int {
	if q.Priority == nil {
		return 0
	}
	return *q.Priority
}

// Ev is one line of the record.
type Ev struct {
	Who, Tag string
	T0, T1   T
	Q        Req
	A        Resp
}

func (e *Ev) ok() bool { return e.A.Code == "" }

func (e *Ev) String() string {
	q, a := e.Q, e.A
	q.Cursor, a.Cursor = q.Cursor[max(0, len(q.Cursor)-8):], a.Cursor[max(0, len(a.Cursor)-8):]
	q.Tuples, a.Tuples, a.Jobs, a.Claims = head(q.Tuples), head(a.Tuples), head(a.Jobs), head(a.Claims)
	return fmt.Sprintf("[%.4f %.4f] %s %s%s ->%s", e.T0.Seconds(), e.T1.Seconds(), e.Who, e.Tag, setFields(q), setFields(a))
}

func setFields(record any) (text string) {
	for field, value := range reflect.ValueOf(record).Fields() {
		if !value.IsZero() {
			text += fmt.Sprintf(" %s=%v", field.Name, reflect.Indirect(value))
		}
	}
	return text
}

func head[E any](t []E) []E { return t[:min(len(t), 12)] }

func (q *Req) effects() (e sl.Effects) {
	for _, t := range q.Tuples {
		e.Outs = append(e.Outs, sl.Tuple(t))
	}
	if q.Then != nil {
		e.Groups, e.Outs = []sl.Group{{Members: e.Outs, Then: sl.Tuple(q.Then), AllowParked: q.AllowParked}}, nil
	}
	for _, u := range q.Upd {
		e.Updates = append(e.Updates, u.library())
	}
	return e
}

func (q *Req) blocks() bool {
	return q.Op == "in" || q.Op == "rd" || q.Op == "claim" || q.Op == "wait" || q.Op == "watch" || q.Op == "update" && q.Upd[0].Initial == nil
}

// Caller is a Go client that may roam, one that is pinned to a node, a Python client, or HTTP to one node.
type Caller struct {
	name   string
	client *sl.Client
	bridge *Bridge
	roams  bool
	addr   string
}

func failure(err error) (a Resp) {
	if err != nil {
		if a.Code, a.Msg = sl.ErrorCode(err), err.Error(); errors.Is(err, sl.ErrParked) {
			a.Code = "parked"
		} else if a.Code == "" {
			a.Code = "other"
		}
	}
	return a
}

func viaLibrary(ctx context.Context, client *sl.Client, q Req) Resp {
	c, p, id := client.Space(q.Space), q.Pat.pattern(), sl.WithID(q.ID)
	var (
		a     Resp
		err   error
		one   sl.Tuple
		many  []sl.Tuple
		claim *sl.Claim
	)
	if q.Claim != "" {
		claim, err = c.ResumeClaim(q.Claim)
		must(err)
	}
	schedule := []sl.Option{id, sl.WithDelay(q.Delay)}
	if q.Priority != nil {
		schedule = append(schedule, sl.WithPriority(*q.Priority))
	}
	switch q.Op {
	case "out":
		if q.Then != nil {
			err = c.OutGroup(ctx, q.effects().Groups[0], schedule...)
			break
		}
		err = c.OutMany(ctx, q.effects().Outs, schedule...)
	case "in":
		if q.Max > 0 {
			many, err = c.InMany(ctx, p, q.Max, id)
		} else {
			one, err = c.In(ctx, p, id)
		}
	case "inp":
		if q.Max > 0 {
			many, err = c.InpMany(ctx, p, q.Max, id)
		} else {
			one, _, err = c.Inp(ctx, p, id)
		}
	case "rd":
		one, err = c.Rd(ctx, p)
	case "rdp":
		one, _, err = c.Rdp(ctx, p)
	case "update":
		one, a.Changed, err = c.Update(ctx, q.Upd[0].library(), id)
	case "claim":
		var claims []*sl.Claim
		claims, err = c.ClaimMany(ctx, p, max(q.Max, 1), id, sl.WithLease(q.Lease), sl.WithTries(q.Tries), sl.Detached(),
			sl.WithMaxAge(q.MaxAge), sl.WithTag(q.Version), sl.WithReads(patterns(q.Reads)...))
		for _, k := range claims {
			many, a.Claims, a.Jobs = append(many, k.Tuple), append(a.Claims, k.ID()), append(a.Jobs, jobIn(k))
		}
	case "finish":
		if claim != nil {
			err = claim.Finish(ctx, q.effects(), schedule...)
			break
		}
		var claims []*sl.Claim
		for _, text := range q.Claims {
			claim, err = c.ResumeClaim(text)
			must(err)
			claims = append(claims, claim)
		}
		err = c.FinishMany(ctx, claims, q.effects(), schedule...)
	case "release":
		err = claim.Release(ctx, schedule...)
	case "renew":
		err = claim.Renew(ctx)
	case "fail":
		a.Changed, err = claim.Fail(ctx, "no", schedule...)
	case "count":
		a.Counts, err = c.Count(ctx, p)
	case "wait":
		opts := []sl.Option{sl.After(patterns(q.After)...), sl.AllowEmpty()} // The models keep no past.
		if q.AllowParked {
			opts = append(opts, sl.AllowParked())
		}
		err = c.Wait(ctx, p, opts...)
	case "requeue":
		if q.Afresh {
			a.N, err = c.RequeueAfresh(ctx, p)
			break
		}
		a.N, err = c.Requeue(ctx, p)
	case "move":
		a.N, err = c.Move(ctx, p, append(schedule, sl.ToSpace(q.To))...)
	case "cancel":
		a.N, err = c.Cancel(ctx, p)
	case "top":
		many, err = c.Top(ctx, p, sl.Ranking{Field: q.Field, Max: q.Max, Lowest: q.Lowest})
	case "parked":
		for job, e := range c.ScanParked(ctx, p) {
			if err = e; e == nil {
				many, a.Jobs = append(many, job.Tuple), append(a.Jobs, Job{Failures: job.Failures})
			}
		}
	case "held", "take_back":
		var held []sl.HeldJob
		for job, e := range c.Held(ctx, p) {
			if err = e; e == nil && q.Op == "held" {
				many, a.Jobs = append(many, job.Tuple), append(a.Jobs, Job{Failures: job.Tries - 1, Priority: job.Priority, Age: job.Age})
			}
			held = append(held, job)
		}
		if err == nil && q.Op == "take_back" {
			a.N, err = c.TakeBack(ctx, held...)
		}
	case "scan":
		for t, e := range c.Scan(ctx, p) {
			if err = e; e == nil {
				many = append(many, t)
			}
		}
	case "create":
		keys := map[string]int{}
		for _, name := range q.Pat {
			keys[name.(string)] = 1
		}
		_, err = c.CreateSpace(ctx, q.Space, keys)
	case "empty":
		err = c.EmptySpace(ctx, q.Space)
	case "drop":
		err = c.DropSpace(ctx, q.Space)
	default:
		many, err = viaLibraryToo(ctx, c, claim, q, &a)
	}
	if err != nil {
		return failure(err)
	}
	if one != nil {
		many = append(many, one)
	}
	for _, t := range many {
		a.Tuples = append(a.Tuples, Tup(t))
	}
	return a
}

func patterns(list []Tup) (out []sl.Pattern) {
	for _, p := range list {
		out = append(out, p.pattern())
	}
	return out
}

func jobIn(k *sl.Claim) Job {
	job := Job{Failures: k.Failures, Priority: k.Priority}
	for _, read := range k.Reads {
		job.Reads = append(job.Reads, Tup(read))
	}
	return job
}

// body is the request as HTTP takes it.
func (q Req) body() map[string]any {
	body := map[string]any{}
	if q.Op == "update" {
		text, _ := json.Marshal(q.Upd[0])
		var fields map[string]json.RawMessage
		must(json.Unmarshal(text, &fields))
		for k, v := range fields {
			body[k] = v
		}
		q.Upd = nil
	}
	if q.Op == "fail" {
		body["error"] = "no"
	}
	if q.Op == "claim" {
		q.Max = max(q.Max, 1)
	}
	for k, v := range map[string]any{"id": q.ID, "claim": q.Claim, "claims": q.Claims, "pattern": q.Pat, "tuples": q.Tuples, "updates": q.Upd,
		"max": q.Max, "tries": q.Tries, "lease_ms": q.Lease.Milliseconds(), "max_age_ms": q.MaxAge.Milliseconds(), "delay_ms": q.Delay.Milliseconds(),
		"priority": q.Priority, "to_space": q.To, "cursor": q.Cursor, "field": q.Field, "lowest": q.Lowest, "reads": q.Reads, "after": q.After,
		"then": q.Then, "allow_parked": q.AllowParked, "afresh": q.Afresh, "tag": q.Version} {
		if !reflect.ValueOf(v).IsZero() {
			body[k] = v
		}
	}
	return body
}

func (r *Run) viaHTTP(ctx context.Context, addr string, q Req) Resp {
	if q.isSaving() {
		return r.viaHTTPState(ctx, addr, q)
	}
	body := q.body()
	if q.ID == noID {
		delete(body, "id")
	}
	if q.Op == "wait" { // Over HTTP it counts the parked jobs, and leaves the rest to its caller.
		delete(body, "allow_parked")
		body["allow_empty"] = true
	}
	if (q.Op == "in" || q.Op == "inp" || q.Op == "cancel") && q.ID == "" {
		body["id"] = fmt.Sprint("take", r.serial.Add(1))
	}
	// Half of the calls with a deadline tell the node of it. The others hang up.
	if deadline, has := ctx.Deadline(); has && rand.N(2) == 0 {
		body["timeout_ms"] = max(time.Until(deadline).Milliseconds(), 1)
		var cancel func()
		ctx, cancel = context.WithDeadline(r.ctx, deadline.Add(time.Second))
		defer cancel()
	}
	if q.Op == "cancel" {
		_, text, err := r.web(ctx, "GET", addr, "/v1/spaces/"+q.Space, nil)
		if err != nil {
			return Resp{Code: "transport", Msg: err.Error()}
		}
		var space struct{ ID uint64 }
		if must(json.Unmarshal(text, &space)); space.ID == 0 {
			return parseReply(text)
		}
		body["space_id"] = space.ID
	}
	text, err := json.Marshal(body)
	must(err)
	_, text, err = r.web(ctx, "POST", addr, "/v1/spaces/"+q.Space+"/"+q.Op, bytes.NewReader(text))
	if err != nil {
		return Resp{Code: "transport", Msg: err.Error()}
	}
	a := parseReply(text)
	if q.Op == "wait" && a.Counts.Parked > 0 && !q.AllowParked {
		a.Code = "parked"
	}
	return a
}

func parseReply(text []byte) (a Resp) {
	type job struct {
		Claim                     string
		Tuple                     Tup
		Failures, Tries, Priority int
		AgeMS                     int64 `json:"age_ms"`
		Reads                     []any
	}
	var reply struct {
		Error                     struct{ Code, Message string }
		Tuple                     Tup
		Tuples                    []Tup
		Claims, Jobs              []job
		Changed                   bool
		Parked                    any
		Waiting, Claimed, Delayed int64
		Moved, Removed, Requeued  int
		Cursor, Note              string
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&reply); err != nil {
		return Resp{Code: "other", Msg: string(text)}
	}
	a = Resp{Code: reply.Error.Code, Msg: reply.Error.Message, Changed: reply.Changed || reply.Parked == true,
		N: reply.Moved + reply.Removed + reply.Requeued, Cursor: reply.Cursor, Note: reply.Note}
	if parked, is := reply.Parked.(json.Number); is {
		a.Counts = sl.Counts{Waiting: reply.Waiting, Claimed: reply.Claimed, Delayed: reply.Delayed}
		a.Counts.Parked, _ = parked.Int64()
	}
	if reply.Tuple != nil {
		reply.Tuples = append(reply.Tuples, reply.Tuple)
	}
	for _, k := range append(reply.Claims, reply.Jobs...) {
		if reply.Tuples = append(reply.Tuples, k.Tuple); k.Claim != "" {
			a.Claims = append(a.Claims, k.Claim)
		}
		j := Job{Failures: max(k.Failures, k.Tries-1), Priority: k.Priority, Age: T(k.AgeMS) * time.Millisecond}
		for _, read := range k.Reads {
			fields, _ := read.([]any)
			if read == false {
				fields = []any{}
			}
			j.Reads = append(j.Reads, tup(fields...))
		}
		a.Jobs = append(a.Jobs, j)
	}
	for _, t := range reply.Tuples {
		a.Tuples = append(a.Tuples, tup(t...))
	}
	return a
}

// send repeats a `wait` that a node of release 0.5 refuses during an upgrade, since today's clients need that node upgraded.
func (r *Run) send(ctx context.Context, c *Caller, q Req) Resp {
	for {
		isOld, a := r.isOld.Load(), r.sendOnce(ctx, c, q)
		if !isOld || q.Op != "wait" || a.Code != "version" && !strings.Contains(a.Msg, `unknown key "allow_empty"`) {
			return a
		}
		select {
		case <-ctx.Done():
			return Resp{Code: "timeout"}
		case <-time.After(500 * time.Millisecond):
		}
	}
}

func (r *Run) sendOnce(ctx context.Context, c *Caller, q Req) Resp {
	q = r.noteBags(q)
	switch r.ops.Add(1); {
	case c == shell:
		return r.viaShell(ctx, q)
	case c.bridge != nil:
		return r.viaPython(ctx, c.bridge, q)
	case c.client == nil:
		return r.viaHTTP(ctx, c.addr, q)
	}
	return viaLibrary(ctx, c.client, q)
}

// skewed picks from n with a strong lean to the first ones.
func skewed(n int) int { f := rand.Float64(); return int(f * f * f * float64(n)) }

func (r *Run) roamer() *Caller { return r.roamers[skewed(len(r.roamers))] }

func (r *Run) library() *Caller {
	if rand.N(3) == 0 {
		return pick(r.pinned)
	}
	return r.roamer()
}

// either is a Go or a Python client.
func (r *Run) either() *Caller {
	if len(r.pythons) > 0 && rand.N(6) == 0 {
		return pick(r.pythons)
	}
	return r.library()
}

func (r *Run) anyone() *Caller {
	if rand.N(4) == 0 {
		return pick(r.webs)
	}
	return r.either()
}

// callersFor keeps a named finish with a schedule to Python alone or to the others, since their bytes differ.
func (r *Run) callersFor(q Req) func() *Caller {
	switch {
	case q.isSaving(), q.Op == "cancel", q.Op == "move" || q.Op == "requeue" || q.Op == "take_back" || q.Op == "scan" || q.Op == "held" || q.Op == "parked":
		return func() *Caller { return pick(r.webs) }
	case strings.Contains(q.Space, "mix-"):
		return func() *Caller {
			if q.ID != "" && shellCan(q) && rand.N(12) == 0 {
				return shell
			}
			return r.anyone()
		}
	case q.Op != "finish" || q.priority() == 0 && q.Delay == 0:
		return r.anyone
	case len(r.pythons) > 0 && strings.HasSuffix(q.ID, "7"):
		return func() *Caller { return pick(r.pythons) }
	}
	return func() *Caller { return pick([]*Caller{r.library(), r.library(), pick(r.webs)}) }
}

// plain makes one call that outlasts any fault. Unless it blocks, it is owed an answer.
func (r *Run) plain(c *Caller, q Req) *Ev { return r.until(r.ctx, c, q) }

func (r *Run) until(ctx context.Context, c *Caller, q Req) *Ev {
	e := &Ev{Who: c.name, Q: q, T0: now()}
	if !q.blocks() && c.addr == "" && !slices.Contains([]string{"scan", "parked", "held", "take_back", "move", "cancel", "requeue"}, q.Op) { // those are several requests
		defer r.owe(c.roams, e)()
	}
	e.A = r.send(ctx, c, q)
	e.T1 = now()
	return e
}

// hasty makes one call with a deadline so short that it races with the answer.
func (r *Run) hasty(c *Caller, q Req, most T) *Ev {
	ctx, cancel := context.WithTimeout(r.ctx, 100*time.Microsecond+rand.N(most))
	defer cancel()
	e := &Ev{Who: c.name, Tag: "hasty", Q: q, T0: now()}
	e.A = r.send(ctx, c, q)
	e.T1 = now()
	return e
}

func undecided(code string) bool {
	return code == "timeout" || code == "outcome_unknown" || code == "unavailable" || code == "transport" || code == "overloaded"
}

// insist repeats a named request or a read on one caller after another, until it has an answer.
func (r *Run) insist(q Req) *Ev {
	e := &Ev{Q: q, T0: now()}
	for patience := time.Millisecond << rand.N(10); ; patience = min(patience*4, 1500*time.Millisecond) {
		if r.Wrong == "fresh-id" && q.ID != "" {
			q.ID += "x"
		} else if r.Wrong == "timeout-is-none" && q.Op == "rdp" {
			patience = time.Microsecond
		}
		try := r.hasty(r.callersFor(q)(), q, patience)
		// In mix, a client's first call after an empty gets no_space, which says nothing of another client's try.
		isStale := try.A.Code == "no_space" && strings.Contains(q.Space, "mix-") && q.ID != "" && q.Claim == "" && q.Claims == nil && now() < e.T0+time.Minute
		if e.Who += try.Who + ","; !undecided(try.A.Code) && !isStale || r.ctx.Err() != nil {
			e.A, e.T1 = try.A, try.T1
			return e
		}
		e.Who = e.Who[max(0, len(e.Who)-80):]
		if r.Wrong == "timeout-is-none" && q.Op == "rdp" {
			e.T1 = now()
			return e
		}
		time.Sleep(rand.N(patience/8 + 1))
	}
}

// named gives the request an ID and insists on it, now and then from two callers at once.
func (r *Run) named(q Req) *Ev {
	q.ID = fmt.Sprint("id", r.serial.Add(1))
	if rand.N(6) > 0 {
		return r.insist(q)
	}
	var twin *Ev
	var both sync.WaitGroup
	both.Go(func() { twin = r.insist(q) })
	e := r.insist(q)
	both.Wait()
	// A client's first call after an empty gets no_space, and a quota's refusal does not use a name up.
	isPassing := func(e *Ev) bool {
		return e.A.Code == "disk_full" || e.A.Code == "no_space" && strings.Contains(q.Space, "mix-")
	}
	if isPassing(e) {
		e, twin = twin, e
	}
	if !sameAnswer(e, twin) && !isPassing(twin) && r.ctx.Err() == nil {
		r.violate("one-answer-per-id", "two callers at once:\n%v\n%v", e, twin)
	}
	e.T0, e.T1 = min(e.T0, twin.T0), min(e.T1, twin.T1)
	return e
}

func sameAnswer(a, b *Ev) bool {
	x, y := a.A, b.A
	x.Msg, y.Msg = "", ""
	for _, side := range []*Resp{&x, &y} { // a retry reads afresh
		if side.Jobs = slices.Clone(side.Jobs); side.Code == "no_space" { // HTTP says so of a claim from before an empty
			side.Code = "claim_lost"
		}
		for i := range side.Jobs {
			side.Jobs[i].Reads = nil
		}
	}
	return reflect.DeepEqual(x, y)
}

// sure gets a definite answer in one of the ways that the manual offers.
func (r *Run) sure(q Req) *Ev {
	if rand.N(3) > 0 || q.Op == "cancel" {
		if q.Op == "scan" || q.Op == "held" || q.Op == "parked" || q.Op == "move" || q.Op == "requeue" {
			q.Max = 0
		}
		return r.plain(r.either(), q)
	}
	switch q.Op {
	case "rd", "rdp", "count", "wait", "top", "renew", "watch":
		return r.insist(q)
	case "scan", "held", "parked":
		return r.paged(q)
	case "move", "requeue":
		whole := &Ev{Who: "http-steps", Q: q, T0: now()}
		for {
			step := r.named(q)
			whole.A.Code, whole.A.Msg, whole.A.N, whole.T1 = step.A.Code, step.A.Msg, whole.A.N+step.A.N, step.T1
			if step.A.N == 0 {
				return whole
			}
		}
	case "take_back":
		list := r.paged(Req{Op: "held", Space: q.Space, Pat: q.Pat})
		whole := &Ev{Who: "http-steps", Q: q, T0: list.T0, A: Resp{Code: list.A.Code, Msg: list.A.Msg}}
		for _, claim := range list.A.Claims {
			if step := r.named(Req{Op: q.Op, Space: q.Space, Claim: claim}); step.ok() {
				whole.A.N++
			} else if step.A.Code != "claim_lost" {
				whole.A.Code, whole.A.Msg = step.A.Code, step.A.Msg
			}
		}
		whole.T1 = now()
		return whole
	}
	return r.named(q)
}

// paged lists over HTTP, and asks any node for each page.
func (r *Run) paged(q Req) *Ev {
	whole := &Ev{Who: "http-pages", Q: q, T0: now()}
	for a := &whole.A; ; {
		page := r.insist(q).A
		a.Code, a.Msg, whole.T1 = page.Code, page.Msg, now()
		a.Tuples, a.Jobs, a.Claims = append(a.Tuples, page.Tuples...), append(a.Jobs, page.Jobs...), append(a.Claims, page.Claims...)
		if q.Cursor = page.Cursor; q.Cursor == "" {
			return whole
		}
	}
}

// brisk is sure, but never stuck on one node.
func (r *Run) brisk(q Req) *Ev { return r.plain(r.roamer(), q) }
