"""Saved progress, the notice, and leaving in an outage."""

import http.server
import io
import os
import pickle
import signal
import subprocess
import tarfile
import threading
import time
from contextlib import closing, nullcontext
from pathlib import Path

import pytest

import shardline
from shardline._saves import direct, files
from shardline._transport import wire
from shardline._values.transfer import Transfer
from support import eventually

JOB = ("job", int)
LARGE = bytes(range(256)) * 3000


def saved(job, name="saved"):
    """Under asyncio, these are awaited."""
    value = getattr(job, name)
    return job._settle(value) if hasattr(job, "_settle") else value


def make_folder(path):
    (path / "deep/empty").mkdir(parents=True)
    (path / "deep/frames").write_bytes(LARGE)
    (path / "latest").symlink_to("deep/frames")
    return path


def assert_is_that_folder(path):
    assert (path / "deep/empty").is_dir()
    assert os.readlink(path / "latest") == "deep/frames"
    assert (path / "latest").read_bytes() == LARGE


@pytest.mark.parametrize("state", [b"", b"step 7", LARGE], ids=len)
def test_a_claimed_job_resumes_from_its_newest_save(either_api, state):
    either_api.out("job", 1)
    job = either_api.claim(*JOB)
    assert saved(job) is saved(job, "saved_path") is None
    job.save(b"older", wait=True)
    changing = bytearray(state)
    job.save(changing)
    changing[:] = b"changed"
    job.release()
    job = either_api.claim(*JOB)
    path = saved(job, "saved_path")
    assert saved(job) == path.read_bytes() == state
    job.save(state + b"!")
    job.fail("once")
    assert not path.exists()
    assert saved(either_api.claim(*JOB)) == state + b"!"


def test_a_process_whose_clock_is_behind_still_saves(space, shardline_cluster, monkeypatch):
    space.out("job", 1)
    job = space.claim(*JOB, detached=True, lease=60)
    job.save(b"step 1", wait=True)
    now = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: now() - 60 * 10**9)
    with shardline.connect(shardline_cluster.addresses, space=space.name) as other:
        resumed = other.resume(job.id)
        resumed.save(LARGE, wait=True)
        resumed.release()
    assert saved(space.claim(*JOB)) == LARGE


def test_a_value_that_is_put_after_the_last_save_goes_with_its_run(either_api, monkeypatch):
    monkeypatch.setattr(direct, "_SHORTEST_PERIOD", 60)
    either_api.out("job", 1)
    job = either_api.claim(*JOB)
    kept = job.put(b"before")
    job.save(b"half")
    job.put(b"after")
    job.fail("once")
    assert [value.ref for value in either_api.values()] == [kept]


def test_work_keeps_no_value_that_was_put_after_the_last_save(space):
    def step(job):
        if job.saved is None:
            job.save(LARGE, wait=True)  # The next must then rest.
            job.save(b"half" + LARGE)
            job.put(b"after")
            raise ValueError

    space.out("job", 1)
    space.work(step, *JOB, until_done=True)
    assert not list(space.values())


def test_jobs_parks_those_whose_saves_have_another_tag(either_api):
    either_api.out_many(("job", n) for n in range(6))
    for job in [either_api.claim(*JOB, tag="v1") for _ in range(6)]:
        job.save(b"half", wait=True)
        job.release()
    with pytest.raises(shardline.Parked):
        next(iter(either_api.jobs(*JOB, tag="v2", until_done=True)))
    assert [job.failures for job in either_api.parked(*JOB)] == [0] * 6
    either_api.requeue(*JOB)
    for job in either_api.jobs(*JOB, tag="v2", until_done=True):
        assert saved(job) == b"half"
        job.finish()


def test_a_save_outlives_an_exception_and_a_program_that_is_stopped(space, spawn):
    space.out("job", 1)
    for job in space.jobs(*JOB, limit=1, keep_going=True):
        with job:
            job.save(b"1")
            raise ValueError
    worker = spawn("""
        import time
        from shardline._saves import direct
        direct._SHORTEST_PERIOD = 60
        job = space.claim("job", int)
        job.save(job.saved + b"2")
        print("saved")
        time.sleep(3600)
    """)
    assert worker.stdout.readline() == "saved\n"
    worker.terminate()
    worker.wait()
    assert space.try_claim(*JOB).saved == b"12"


