# 1045. Parked jobs stand under another job's error

- **Found by.** The tester of the dashboard.
- **How it showed.** Jobs that failed with HTTP status 503 stood under an error that said 404.
- **Cause.** Errors that differed only by numbers shared the first one's text.
- **Fix.** They still share a heading, but each job stands under the lines in which its own error differs.
- **Test.** `TestErrorsThatDifferOnlyByANumberAreBothShown`.
