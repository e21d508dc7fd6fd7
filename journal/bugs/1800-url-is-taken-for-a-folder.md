# 1800. A URL is taken for a local folder

- **Found by.** A trial as a chemist would use the product, and one against real object storage.
- **How it showed.** A drain or backup to `s3://bucket/x` succeeded, and wrote a local folder named `s3:`. `backup -` wrote one named `-`.
- **Cause.** Both are valid relative paths, and each command passed its paths straight to the operating system.
- **Fix.** `cli/paths.go` lists every argument and flag that is a path, and checks them before a command runs. Python passes a URL on unchanged. One slash after the colon is enough, since `pathlib.Path` drops the second.
- **Test.** `TestAURLOrADashNeverBecomesALocalName`, and `test_a_url_is_refused_and_makes_no_folder`.
