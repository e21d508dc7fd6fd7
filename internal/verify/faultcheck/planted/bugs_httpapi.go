package planted

var httpapiBugs = []Bug{
	{
		Name: "http-ignores-ids",
		edits: []edit{
			{"internal/server/httpapi/requests.go", `"math"`, `"math"; "time"`},
			{"internal/server/httpapi/requests.go", "} else if !jsontext", "} else if r.Name += time.Now().String(); !jsontext"},
		},
		faults: "drop-replies", flags: []string{"--workloads=bags,histories,wake"}, breaks: repeated,
	},
}
