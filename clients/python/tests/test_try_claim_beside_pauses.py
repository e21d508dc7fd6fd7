import pytest

import shardline
from shardline._jobs.try_claim import TryClaim


def test_try_claim_passes_over_paused_bags(space):
    for bag in "ab":
        space.out(bag, 1)
        space.pause(bag, int)
    space.out("live", 1)
    assert space.try_claim(str, int, timeout=60).tuple == ("live", 1)
    assert space.try_claim(str, int, timeout=60) is None
    assert space.try_claim("a", int, timeout=60) is None
    space.unpause("b", int)
    assert space.try_claim(str, int, timeout=60).tuple == ("b", 1)


def test_try_claim_outlasts_an_outage_that_begins_after_its_probe():
    steps = TryClaim("default", (str, int), {}, (), None).steps()
    probe = next(steps)
    steps.send(probe.parse({"count": 1}))
    assert steps.throw(shardline.OutcomeUnknown("timed out")).request == probe.request


def test_only_a_probe_makes_try_claim_say_none():
    steps = TryClaim("default", (str, int), {}, (), None).steps()
    probe = next(steps)
    steps.send(probe.parse({"count": 1}))
    timeout = shardline.Timeout("a shard was slow")
    timeout.paused = True
    again = steps.throw(timeout)
    assert again.request == probe.request
    with pytest.raises(StopIteration) as ending:
        steps.send(again.parse({}))
    assert ending.value.value is None
