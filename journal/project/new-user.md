# A first try, from the README alone

The question was whether a newcomer can get their own function and their own program running from the README. The trial
was made by a model that had written none of the product but had read the manual, in a fresh clone with a warm Go cache,
on a three-node `dev` cluster on another port than the default. It ran the README's commands, then loaded a CSV file of its own
(a quoted comma, the name `007`, a backslash, a column of `0.5` and `2`) and worked it with a shell script and with a
Python loop, making the usual mistakes on purpose. All of it took about a minute of running time.

| What happened | What changed |
|---|---|
| `go install` puts the program in a folder that need not be on `PATH`, and the next line calls it. | The README sets `PATH`. |
| Debian's `pip install ./clients/python` stopped with `externally-managed-environment`. | The README makes a virtual environment first. |
| The first `work` prints ten lines of errors, which looks like a broken install. They come from one molecule that is broken on purpose. | The README says so. |
| The README did not say that `$1` is the tuple's name, or what a printed tuple looks like. A script that printed a bare number had all its jobs parked, with a clear message. | The README shows a line of output, and names `status` and the other file formats. |
| `load` prints `?string`, and Python wants `str`. | The README gives the same pattern in both forms. |
| A Python loop with `int` for a `float` column and `until_done=True` ended at once, in silence, as if the campaign were over. `work` explains the same mistake. | Such a loop now logs a warning if it ends without ever having had a job. |

These needed nothing: `load` straight after `dev &` waited for the cluster; `007`, the comma and the backslash came back
unchanged; a second `load` added nothing and named `--again`; a script that was not executable was refused before any job was
claimed; and `parked requeue` brought the jobs back once the script was mended.

`work --until-done` with a wrong type in its pattern explained itself but exited with 0, so `work … && export …` went on to export
nothing. It now exits with 1, as for no match. Failing whenever a worker had no job was rejected: a scheduler starts some workers
after the campaign is over, and those did nothing wrong. A misspelt name exits with 1 too, if the space has other tuples and its shards' lists of bags
are whole and show that the pattern never had a job. In an empty space it exits with 0.