def test_a_folder_stays_in_its_place(space, tmp_path):
    state = io.BytesIO()
    with tarfile.open(fileobj=state, mode="w") as archive:
        for name, kind in (
            ("", tarfile.DIRTYPE),
            ("link", tarfile.SYMTYPE),
            ("link/stray", tarfile.REGTYPE),
        ):
            entry = tarfile.TarInfo(f"shardline-saved-folder/{name}")
            entry.type, entry.linkname = kind, str(tmp_path)
            archive.addfile(entry)
    space.out("job", 1)
    job = space.claim(*JOB)
    job.save(state.getvalue())
    job.release()
    with pytest.raises(shardline.Invalid, match="outside it"):
        saved(space.claim(*JOB), "saved_path")
    assert not (tmp_path / "stray").exists()


def test_a_run_that_has_lost_its_claim_cannot_save(space):
    space.out("job", 1)
    stale = space.claim(*JOB)
    space.resume(stale.id).release()
    job = space.claim(*JOB)
    job.save(b"40", wait=True)
    for state in b"7", LARGE:
        with pytest.raises(shardline.ClaimLost):
            stale.save(state, wait=True)
    job.release()
    assert space.claim(*JOB).saved == b"40"


def test_a_save_is_sent_again_until_it_is_taken(behind_proxy, proxy):
    behind_proxy.out("job", 1)
    job = behind_proxy.claim(*JOB)
    shadowed = {"unsaved": [{"index": 0, "code": "shadowed"}]}
    proxy.answer = lambda request: shadowed if request.get("op") == wire.SETTLE else None
    with pytest.raises(shardline.OutcomeUnknown):
        job.save(b"1", wait=True, timeout=0.1)
    proxy.answer = lambda request: None
    job.release()
    assert behind_proxy.claim(*JOB).saved == b"1"


def test_a_wait_for_a_states_turn_is_the_clusters_trouble(behind_proxy, proxy):
    behind_proxy.out("job", 1)
    job, link = behind_proxy.claim(*JOB), behind_proxy._client.link()
    waits = iter([{"count": 1}])
    proxy.answer = lambda request: next(waits, None) if request.get("op") == wire.ASK_TURN else None
    began = time.monotonic()
    job.save(LARGE, wait=True)
    assert link.troubled_at >= began


def test_what_cannot_be_saved_or_read_is_refused(space, tmp_path):
    space.out("job", 1)
    job = space.claim(*JOB)
    job.save(LARGE, wait=True)
    job.release()
    job = space.claim(*JOB)
    for state in 7, {"step": 7}, "":
        with pytest.raises(shardline.Invalid, match="takes bytes"):
            job.save(state)
    with pytest.raises(FileNotFoundError):
        job.save(tmp_path / "none")
    job.save(b"newer", wait=True)
    with pytest.raises(shardline.Invalid, match="before the first save"):
        saved(job)
    with pytest.raises(shardline.Invalid, match="does not know"):
        saved(space.resume(job.id))
    with pytest.raises(shardline.Invalid, match="a copy of the job"):
        pickle.loads(pickle.dumps(job)).save(b"copy")
    job.out("result", 1)
    with pytest.raises(shardline.Invalid, match="already added results"):
        job.save(b"after results")


def test_a_folder_passes_between_python_and_the_worker(space, shardline_cluster, program, tmp_path):
    def go_on(job):
        assert_is_that_folder(job.saved_path)
        with pytest.raises(shardline.Invalid, match="saved a folder"):
            saved(job)
        (job.saved_path / "more").write_text("from the child")
        job.save(job.saved_path)
        os._exit(1)

    space.out("job", 1)
    job = space.claim(*JOB)
    job.save(make_folder(tmp_path))
    job.release()
    space.work(go_on, *JOB, limit=1)
    script = 'echo ", and a script" >> "$SHARDLINE_SAVED/more"; "$0" save "$SHARDLINE_SAVED"; false'
    flags = f"--addr={shardline_cluster.addresses}", f"--space={space.name}", "--limit=1"
    subprocess.run([program, "work", '("job", ?int)', *flags, "--", "sh", "-c", script, program])
    job = space.claim(*JOB)
    with pytest.raises(shardline.Invalid, match="saved a folder"):
        saved(job)
    assert_is_that_folder(job.saved_path)
    assert (job.saved_path / "more").read_text() == "from the child, and a script\n"


def test_each_of_many_short_jobs_resumes_from_its_own_state(either_api):
    """Such jobs are queued in their child, which then saves ahead of its worker."""

    def step(job):
        n = job.tuple[1]
        if job.saved is None:
            job.save(b"%d" % n, wait=n % 100 == 50)
            if n % 100 == 99:
                raise ValueError
        job.out("result", n, job.saved or b"")

    either_api.out_many(("job", n) for n in range(600))
    either_api.work(step, *JOB, processes=2, until_done=True, tries=2)
    results = {n: state for _, n, state in either_api.scan("result", int, bytes)}
    assert len(results) == 600
    assert all(state in (b"", b"%d" % n) for n, state in results.items())
    assert all(results[n] for n in range(99, 600, 100))


