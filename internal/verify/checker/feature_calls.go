package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	sl "github.com/shardline/shardline"
)

// valueOf gives the bytes of the large value with this size.
func valueOf(size int) []byte {
	text := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8), byte(size >> 16)}).Read(text)
	return text
}

// viaLibraryToo makes the requests that release 0.4 added.
func viaLibraryToo(ctx context.Context, c *sl.Client, claim *sl.Claim, q Req, a *Resp) (many []sl.Tuple, err error) {
	switch p := q.Pat.pattern(); q.Op {
	case "watch":
		watch := c.Watch(p, q.Cursor)
		for range q.Max {
			t, err := watch.Next(ctx)
			if err != nil {
				return nil, err
			}
			many = append(many, t)
		}
		a.Cursor = watch.Cursor()
	case "pause":
		_, err = c.Pause(ctx, p)
	case "unpause":
		_, err = c.Unpause(ctx, p)
	case "cap":
		_, err = c.SetBag(ctx, p, sl.BagSettings{Keep: q.Keep, Field: q.Field, Lowest: q.Lowest, Confirm: q.Keep != sl.KeepAll})
	case "rate":
		_, err = c.SetBag(ctx, p, sl.BagSettings{Rate: float64(q.Size)})
	case "require":
		_, err = c.SetBag(ctx, p, sl.BagSettings{RequireTag: &q.Version})
	case "quota":
		_, err = c.SetSpace(ctx, q.Space, sl.SpaceSettings{MaxBytes: new(int64(q.Size))})
	case "usage":
		var spaces []sl.SpaceInfo
		spaces, err = c.Usage(ctx)
		a.N = -1
		for _, s := range spaces {
			if s.Name == q.Space && s.Bytes != nil && !s.AtLeast {
				a.N = int(*s.Bytes)
			}
		}
	case "put":
		put := c.Put
		if claim != nil {
			put = claim.Put
		}
		var ref string
		ref, err = put(ctx, bytes.NewReader(valueOf(q.Size)))
		a.Refs = []string{ref}
	case "get":
		var got bytes.Buffer
		if err = c.Get(ctx, q.Ref, &got); err == nil && !bytes.Equal(got.Bytes(), valueOf(got.Len())) {
			err = io.ErrUnexpectedEOF
		}
		a.N = got.Len()
	case "delete":
		a.Changed, err = c.DeleteValue(ctx, q.Ref)
	case "values":
		for v, e := range c.Values(ctx) {
			if err = e; e == nil {
				a.Refs = append(a.Refs, v.Ref)
			}
		}
	default:
		panic(q.Op)
	}
	return many, err
}

// setting records a setting, which needs every shard and the catalog, and so is owed no answer. One that fails is
// a violation, and is repeated so that the rest of the record can still be judged.
func (w *Work) setting(q Req) {
	e := &Ev{Q: q, T0: now()}
	for e.A = w.send(w.ctx, w.roamer(), q); !e.ok() && w.ctx.Err() == nil; e.A = w.send(w.ctx, w.roamer(), q) {
		w.violate("no-failed-request", "%v", e)
		time.Sleep(time.Second)
	}
	e.T1 = now()
	w.log(e)
}

// shell is the caller that runs the command line.
var shell = &Caller{name: "shell", addr: "shell"}

func shellCan(q Req) bool {
	return slices.Contains([]string{"out", "in", "inp", "rd", "rdp", "scan", "count", "move", "cancel", "requeue", "drop_parked", "pause", "unpause", "release", "fail", "renew"}, q.Op) ||
		q.Op == "finish" && q.Upd == nil && q.Claims == nil && q.Then == nil
}

