"""The scripts that the Go library runs too, in scenarios_test.go."""

import json
from contextlib import nullcontext

import pytest

import shardline
from support import ROOT

SCRIPTS = json.loads((ROOT / "testdata/scenarios/claims.json").read_text())


class Scenario:
    """It starts with one job in the bag. The observer's connection stays open."""

    def __init__(self, observer, nodes):
        self.observer, self.nodes = observer, nodes
        self.own = self.job = None
        observer.out("job", 0)
        self.connect()

    def connect(self):
        self.worker = shardline.connect(self.nodes, space=self.observer.name)

    def close(self):
        self.worker.close()

    def claim(self, failures=0, **options):
        self.own = self.job = self.worker.claim("job", int, lease=3600, **options)
        assert self.job.failures == failures

    def hand_on(self):
        self.job = self.observer.resume(self.own.id)

    def take_back(self):
        self.job = self.own

    def finish(self):
        with self.job:
            self.job.out("result", 0)

    def fail(self):
        self.job.fail("no such molecule")

    def release(self):
        self.job.release()

    def empty_and_refill(self):
        self.observer.empty_space(self.observer.name)
        self.observer.out("job", 0)

    def work(self):
        for job in self.worker.jobs("job", int, until_done=True):
            self.job = job
            self.finish()

    def expect(self, waiting=0, claimed=0, parked=0, results=0):
        assert self.observer.count("job", int) == (waiting, claimed, parked)
        assert len(list(self.observer.scan("result", int))) == results


@pytest.mark.parametrize("script", SCRIPTS.values(), ids=SCRIPTS)
def test_scenario(script, space, shardline_cluster):
    scenario = Scenario(space, shardline_cluster.nodes)
    try:
        for step in map(dict, script):
            action = getattr(scenario, step.pop("do").replace(" ", "_"))
            with pytest.raises(shardline.ClaimLost) if step.pop("lost", False) else nullcontext():
                action(**step)
    finally:
        scenario.close()
