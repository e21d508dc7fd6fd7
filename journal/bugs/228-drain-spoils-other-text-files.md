# 228. A drain spoiled text files of another kind

- **Found by.** The tester of the fixes to files.
- **How it showed.** It added to files with another column order, semicolons, tabs, Windows-1252 or a JSON document, and exited with 0. A plain export to a link also added to a file that was open on an inherited descriptor.
- **Cause.** Only magic bytes were compared, and JSON against not JSON. Any link to an open file counted as a stream.
- **Fix.** `Layout.Joint` samples the file as `load` does, and compares its delimiter, width and header, or its kind of JSON row. All its text must be UTF-8. A link is a stream only if it leads through a folder of descriptors.
- **Test.** `tabular.TestRowsFollowOnlyAFileOfTheirKind`, `exporter.TestALinkToAnOpenFileIsNoStream`.
- **Cost.** Each new drain reads its file once. Patterns of different lengths can no longer share a CSV file, which `load` could not read.