// viaShell meets a deadline with --timeout, SIGINT or SIGTERM.
func (r *Run) viaShell(ctx context.Context, q Req) (a Resp) {
	text := func(t Tup) string { b, _ := json.Marshal(t); return string(b) }
	args := []string{q.Op}
	if two := map[string]string{"requeue": "requeue", "drop_parked": "drop"}[q.Op]; two != "" {
		args = []string{"parked", two}
	}
	add := func(when bool, more ...any) {
		for _, arg := range more {
			if when {
				args = append(args, fmt.Sprint(arg))
			}
		}
	}
	var input, out, errs strings.Builder
	for _, t := range q.Tuples {
		fmt.Fprintln(&input, text(t))
	}
	add(q.Claim != "", q.Claim)
	add(q.Op == "fail", "no")
	add(q.Pat != nil, text(q.Pat))
	add(q.Tuples != nil, "-")
	add(true, "--space", q.Space, "--json")
	add(q.ID != "", "--id", q.ID)
	add(q.Max > 0 && (q.Op == "in" || q.Op == "inp"), "--max", q.Max)
	add(q.Priority != nil, "--priority", q.priority())
	add(q.Delay > 0, "--delay", q.Delay)
	add(q.To != "", "--to-space", q.To)
	add(q.Then != nil, "--then", text(q.Then))
	add(q.AllowParked, "--allow-parked")
	deadline, has := ctx.Deadline()
	signals := has && rand.N(2) == 0
	if has && !signals {
		add(true, "--timeout", max(time.Until(deadline), time.Millisecond))
	} else {
		add(true, "--timeout", "3m")
	}
	cmd := command(binary, args...)
	if old := os.Getenv("SHARDLINE_03_BIN"); old != "" && !has && q.Then == nil && !strings.HasSuffix(q.Op, "pause") && rand.N(2) == 0 {
		cmd = command(old, args...)
		defer func() { a.Msg += "(0.3)" }()
	}
	cmd.Env, cmd.Stdin, cmd.Stdout, cmd.Stderr = append(r.cl.env(), "GOMAXPROCS=2"), strings.NewReader(input.String()), &out, &errs
	must(cmd.Start())
	if signals {
		defer context.AfterFunc(ctx, func() { _ = cmd.Process.Signal(pick([]syscall.Signal{syscall.SIGINT, syscall.SIGTERM})) })()
	}
	defer context.AfterFunc(r.ctx, func() { _ = cmd.Process.Kill() })()
	_ = cmd.Wait()
	for line := range strings.Lines(out.String()) {
		switch line = strings.TrimSpace(line); {
		case q.Op == "pause" || q.Op == "unpause" || line == "":
		case line[0] == '[':
			a.Tuples = append(a.Tuples, parseReply([]byte(`{"tuple":`+line+`}`)).Tuples...)
		case line[0] == '{':
			a = parseReply([]byte(line))
		case strings.Contains(line, "parked"):
			a.Changed = true
		default:
			a.N, _ = strconv.Atoi(line)
		}
	}
	code, msg := cmd.ProcessState.ExitCode(), errs.String()
	says := func(words ...string) bool {
		return slices.ContainsFunc(words, func(w string) bool { return strings.Contains(msg, w) })
	}
	switch a.Msg = fmt.Sprintf("exit %d: %s", code, strings.TrimSpace(msg)); {
	case code == 0, code == 1 && (q.Op == "inp" || q.Op == "rdp"), a.Tuples != nil && (q.Op == "in" || q.Op == "inp"):
		a.Msg = ""
	case code == 2 && says("emptied", "no space", "dropped"):
		a.Code = "no_space"
	case code == 2 && says("member of a group"):
		a.Code = "invalid"
	case code == 2 && says("claim", "taken back"):
		a.Code = "claim_lost"
	case code == 2 && says("quota", "disk"):
		a.Code = "disk_full"
	case code == 4, code == -1 && q.Op != "in" && q.Op != "inp", says("partway", "only some", "may have", "may yet", "unknown", "may or may not", "not known"):
		a.Code = "outcome_unknown"
	case code == 3, code == -1, code >= 128:
		a.Code = "timeout"
	default:
		a.Code = "other"
	}
	return a
}
