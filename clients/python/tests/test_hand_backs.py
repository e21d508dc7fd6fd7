"""A loop that ends leaves no job claimed, even if the cluster first refuses to take it back."""

import pytest

from shardline._jobs import loop
from shardline._transport import wire
from support import eventually

JOB = ("job", int)


@pytest.fixture
def refusing(proxy, behind_proxy):
    """The test's space, through a node that refuses the first two releases."""
    refusals = iter([{"code": "overloaded"}, {"code": "outcome_unknown"}])
    proxy.answer = lambda sent: next(refusals, None) if sent.get("op") == wire.RELEASE else None
    return behind_proxy


def test_the_job_that_a_last_finish_claimed_goes_back(space, refusing, monkeypatch):
    monkeypatch.setattr(loop, "_PROMPT_SECONDS", 60)
    space.out_many(("job", i) for i in range(3))
    for job in refusing.jobs(*JOB):
        job.finish()
        if job.tuple[1] == 1:
            assert space.count(*JOB).claimed == 1
            break
    eventually(lambda: space.count(*JOB) == (1, 0, 0))


def test_an_interrupted_job_goes_back_at_no_cost(space, refusing, caplog):
    space.out("job", 0)
    job = next(refusing.jobs(*JOB))
    with pytest.raises(SystemExit), job:
        raise SystemExit(0)
    assert "stays claimed until it can be handed back" in caplog.text
    again = space.claim(*JOB, timeout=30)
    assert again.failures == 0
    again.finish()
