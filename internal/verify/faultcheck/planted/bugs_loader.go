package planted

const (
	loaderHistory = "internal/tools/loader/history.go"
	editedFiles   = "TestEachRowOfALibraryBecomesOneJob"
)

// loaderBugs are in knowing a file that has been loaded before.
var loaderBugs = []Bug{
	{
		Name:  "resaved-file-is-another",
		edits: []edit{{loaderHistory, "switch byValues := p.byValues(h.pattern); {", "switch byValues := false; {"}},
		test:  goTest{"./internal/tools/loader", editedFiles, "would be loaded twice"},
	},
	{
		Name: "edit-seen-only-by-the-first-row",
		edits: []edit{
			{loaderHistory, "h.found[s.First] || shared*4 >= len(s.Sample)", "h.found[s.First]"},
			{"internal/tools/loader/overlap.go", "err != nil || len(twice) > 0 {", "err != nil || len(twice) < 0 {"},
		},
		test: goTest{"./internal/tools/loader", "TestNoSequenceOfEditsLoadsARowTwice", "the jobs of row"},
	},
	{
		Name:  "whole-last-row-taken-for-a-cut-one",
		edits: []edit{{loaderHistory, "if h.found[cut.Unended.Values] {", "if false {"}},
		test:  goTest{"./internal/tools/loader", editedFiles, "An error is expected"},
	},
}
