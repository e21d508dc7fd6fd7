# Judging several stages at one instant

## The problem

`wait --after` and the loops' `after` must end only when no stage has work. A job can leave a stage that has not been checked yet for one that has, so
checking the stages in turn is not enough. We knew from reading the libraries: they were exact for a chain, but not for every circle.

## Options

| Option | Outcome |
|---|---|
| The library passes over the stages as often as there are stages, and repeats that while the list of bags shows new finishes | Built first, once in Go and once in Python. The list can be cut short, and cannot count the finishes of a pattern with a later value. The wait could then end early, with exit code 0. HTTP had no stages at all. |
| The gateway puts every stage's shards into one two-round probe | Chosen. That probe already proves "none at one instant" over many shards, and its model does not care that their patterns differ. It needs cluster version 2, since a released gateway ignores the key. |

## What we learnt

Python's test of a circle had moved the job between the library's requests. With one request it could no longer do that, and its replacement passed nine times in nine
against a node that was made to check the stages in turn. The simulation's test and the fault check's workload `stages` catch that node.

The probe remains. What the libraries did around it is now [the gateway's verdict](marks-of-stages.md).
