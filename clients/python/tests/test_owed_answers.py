"""A run that is stopped at its time limit loses no try if the cluster owed it an answer."""

import pytest

import shardline
from shardline._transport import wire

JOB = ("job", int)


@pytest.mark.parametrize(
    ("unanswered", "method", "field"),
    [({wire.OUT}, "out", 1), ({wire.RD, wire.RDP}, "read", int), ({wire.IN}, "take", int)],
    ids=["a write", "a read that may block", "a take whose match is there"],
)
def test_a_run_that_waits_for_the_cluster_loses_no_try(
    space, proxy, tmp_path, unanswered, method, field
):
    address, name = proxy.address, space.name

    def run(job):
        with (tmp_path / "runs").open("a") as runs:
            runs.write("x")
        if (tmp_path / "runs").read_text() == "x":
            getattr(shardline.connect(address, space=name), method)("note", field)

    proxy.answer = lambda request: {} if request.get("op") in unanswered else None
    space.out("note", 0)
    space.out("job", 0)
    space.work(run, *JOB, tries=1, time_limit=3, until_done=True)
    assert (tmp_path / "runs").read_text() == "xx"


def test_a_run_that_waits_for_an_earlier_stages_shard_loses_no_try(space, proxy, tmp_path):
    address, name = proxy.address, space.name

    def run(job):
        with (tmp_path / "runs").open("a") as runs:
            runs.write("x")
        if (tmp_path / "runs").read_text() == "x":
            shardline.connect(address, space=name).wait("later", int, after=("note", int))

    def withhold(request):
        needs_notes = request.get("op") == wire.WAIT or b"note" in request.get("pattern", b"")
        return {} if needs_notes else None

    proxy.answer = withhold
    space.out("job", 0)
    space.work(run, *JOB, tries=1, time_limit=3, until_done=True)
    assert (tmp_path / "runs").read_text() == "xx"


@pytest.mark.parametrize(("method", "field"), [("out", 1), ("read", int), ("take", int)])
def test_a_job_that_hangs_is_parked_whatever_calls_it_makes(space, method, field):
    def run(job):
        while True:
            getattr(space, method)("note", field)

    space.out("job", 0)
    space.work(run, *JOB, tries=1, time_limit=1, until_done=True, allow_parked=True)
    assert space.count(*JOB).parked == 1
