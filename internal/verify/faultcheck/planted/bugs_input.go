package planted

// inputBugs let a client's odd request crash a node. The fuzzers reach them.
var inputBugs = []Bug{
	{
		Name:  "short-cursor-believed",
		edits: []edit{{"internal/protocol/tuple/signature.go", "return len(key) == 8", "return true"}},
		test:  goTest{simulation, "FuzzFrames", "index out of range"},
	},
	{
		Name:  "outcome-fits-any-request",
		edits: []edit{{gatewayDir + "kernel/replies.go", "case outcome.Status != command.Done:\n\t\treturn true", "case true:\n\t\treturn true"}},
		test:  goTest{simulation, "FuzzFrames", "out of range"},
	},
}
