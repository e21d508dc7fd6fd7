package planted

// pythonBugs are in the launcher of Python's space.work.
var pythonBugs = []Bug{
	{
		Name:   "python-loop-ignores-a-refusal",
		edits:  []edit{{pythonSource + "/shardline/_work/launcher.py", `if outcome != "finished":`, "if False:"}},
		pytest: pytest{"test_on_finish_hears_of_a_refusal_inside_a_batch", "a refused finish was reported as stored"},
	},
}
