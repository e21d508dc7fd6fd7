"""A requeue beside workers that park its jobs again."""

from urllib.request import Request, urlopen

import pytest

import shardline
from shardline._requests import operations


def test_a_requeue_puts_back_each_job_once(space: shardline.Space) -> None:
    pattern = ("job", shardline.ANY)
    jobs = [("job", 1), ("job", 1.5), ("job", "one")]

    def park_all() -> list[object]:
        parked: list[object] = []
        while space.count(*pattern).waiting:
            job = space.claim(*pattern, tries=1)
            job.fail("poison")
            parked.append(job.tuple)
        return parked

    space.out_many(jobs)
    park_all()
    requeued: list[object] = []
    steps = operations.requeue(space.name, pattern, None)
    reply = None
    with pytest.raises(StopIteration) as end:  # noqa: PT012
        while len(requeued) <= len(jobs):
            reply = space._run(steps.send(reply))  # type: ignore[arg-type]
            requeued += park_all()
    assert sorted(requeued, key=repr) == sorted(jobs, key=repr)
    assert end.value.value == len(jobs)


def test_try_claim_and_drop_parked(either_api, space):
    assert either_api.try_claim("job", int) is None
    space.out_many([("job", 1), ("job", 2), ("job", 3), ("param", 7)])
    job = space.try_claim("job", int, tries=1, reads=[("param", int)])
    assert (job.tuple, job.reads[0]) == (("job", 1), ("param", 7))
    job.fail("bad")
    held = either_api.try_claim("job", int)
    assert held.tuple == ("job", 2)
    assert either_api.drop_parked("job", int) == 1
    assert space.count("job", int) == (1, 1, 0)


@pytest.mark.parametrize(("afresh", "size"), [(False, 6), (True, None)])
def test_a_requeue_keeps_saved_progress_unless_it_is_afresh(space, shardline_cluster, afresh, size):
    space.out("job", 1)
    job = space.claim("job", int, tries=1)
    url = f"http://{shardline_cluster.nodes[0]}/v1/spaces/{space.name}/save?serial=1"
    urlopen(Request(url, b"step 7", {"Shardline-Claim": job.id})).close()
    job.fail("poison")
    assert space.requeue("job", int, afresh=afresh) == 1
    job = space.claim("job", int)
    (held,) = space.held("job", int)
    assert (held.save_size, held.save_age is None) == (size, afresh)
    job.finish()
