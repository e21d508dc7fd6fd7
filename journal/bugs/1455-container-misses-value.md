# 1455. A script in a container misses the value of its slot's last job

- **Found by.** A tester of announced results.
- **How it showed.** Without the gate, `value get` said that the value did not exist, and `value list` left it out.
- **Cause.** Requests on values ignored announcements, except over HTTP.
- **Fix.** A listing first waits for those of its space. A get waits for them only if the value is missing.
- **Test.** `TestAnnouncedResults`, "value, no gate" and "values, no gate".
