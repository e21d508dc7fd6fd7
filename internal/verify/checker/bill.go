package main

import (
	"encoding/json"
	"math"
	"time"
)

// Bill is a space's bill, as `status --json` gives it.
type Bill struct {
	Paid       float64            `json:"paid_s"`
	Useful     float64            `json:"useful_s"`
	InProgress float64            `json:"in_progress_s"`
	Lost       float64            `json:"lost_percent"`
	Causes     map[string]float64 `json:"lost_by_cause"`
	Partial    bool
}

// billedSlots has the slots of each kind of worker that is billed, and reportGap the longest time between its reports.
var billedSlots = map[string]float64{"go-work": 3, "script": 2, "state-file": 2, "py-work": 2}

const reportGap = 10 * time.Second

var billForgeries = []Forgery{
	forgeBill("bill-adds-up", func(b *Bill) { b.Useful += b.Paid / 10 }),
	forgeBill("bill-is-bounded", func(b *Bill) { b.Paid *= 3 }),
	forgeBill("bill-is-partial", func(b *Bill) { b.Partial = !b.Partial }),
}

func forgeBill(promise string, change func(*Bill)) Forgery {
	return Forgery{promise, func(e *Ev) bool {
		if e.A.Bill == nil {
			return false
		}
		e.A.Bill = new(*e.A.Bill)
		change(e.A.Bill)
		return true
	}}
}

func (w *Work) askForBill() *Ev {
	e := &Ev{Who: shell.name, Q: Req{Op: "bill", Space: w.space}, T0: now()}
	_, text := w.cl.cli(time.Minute, "status", "--json", "--space", w.space)
	var status struct {
		Spaces []struct {
			Name string
			Bill *Bill
		}
	}
	_ = json.Unmarshal([]byte(text), &status)
	for _, s := range status.Spaces {
		if s.Name == w.space {
			e.A.Bill = s.Bill
		}
	}
	if e.T1 = now(); e.A.Bill == nil {
		e.A.Code, e.A.Msg = "other", text
	}
	return e
}

// checkBill holds the bill against the lives of the workers. It has no lower bound, since a worker that dies unheard is not billed.
func checkBill(record []*Ev) (v verdict) {
	var most float64
	var isPartial, mayBePartial bool
	for _, e := range record {
		switch e.Q.Op {
		case "worker": // The time from its last report to its death is an estimate.
			most += billedSlots[e.Who] * (e.T1 - e.T0 + reportGap).Seconds()
			mayBePartial = mayBePartial || billedSlots[e.Who] == 0
		case "finish":
			isPartial, mayBePartial = isPartial || e.ok(), true
		}
	}
	for _, e := range record {
		b := e.A.Bill
		if b == nil {
			continue
		}
		var causes float64
		for _, share := range b.Causes {
			causes += share
		}
		if math.Abs(causes-b.Lost) > 0.5 || math.Abs(100*(b.Useful+b.InProgress)/b.Paid+b.Lost-100) > 0.5 {
			v.add("bill-adds-up", "%v", e)
		}
		if b.Paid <= 0 || b.Paid > most {
			v.add("bill-is-bounded", "the workers had at most %.0f slot-seconds: %v", most, e)
		}
		if b.Partial && !mayBePartial || !b.Partial && isPartial {
			v.add("bill-is-partial", "%v", e)
		}
	}
	return v
}
