"""The scenarios that the Go library plays too. testdata/scenarios/README.md has their steps."""

import json

import pytest

import shardline
from support import ROOT

SCENARIOS = json.loads((ROOT / "testdata/scenarios/claims.json").read_text())
JOB = ("job", int)


@pytest.mark.parametrize("scenario", SCENARIOS, ids=lambda scenario: scenario["name"])
def test_a_shared_scenario(shardline_cluster, space, scenario):
    space.out_many(("job", n) for n in range(3))
    with (
        shardline.connect(shardline_cluster.nodes, space=space.name) as a,
        shardline.connect(shardline_cluster.nodes, space=space.name) as b,
    ):
        clients, jobs = {"a": a, "b": b}, {}
        for step in scenario["steps"]:
            code = None
            try:
                play(step, space, clients.get(step.get("client")), jobs)
            except shardline.ShardlineError as error:
                code = error.code
            assert code == step.get("error"), step


def play(step, space, client, jobs):
    name = step.get("claim")
    match step["do"]:
        case "claim":
            options = {key: step[key] for key in ("detached", "id") if key in step}
            jobs[name] = client.claim(*JOB, lease=3600, tries=2, **options)
            assert jobs[name].failures == step.get("failures", 0)
        case "resume":
            jobs[name] = client.resume(jobs[name].id)
        case "finish":
            jobs[name].out("result")
            jobs[name].finish()
        case "release":
            jobs[name].release()
        case "fail":
            jobs[name].fail("scripted")
        case "close":
            client.close()
        case "count":
            wanted = [step.get(key, 0) for key in ("waiting", "claimed", "parked", "results")]
            assert [*space.count(*JOB), space.count("result").waiting] == wanted
        case unknown:
            pytest.fail(f"unknown step {unknown!r}")
