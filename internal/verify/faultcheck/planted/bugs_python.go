package planted

// pythonBugs are in the loop of Python's space.work.
var pythonBugs = []Bug{
	{
		Name:   "python-loop-ignores-a-refusal",
		edits:  []edit{{pythonSource + "/shardline/_work/finisher.py", `for each in reply.get("refusals", ())}`, "for each in ()}"}},
		pytest: pytest{"test_on_finish_hears_of_a_refusal_inside_a_batch", "a refused finish was reported as stored"},
	},
}
