package planted

var exporterBugs = []Bug{
	{
		Name:   "drain-ends-at-its-first-none",
		edits:  []edit{{"internal/tools/exporter/rounds.go", "reply.Count == 0 {\n\t\t\tnones++", "reply.Count == 0 {\n\t\t\tnones, takes = 2, nil"}},
		faults: "delay,failovers", flags: []string{"--workloads=exports", "--duration=20s"}, breaks: lost,
	},
}
