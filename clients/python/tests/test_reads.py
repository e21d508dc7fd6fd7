"""Reads that come with a claim."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import msgpack
import pytest

import shardline
from shardline import ANY, field
from shardline._jobs import reads as _reads
from shardline._transport import wire
from support import eventually

PARAMETER = ("param", field(2), str)


@pytest.fixture
def loaded(space):
    space.out_many([("param", 7, "seven"), ("param", 8, "eight"), ("model", 1.5)])
    space.out_many([("job", 1, 7), ("job", 2, 9), ("job", 3, 7)])


@pytest.mark.usefixtures("loaded")
def test_a_claim_brings_its_reads(either_api):
    reads = [PARAMETER, ("model", float), (ANY, field(2), ANY)]
    seven, model = ("param", 7, "seven"), ("model", 1.5)
    assert either_api.claim("job", int, int, reads=reads).reads == (seven, model, seven)
    jobs = either_api.claim_many("job", int, int, limit=2, reads=reads)
    assert [job.reads for job in jobs] == [(None, model, None), (seven, model, seven)]


@pytest.mark.usefixtures("loaded")
def test_a_loop_waits_for_a_read_that_has_no_match(behind_proxy, proxy, space):
    def read_all():
        seen = []
        for job in behind_proxy.jobs("job", int, int, reads=[PARAMETER], until_done=True):
            with job:
                seen.append(job.reads[0][2])
        return seen

    with ThreadPoolExecutor() as threads:
        seen = threads.submit(read_all)
        while msgpack.unpackb(proxy.await_request(wire.RD)["pattern"])[1] != 9:
            pass
        space.out("param", 9, "nine")
        assert seen.result() == ["seven", "nine", "seven"]


def test_a_job_reads_what_the_last_one_wrote(either_api):
    either_api.out_many([("sum", 0), *(("job", n) for n in range(20))])
    for job in either_api.jobs("job", int, reads=[("sum", int)], until_done=True):
        with job:
            assert job.reads == (("sum", job.tuple[1]),)
            job.update(shardline.add(("sum", int), 1, 1, initial=("sum", 0)))


@pytest.mark.usefixtures("loaded")
def test_reads_that_a_node_leaves_out_are_made_by_the_library(behind_proxy, proxy):
    proxy.on_reply = lambda reply: reply.pop("reads", None) or True
    jobs = behind_proxy.claim_many("job", int, int, limit=2, reads=[PARAMETER])
    assert [job.reads for job in jobs] == [(("param", 7, "seven"),), (None,)]


@pytest.mark.usefixtures("loaded")
def test_a_claim_whose_read_times_out_hands_its_job_back(behind_proxy, proxy, space):
    def lose_reads(reply):
        reply.pop("reads", None)
        return "claims" in reply or "tuples" not in reply

    proxy.on_reply = lose_reads
    oldest = space.read("job", int, int)
    with pytest.raises(shardline.OutcomeUnknown):
        behind_proxy.claim("job", 1, int, reads=[PARAMETER], timeout=0.5)
    assert space.count("job", int, int) == (3, 0, 0)
    assert space.claim("job", int, int).tuple == oldest


def test_a_reply_may_repeat_an_earlier_read():
    encoded = b"".join(map(msgpack.packb, [("a", 1), None, False, 0]))
    assert _reads.decode(encoded, 2) == [(("a", 1), None), (False, ("a", 1))]


@pytest.mark.parametrize(
    ("reads", "message"),
    [
        ([("param", field(2))], "fields are 0 to 1"),
        (("param", field(1)), "sequence of fields"),
        ([("param", int)] * 17, "16 reads"),
        ([("param", None)], "field 1"),
    ],
)
def test_bad_reads_are_refused_before_anything_is_claimed(space, reads, message):
    space.out("job", 1)
    with pytest.raises(shardline.Refused, match=message):
        space.claim("job", int, reads=reads)
    assert space.count("job", int) == (1, 0, 0)


def test_a_field_is_never_sent_as_a_value(space):
    with pytest.raises(shardline.InvalidField):
        space.try_read("param", field(1))


def test_reads_that_aged_while_another_waited_are_made_again(
    behind_proxy, proxy, space, monkeypatch
):
    monkeypatch.setattr(_reads, "_FRESH_SECONDS", 0)
    space.out_many([("job", 1), ("version", 1)])
    loop = behind_proxy.jobs("job", int, reads=[("version", int), ("late",)])
    with ThreadPoolExecutor() as threads:
        job = threads.submit(next, loop)
        while msgpack.unpackb(proxy.await_request(wire.RD)["pattern"]) != ["late"]:
            pass
        space.update(shardline.add(("version", int), 1, 1))
        space.out("late")
        assert job.result().reads == (("version", 2), ("late",))


def versions_under_jobs(space):
    for job in space.jobs("job", int, reads=[("version", int)], until_done=True):
        with job:
            job.out("result", job.tuple[1], job.reads[0][1])


def versions_under_work(space):
    def dock(job):
        job.out("result", job.tuple[1], job.reads[0][1])

    space.work(dock, "job", int, reads=[("version", int)], ahead=0, until_done=True)


@pytest.mark.parametrize(
    ("loop", "late_job"),
    [(versions_under_jobs, 0), (versions_under_jobs, 2), (versions_under_work, 0)],
)
def test_reads_in_a_reply_that_was_held_up_are_made_again(
    behind_proxy, proxy, space, monkeypatch, loop, late_job
):
    def hold_up(reply):
        if "claims" in reply and next(grants) == late_job:
            space.update(shardline.add(("version", int), 1, 1))
            asked_by = time.monotonic()
            eventually(lambda: time.monotonic() > asked_by + fresh_seconds)
        return True

    fresh_seconds = 2 if loop is versions_under_work else 0.1
    monkeypatch.setattr(_reads, "_FRESH_SECONDS", fresh_seconds)
    grants, proxy.on_reply = itertools.count(), hold_up
    space.out_many([("version", 1), *(("job", n) for n in range(3))])
    loop(behind_proxy)
    assert space.read("result", late_job, int) == ("result", late_job, 2)


def test_each_version_of_a_large_parameter_is_sent_once(behind_proxy, proxy, space):
    sizes = []
    proxy.on_reply = lambda reply: sizes.append(len(reply.get("tuples", b""))) or True
    for version in "ab":
        parameter = ("param", 7, version * 100_000)
        space.try_take("param", 7, str)
        space.out_many([parameter, *(("job", number, 7) for number in range(8))])
        jobs = behind_proxy.claim_many("job", int, int, limit=3, reads=[PARAMETER])
        assert [job.reads for job in jobs] == [(parameter,)] * 3
        behind_proxy.finish_many(jobs)
        for job in behind_proxy.jobs("job", int, int, reads=[PARAMETER], until_done=True):
            with job:
                assert job.reads == (parameter,)
    assert sum(size > 100_000 for size in sizes) == 2
