"""No trouble of the cluster's ends a loop, throws a finished job away or costs a try."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest

import shardline
from shardline import errors
from shardline._transport import retry, wire
from support import ROOT, eventually

JOB = ("job", int)


def note(job):
    job.out("result", job.tuple[1])


def by_jobs(space, **options):
    for job in space.jobs(*JOB, **options):
        with job:
            note(job)


def by_finish(space, **options):
    for job in space.jobs(*JOB, **options):
        note(job)
        job.finish()


def by_work(space, **options):
    space.work(note, *JOB, processes=1, **options)


def assert_done_once(space, jobs):
    assert sorted(number for _, number in space.scan("result", int)) == list(range(jobs))
    assert space.count(*JOB) == (0, 0, 0)


@pytest.mark.parametrize("loop", [by_jobs, by_finish])
def test_a_finish_that_may_not_have_run_is_no_success(space, proxy, behind_proxy, loop):
    def answer(request):
        return {"code": next(codes)} if request.get("op") == wire.FINISH else None

    space.out("job", 0)
    proxy.answer, codes = answer, iter(["outcome_unknown", "claim_lost"])
    with pytest.raises(shardline.OutcomeUnknown):
        loop(behind_proxy, limit=1)


@pytest.mark.parametrize("op", [wire.FINISH, wire.SETTLE], ids=["alone", "in a batch"])
def test_on_finish_is_not_told_that_stored_results_were_lost(space, proxy, behind_proxy, op):
    def note_request(request):
        if request.get("op") == op and request.get("tuples"):
            finishes.append((request.get("slot", 0), request["seq"]))

    def hide_first_outcome(reply):
        if (reply.get("slot", 0), reply.get("seq")) in finishes[:1]:
            reply["code"] = "outcome_unknown"
        return True

    jobs = 1000 if op == wire.SETTLE else 1
    space.out_many(("job", n) for n in range(jobs))
    finishes, heard = [], []
    proxy.answer, proxy.on_reply = note_request, hide_first_outcome
    by_work(behind_proxy, until_done=True, on_finish=heard.append, ahead=2048)
    assert_done_once(space, jobs)
    assert len(heard) == jobs
    assert {type(each.error) for each in heard if each.error} == {shardline.OutcomeUnknown}


def test_errors_are_sorted_as_the_shared_table_says():
    reactions = {
        "waits": retry.WAITS,
        "drops the job": retry.DROPS_JOB,
        "fails the job": retry.FAILS_JOB,
    }
    table = json.loads((ROOT / "testdata/vectors/loop_errors.json").read_text())
    for row in table:
        error = errors.from_code(row["code"], "")
        found = [name for name, kinds in reactions.items() if isinstance(error, kinds)]
        assert (found or ["ends"]) == [row["loop"]], row
        assert isinstance(error, retry.TROUBLES) == row.get("trouble", False), row
    codes = {kind.code for kind in errors.Refused.__subclasses__()} - {"closed"}
    assert codes <= {row["code"] for row in table}


@pytest.mark.parametrize("code", ["overloaded", "outcome_unknown"])
@pytest.mark.parametrize("loop", [by_jobs, by_finish, by_work])
@pytest.mark.parametrize("has_floats", [False, True], ids=["alone", "beside floats"])
def test_a_loop_repeats_every_request_whose_error_will_pass(
    space, proxy, behind_proxy, loop, code, has_floats
):
    if has_floats:  # The verdict searches the bag of floats only if that is not empty.
        space.out("job", 0.5)
        space.claim("job", float, detached=True, lease=600)
    space.out("job", 0)
    refused = {None, wire.PING}

    def refuse_each_kind_once(request):
        if request.get("op") not in refused:
            refused.add(request["op"])
            if request["op"] == wire.RD:  # `work` sends one only while there is no match.
                space.out("param", 1)
            return {"code": code}
        return None

    proxy.answer = refuse_each_kind_once
    loop(behind_proxy, until_done=True, tries=1, reads=[(str, 1)])
    assert {wire.CLAIM, wire.FINISH, wire.RD, wire.COUNT, wire.WAIT} <= refused
    assert wire.RDP in refused or loop is not by_work
    assert_done_once(space, 1)


@pytest.mark.parametrize("code", ["overloaded", "outcome_unknown"])
@pytest.mark.parametrize(
    ("loop", "ending"),
    [(by_jobs, "until_done"), (by_work, "until_done"), (by_jobs, "idle_timeout")],
)
def test_a_refused_search_hides_no_job_of_the_other_number_type(
    space, proxy, behind_proxy, loop, code, ending
):
    def refuse_the_first_search(request):
        if request.get("op") != wire.WAIT or refused:
            return None
        refused.append(request)
        return {"code": code}

    space.out("job", 0)
    space.claim(*JOB).finish()
    space.out("job", 1.0)
    refused, proxy.answer = [], refuse_the_first_search
    with pytest.raises(shardline.JobsLeft):
        loop(behind_proxy, **{ending: 1})
    assert refused


def test_a_worker_is_not_idle_while_a_job_that_it_saw_is_on_its_way(space, proxy, behind_proxy):
    space.out("job", 0)
    probes = []

    def hold_the_claim(request):
        if request.get("op") == wire.CLAIM and len(probes) < 3:
            return {}
        if request.get("op") == wire.RDP:
            probes.append(request)
            if len(probes) == 2:
                return {"count": 0}
            if len(probes) == 3:
                proxy.cut()
        return None

    proxy.answer = hold_the_claim
    by_work(behind_proxy, idle_timeout=1, limit=1)
    proxy.answer = lambda request: None
    assert_done_once(space, 1)


@pytest.mark.parametrize("loop", [by_jobs, by_work])
def test_an_outage_is_not_idleness(space, proxy, behind_proxy, loop):
    space.out("job", 0)
    first, probes = [], []

    def ignore_the_first_claim(request):
        if request.get("op") == wire.CLAIM:
            first.append((request.get("slot"), request["seq"]))
            return {} if first[-1] == first[0] and len(probes) < 2 else None
        if request.get("op") == wire.RDP:  # `work` keeps its claim open, and looks for a job.
            probes.append(request)
            if len(probes) == 2:
                proxy.cut()
        return None

    proxy.answer = ignore_the_first_claim
    loop(behind_proxy, idle_timeout=1, limit=1)
    assert_done_once(space, 1)
    proxy.answer = lambda request: None
    proxy.cut()  # so that the first claim is settled


def test_a_job_that_is_handed_back_during_an_outage_goes_back_after_it(space, proxy, behind_proxy):
    space.out("job", 0)
    job = behind_proxy.claim(*JOB, lease=600, tries=1)
    proxy.may_connect = lambda: False
    proxy.cut()
    eventually(lambda: behind_proxy._client.link()._engine.stream is None)
    with pytest.raises(shardline.Unavailable), job:
        behind_proxy.try_read("param", int, timeout=0.1)
    proxy.may_connect = lambda: True
    assert space.take(*JOB, timeout=30) == ("job", 0)


def test_a_loop_that_keeps_going_does_so_after_the_clusters_trouble(space):
    space.out("job", 0)
    runs = []
    for job in space.jobs(*JOB, until_done=True, keep_going=True, tries=1):
        with job:
            runs.append(job.failures)
            if len(runs) == 1:
                raise shardline.DiskFull("a disk is full")
            note(job)
    assert runs == [0, 0]
    assert_done_once(space, 1)


@pytest.mark.parametrize("keep_going", [False, True])
def test_only_a_loop_that_keeps_going_passes_over_a_claim_that_ran_out(space, keep_going):
    space.out("job", 0)
    for job in space.jobs(*JOB, limit=1, max_age=1, keep_going=keep_going):
        with nullcontext() if keep_going else pytest.raises(shardline.ClaimLost), job:
            note(job)
            assert space.read(*JOB, timeout=30) == ("job", 0)
    assert space.count("result", int).waiting == 0


@pytest.mark.parametrize(
    ("op", "has_groups"),
    [(wire.FINISH, False), (wire.SETTLE, False), (wire.SETTLE, True)],
    ids=["one finish", "alone", "with finishes"],
)
def test_work_goes_on_while_a_request_for_jobs_is_unanswered(
    space, proxy, behind_proxy, op, has_groups
):
    """The request stands for one that has gone to a shard which is down."""
    jobs, held = 1000, []
    space.out_many(("job", n) for n in range(jobs))
    is_holding = threading.Event()

    def hold_one(request):
        name = request.get("slot"), request.get("seq")
        asks = request.get("op") == op and "pattern" in request
        if asks and ("groups" in request) == has_groups and not held:
            held.append(name)
            is_holding.set()
        return {} if name in held else None

    proxy.answer = hold_one
    with ThreadPoolExecutor() as threads:
        loop = threads.submit(by_work, behind_proxy, until_done=True, ahead=8)
        try:
            assert is_holding.wait(30)
            eventually(lambda: space.count(*JOB).waiting == 0)
        finally:
            proxy.answer = lambda request: None
            proxy.cut()
        loop.result()
    assert_done_once(space, jobs)


def test_a_write_that_its_node_asks_for_again_is_the_same_request(space, proxy, behind_proxy):
    copies = []

    def ask_again_once(request):
        if request.get("op") != wire.OUT:
            return None
        copies.append(request)
        return {"again": True} if len(copies) == 1 else None

    proxy.answer = ask_again_once
    behind_proxy.out("job", 0)
    assert copies[0] == copies[1]
    assert space.count(*JOB).waiting == 1
    assert proxy.requests.get()["resends"]


def test_a_claim_that_waits_for_its_space_is_not_idle(space, proxy):
    space.out("job", 0)

    def end_outage():
        proxy.answer = lambda request: None
        proxy.cut()

    with shardline.connect(proxy.address) as default:
        proxy.answer = lambda request: {} if request.get("op") == wire.SPACE else None
        outage = threading.Timer(1, end_outage)
        outage.start()
        by_jobs(default.space(space.name), idle_timeout=0.2, limit=1)
        outage.join()
    assert_done_once(space, 1)
