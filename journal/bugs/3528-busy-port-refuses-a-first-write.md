# 3528. A busy port refuses a write just after an emptying

- **Found by.** A tester of the fix of [3152](3152-late-plain-request.md), which caused it.
- **How it showed.** Beside 200 callers that connect for each request, 8 of 150 first writes got status 503. One repeat always worked.
- **Cause.** New connections count as later than a space only once the port's queue has been found empty, and the emptying does not wait for that.
- **Open.** The case is in `bugs/reported/left`.
