"""Finishing the jobs of one claim together."""

import pytest

import shardline
from shardline._transport import wire


@pytest.fixture
def jobs(either_api):
    either_api.out_many(("job", n) for n in range(3))
    return either_api.claim_many("job", int, limit=3)


def test_the_jobs_end_with_their_own_results_and_the_shared_ones(either_api, jobs):
    jobs[1].out("result", 1)
    count = shardline.add(("done", int), 1, 3, initial=("done", 0))
    either_api.finish_many(jobs, [("result", 9)], [count])
    assert either_api.count("job", int) == (0, 0, 0)
    assert list(either_api.scan("result", int)) == [("result", 1), ("result", 9)]
    assert either_api.read("done", int) == ("done", 3)
    assert not either_api._client.link()._engine.holdings.claims


def test_one_lost_claim_changes_nothing_and_the_others_stay_held(either_api, space, jobs):
    space.resume(jobs[0].id).release()
    with pytest.raises(shardline.ClaimLost):
        either_api.finish_many(jobs, [("result", 9)])
    assert either_api.count("job", int) == (1, 2, 0)
    assert either_api.try_read("result", int) is None
    jobs[1].out("result", 1)
    either_api.finish_many(jobs[1:])
    assert either_api.count("job", int) == (1, 0, 0)


def test_a_named_finish_can_be_repeated(either_api, space, jobs):
    copies = [space.resume(job.id) for job in jobs]
    either_api.finish_many(jobs, [("result", 9)], id="batch")
    space.finish_many(copies, [("result", 9)], id="batch")
    assert space.count("result", int).waiting == 1


def test_jobs_of_different_spaces_or_none_are_refused(either_api, space, jobs):
    other = space.create_space(f"{space.name}-o")
    other.out("job", 1)
    for group in [], [*jobs, other.claim("job", int)]:
        with pytest.raises(shardline.Invalid):
            either_api.finish_many(group)


def test_a_new_connection_names_the_cluster_version(behind_proxy, proxy):
    proxy.cut()
    behind_proxy.count("job", int)
    hellos = [request for request in list(proxy.requests.queue) if "client" in request]
    assert hellos[-1]["cluster_version"] >= wire.OLDEST_CLUSTER_VERSION


def test_a_job_that_is_listed_twice_is_refused(either_api, jobs):
    jobs[0].out("result", 0)
    with pytest.raises(shardline.Invalid, match="twice"):
        either_api.finish_many([*jobs, jobs[0]])
    assert either_api.count("job", int) == (0, 3, 0)


def test_a_result_is_refused_while_the_finish_is_on_its_way(space, behind_proxy, proxy):
    space.out("job", 1)
    job, refused = behind_proxy.claim("job", int), []

    def add_result(request):
        if request.get("op") == wire.SETTLE:
            try:
                job.out("late")
            except shardline.Invalid:
                refused.append(True)

    proxy.answer = add_result
    behind_proxy.finish_many([job])
    assert refused


def test_jobs_take_results_after_an_id_was_refused(either_api, jobs):
    with pytest.raises(shardline.Invalid, match="id must be"):
        either_api.finish_many(jobs, id="")
    jobs[0].out("result", 0)
    with pytest.raises(shardline.Invalid, match="id must be"):
        jobs[1].finish(id="")
    jobs[1].out("result", 1)
    either_api.finish_many(jobs)
    assert either_api.count("result", int).waiting == 2
