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
	{
		Name:  "late-request-reaches-a-later-space",
		edits: []edit{{"internal/server/httpapi/operations.go", "x.spaceID(ctx)", "x.session.SpaceID(ctx, name)"}},
		test:  goTest{"./internal/server/httpapi", "TestNoRequestOutlivesItsSpace", "outlived its space"},
	},
	{
		Name:  "late-setting-reaches-a-later-space",
		edits: []edit{{"internal/core/cluster/choices.go", "if space.ID > r.lastSpace {", "if false {"}},
		test:  goTest{"./internal/server/httpapi", "TestNoRequestOutlivesItsSpace", "outlived its space"},
	},
	{
		Name:  "move-goes-on-into-a-later-space",
		edits: []edit{{gatewayDir + "bulk/steps.go", "cmp.Or(target, o.ToSpace)", "cmp.Or(o.ToSpace, target)"}},
		test:  goTest{"./internal/server/httpapi", "TestAMoveStaysWithTheTargetThatItWasBegunFor", "Not equal"},
	},
}
