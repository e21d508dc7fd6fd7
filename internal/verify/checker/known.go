package main

import "flag"

var strict = flag.Bool("strict", false, "fail on known bugs too")

// known are the checks that fail at b09b0e1 because of a known bug. They are counted, and fail a run only with -strict.
// Take a line out once its bug is mended.
var known = map[string]string{
	"resumed-move-arrived":      "bug 28, a repeated move ends before its tuples have arrived",
	"listing-beside-move":       "bug 27, a scan, top or count misses or doubles a tuple beside a move",
	"repeated-cancel-left-none": "a cancel that was cut off puts its last batch back",
	"claim-age":                 "bug 36, claims look older after a slow start",
}

func (w *Work) excuse(v Violation, totals *Totals) bool {
	if known[v.Promise] == "" || *strict {
		return false
	}
	w.lock.Lock()
	defer w.lock.Unlock()
	if totals.known[v.Promise]++; totals.known[v.Promise] == 1 {
		say("known %s: %.600s", v.Promise, v.Detail)
	}
	return true
}
