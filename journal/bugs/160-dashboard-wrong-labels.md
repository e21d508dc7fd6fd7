# 160. The dashboard gave parked jobs another job's error, and other wrong figures

- **Found by.** The tester of the dashboard.

| How it showed | Cause | Fix |
|---|---|---|
| 450 parked jobs stood under one of three errors | Groups were made by an error's first and last line | Within a heading, each job stands under its whole error. A cut list names the command that gives the rest |
| A Go error for a pattern with no match | The overdue jobs' HTTP form was decoded as their internal one | It is skipped |
| Moved jobs counted as cancelled | One tally held both | From cluster version 3, moved tuples have a tally of their own |
| "Time left 1 s" for a job delayed by an hour, which the box called claimed | Delayed jobs counted as due, and as claimed | They are shown apart, and add "or more" |
| "No tuples yet" after a `cancel` | Empty bags were hidden | A bag that was taken from stays, with that count |
| No holder for jobs that hang from the start | Nothing is overdue without job lengths | A hung campaign points to `held` |
| A dropped space in the address showed all spaces without a word | The menu fell back to its first entry | A notice |
| "there is no path" with no space in the menu | The empty name was sent | The box says that no space is chosen |
| One failure hid hung jobs | Zero failures were "at least as many" as zero finishes | A stall wins once failures have stopped |

- **Tests.** `internal/server/dashboard/misleading_test.go`, in a real browser. The empty menu has no test.
- **Cost.** None on a job's path.