def test_a_job_saves_at_the_clouds_notice(space, tmp_path, monkeypatch):
    class Mock(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b"TRUE" if (tmp_path / "started").exists() else b"FALSE")

    def simulate(job):
        assert not job.has_notice
        (tmp_path / "started").touch()
        while not job.has_notice:
            time.sleep(0.01)
        job.save(b"at the notice")
        time.sleep(3600)

    space.out("job", 1)
    with http.server.HTTPServer(("127.0.0.1", 0), Mock) as mock:
        threading.Thread(target=mock.serve_forever, daemon=True).start()
        monkeypatch.setenv("SHARDLINE_METADATA_URL", f"http://127.0.0.1:{mock.server_port}")
        space.work(simulate, *JOB, notice="gcp", grace=3600)
        mock.shutdown()
    job = space.claim(*JOB)
    assert (job.saved, job.failures) == (b"at the notice", 0)


def test_a_handler_of_sigterm_saves(space):
    def simulate(job):
        def leave(*_):
            job.save(b"on SIGTERM")
            os._exit(1)

        signal.signal(signal.SIGTERM, leave)
        time.sleep(3600)

    space.out("job", 1)
    space.work(simulate, *JOB, time_limit=1, limit=1)
    assert space.claim(*JOB).saved == b"on SIGTERM"


def test_batches_and_jobs_with_results_refuse(space):
    def refusal(save):
        with pytest.raises(shardline.Invalid) as raised:
            save(b"1")
        return str(raised.value)

    def in_batch(batch):
        batch[0].out("refusal", refusal(batch.save) + refusal(batch[0].save))

    def with_results(job):
        job.out("result", 1)
        job.out("refusal", refusal(job.save))

    space.out("job", 1)
    space.work(in_batch, *JOB, batch=2, batch_wait=0.01, until_done=True)
    assert space.take("refusal", str)[1].count("a job in a batch cannot save") == 2
    space.out("job", 2)
    space.work(with_results, *JOB, until_done=True)
    assert "already added results" in space.take("refusal", str)[1]


def cut_off(proxy):
    proxy.may_connect = lambda: False
    proxy.cut()


def test_work_leaves_an_unreachable_cluster(behind_proxy, proxy, tmp_path):
    def wait(job):
        Path(tmp_path, "started").touch()
        time.sleep(3600)

    def cut_once_started():
        eventually((tmp_path / "started").exists)
        cut_off(proxy)

    behind_proxy.out("job", 1)
    threading.Thread(target=cut_once_started).start()
    with pytest.raises(shardline.Unreachable):
        behind_proxy.work(wait, *JOB, unreachable_limit=0.5)


@pytest.mark.parametrize("in_a_job", [False, True])
def test_jobs_leaves_an_unreachable_cluster(behind_proxy, proxy, in_a_job):
    behind_proxy.out("job", 1)
    with closing(behind_proxy.jobs(*JOB, unreachable_limit=0.5, keep_going=True)) as loop:
        job = next(loop)
        if not in_a_job:
            job.finish()
        cut_off(proxy)
        with pytest.raises(shardline.Unreachable), job if in_a_job else nullcontext():
            in_a_job or next(loop)


def test_a_folder_that_changes_between_its_files_is_refused(tmp_path):
    for name in "az":
        (tmp_path / name).write_bytes(LARGE)

    class Sink(io.BytesIO):
        def write(self, data):
            if self.tell() > 1.5 * len(LARGE):
                (tmp_path / "a").write_bytes(b"later")
            return super().write(data)

    with pytest.raises(shardline.Invalid, match="changed while"):
        files.pack(tmp_path, Sink())


@pytest.mark.parametrize("name", ["saved", "saved_path"])
def test_a_job_whose_state_is_damaged_starts_from_the_beginning(space, monkeypatch, caplog, name):
    space.out("job", 1)
    job = space.claim(*JOB)
    job.save(LARGE)
    job.release()
    result = Transfer.result

    def damaged(self, call):
        reply = result(self, call)
        return reply | {"tuples": reply["tuples"][:-1] + b"?"} if "tuples" in reply else reply

    monkeypatch.setattr(Transfer, "result", damaged)
    job = space.claim(*JOB)
    assert getattr(job, name) is None
    assert "starts from the beginning" in caplog.text
    job.save(b"anew", wait=True)
