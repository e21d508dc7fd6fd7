package planted

var httpapiBugs = []Bug{
	{
		Name:   "http-ignores-ids",
		edits:  []edit{{"internal/server/httpapi/requests.go", `if r.Name == "" {`, `if r.Name = ""; false {`}},
		faults: "drop-replies", flags: []string{"--workloads=bags,histories,wake"}, breaks: repeated,
	},
}
