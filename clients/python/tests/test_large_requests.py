"""A request that no node can read is refused, and not sent again."""

import pytest

import shardline
from shardline._jobs.results import Results
from shardline._transport import wire
from shardline._transport.call import Call, ignore
from support import for_each


def test_a_wait_over_the_frame_limit_is_refused(space):
    stages = [(f"stage{n}", "x" * 1_000_000) for n in range(7)]
    with pytest.raises(shardline.TooLarge, match=str(wire.MAX_FRAME_BYTES)):
        space.wait("job", int, after=stages, timeout=20)
    space.wait("job", int, after=stages[:6])


def test_a_request_that_a_node_cannot_decode_is_refused(space):
    call = Call({"op": wire.RDP, "pattern": b"\x91\x01", "max": 1 << 40}, ignore)
    with pytest.raises(shardline.Invalid, match="malformed"):
        space._run(call, 20)


def test_updates_count_towards_the_size_of_a_finish():
    results = Results()
    model = shardline.set(("model", bytes), ("model", bytes(400_000)))
    for _ in range(5):
        results.update(model)
    with pytest.raises(shardline.TooLarge):
        results.update(model)
    with pytest.raises(shardline.TooLarge):
        results.out("result", bytes(400_000))
    results.out("result", 1)


def test_a_job_whose_finish_is_too_large_is_parked_and_its_loop_goes_on(space):
    space.out_many(("job", i) for i in range(5))
    with pytest.raises(shardline.Parked):
        for_each(space, write_models_for_job_0, tries=2, keep_going=True)
    assert [job.tuple for job in space.parked("job", int)] == [("job", 0)]
    assert space.count("result", int).waiting == 4


def test_work_parks_a_job_whose_finish_is_too_large(space):
    space.out_many(("job", n) for n in range(5))
    with pytest.raises(shardline.Parked):
        space.work(add_models_to_job_0, "job", int, tries=2, until_done=True)
    assert [job.tuple for job in space.parked("job", int)] == [("job", 0)]
    assert space.count("result", int).waiting == 4


def write_models_for_job_0(job):
    with job:
        add_models_to_job_0(job)


def add_models_to_job_0(job):
    for part in range(0 if job.tuple[1] else 8):
        job.update(shardline.set(("model", part, bytes), ("model", part, bytes(400_000))))
    job.out("result", job.tuple[1])


def test_a_long_out_many_stays_in_the_space_of_its_first_request(space, behind_proxy, proxy):
    outs = []

    def empty_before_the_second(request):
        if request.get("op") == wire.OUT and request["seq"] not in outs:
            outs.append(request["seq"])
            if len(outs) == 2:
                space.empty_space(space.name)

    proxy.answer = empty_before_the_second
    with pytest.raises(shardline.OutcomeUnknown):
        behind_proxy.out_many([("job",)] * (wire.MAX_REQUEST_TUPLES + 1))
    assert space.try_read("job") is None
