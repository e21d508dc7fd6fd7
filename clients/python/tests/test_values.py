"""Large values."""

import asyncio
import hashlib
import os
import subprocess
import threading
import tracemalloc
from concurrent.futures import ThreadPoolExecutor

import pytest

import shardline
from shardline._transport import wire
from shardline._transport.wire import PIECE_BYTES
from shardline._values import cache, transfer
from shardline._values.transfer import Transfer
from support import eventually


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.setenv("SHARDLINE_CACHE", str(tmp_path / "cache"))
    return tmp_path / "cache"


def refs(space):
    return sorted(value.ref for value in space.values())


@pytest.mark.parametrize("size", [0, 5, PIECE_BYTES, 11 * PIECE_BYTES + 1])
def test_a_value_is_stored_read_listed_and_deleted(either_api, size, tmp_path):
    space, data = either_api, os.urandom(size)
    (tmp_path / "model").write_bytes(data)
    first, second = space.put(data), space.put(tmp_path / "model")
    assert space.get(first) == space.path(first).read_bytes() == data
    assert sorted(v[:2] for v in space.values()) == sorted([(first, size), (second, size)])
    assert space.delete_value(first)
    assert not space.delete_value(first)
    for read in space.get, space.path:
        with pytest.raises(shardline.NoValue):
            read(first)
    assert space.get(second) == data
    space.empty_space(space.name)
    with pytest.raises(shardline.NoValue):
        space.get(second)


def test_bad_arguments_are_refused(space, tmp_path):
    with open(tmp_path / "sparse", "wb") as file:
        file.truncate(65 << 30)
    for source, error in [
        (17, shardline.Invalid),
        ("no such file", FileNotFoundError),
        (tmp_path / "sparse", shardline.TooLarge),
    ]:
        with pytest.raises(error):
            space.put(source)
    with pytest.raises(shardline.Invalid, match="not a reference"):
        space.get("pose.sdf")
    assert refs(space) == []


def test_python_and_the_program_share_references_and_the_cache(space, program, shardline_cluster):
    def value(*args):
        command = [program, "value", *args, "--addr", shardline_cluster.addresses]
        return subprocess.check_output(command, input=data).decode().strip()

    data = os.urandom(3 * PIECE_BYTES)
    path = space.path(value("put", "-", "--space", space.name))
    before = path.stat().st_ino
    assert value("path", space.put(data)) == str(path)
    assert (path.stat().st_ino, path.read_bytes()) == (before, data)


def test_files_stream_with_little_memory(space, tmp_path):
    with open(tmp_path / "model", "wb") as file:
        file.truncate(64 << 20)
    tracemalloc.start()
    try:
        assert space.path(space.put(tmp_path / "model")).stat().st_size == 64 << 20
        assert tracemalloc.get_traced_memory()[1] < 16 << 20
    finally:
        tracemalloc.stop()


def test_threads_fetch_once_and_a_damaged_file_is_fetched_again(space, monkeypatch):
    data, fetches, fetch = os.urandom(20 * PIECE_BYTES), [], Transfer._fetch
    ref = space.put(data)
    monkeypatch.setattr(Transfer, "_fetch", lambda *args: fetches.append(fetch(*args)))
    readers = [threading.Thread(target=space.get, args=[ref]) for _ in range(8)]
    for reader in readers:
        reader.start()
    for reader in readers:
        reader.join()
    assert len(fetches) == 1
    space.path(ref).write_bytes(data[::-1])
    assert space.get(ref) == data
    assert len(fetches) == 2


def test_a_reader_takes_over_from_a_stalled_one(space, monkeypatch, folder):
    data = os.urandom(2 * PIECE_BYTES)
    ref, fetch = space.put(data), Transfer._fetch
    monkeypatch.setattr(cache, "_STALLED_SECONDS", 0.1)

    def stall(*args):
        monkeypatch.setattr(Transfer, "_fetch", fetch)
        assert space.get(ref) == data
        fetch(*args)

    monkeypatch.setattr(Transfer, "_fetch", stall)
    assert space.get(ref) == data
    assert list(folder.iterdir()) == [space.path(ref)]


def test_a_cancelled_put_leaves_no_value(space, tmp_path):
    os.mkfifo(tmp_path / "pipe")

    async def cancel_put():
        twin = shardline.aio.Space(space._client, space.name)
        put = asyncio.ensure_future(twin.put(tmp_path / "pipe"))
        with await asyncio.to_thread(open, tmp_path / "pipe", "wb", 0) as pipe:
            await asyncio.to_thread(pipe.write, bytes(3 * PIECE_BYTES + 1))
            put.cancel()
            await asyncio.wait([put])

    asyncio.run(cancel_put())  # It waits for the put's thread, which now finds the pipe's end.
    assert refs(space) == []


def test_only_a_finish_stores_a_jobs_values(either_api):
    space, pose = either_api, os.urandom(2 * PIECE_BYTES + 1)
    space.out("job", 1)
    for end in "release", "fail", "finish":
        job = space.claim("job", int)
        ref = job.put(pose)
        assert refs(space) == []
        getattr(job, end)(*["no"] * (end == "fail"))
    assert refs(space) == [ref]
    assert space.get(ref) == pose
    with pytest.raises(shardline.ClaimLost):
        job.put(pose)


def test_a_killed_workers_values_are_discarded(space, spawn):
    space.out("job", 1)
    worker = spawn("""
        job = space.claim("job", int, lease=1)
        print(job.put(bytes(1 << 20)))
        input()
    """)
    worker.stdout.readline()
    worker.kill()
    for job in space.jobs("job", int, until_done=True):
        with job:
            job.out("pose", job.put(b"second"))
    assert refs(space) == [space.read("pose", str)[1]]


def test_work_keeps_the_values_of_the_try_that_counts(space):
    def dock(job):
        ref = job.put(bytes([job.failures]) * (1 << 20))
        if job.tuple[1] == 3 and job.failures == 0:
            os._exit(1)
        if job.tuple[1] == 3 and job.failures == 1:
            raise ValueError
        job.out("pose", job.tuple[1], ref)

    space.out_many(("job", n) for n in range(6))
    space.work(dock, "job", int, processes=2, until_done=True)
    assert refs(space) == sorted(ref for _, _, ref in space.scan("pose", int, str))
    assert space.get(space.read("pose", 3, str)[2]) == b"\2" * (1 << 20)


def test_a_batch_that_is_split_keeps_only_the_values_of_its_last_runs(space):
    def dock(batch):
        for job in batch:
            job.out("pose", job.put(b"pose"))
        if 5 in batch.column(1):
            raise ValueError

    space.out_many(("job", n) for n in range(16))
    space.work(dock, "job", int, batch=16, tries=1, until_done=True, allow_parked=True)
    assert refs(space) == sorted(ref for _, ref in space.scan("pose", str))
    assert len(refs(space)) == 15


def test_a_drain_takes_values_along(either_api, tmp_path):
    space = either_api
    space.out("pose", ref := space.put(b"pose"))
    assert space.drain("pose", str, to=tmp_path / "rows", values=tmp_path / "poses") == 1
    assert (tmp_path / "poses" / ref).read_bytes() == b"pose"
    assert refs(space) == []


@pytest.mark.parametrize("loop", ["work", "jobs"])
@pytest.mark.parametrize(("tuples", "size"), [(1, 20 << 20), (5, 900 << 10)])
def test_a_result_that_is_too_large_fails_once(space, loop, tuples, size):
    def dock(job):
        job.out_many([("pose", bytes(size))] * tuples)

    space.out("job", 1)
    if loop == "work":
        space.work(dock, "job", int, until_done=True, allow_parked=True)
    for job in space.jobs("job", int, until_done=True, allow_parked=True, keep_going=True):
        with job:
            dock(job)
    (parked,) = space.parked("job", int)
    assert parked.failures == 1
    assert "with put" in parked.error.splitlines()[0]


def test_a_file_that_grows_during_its_put_can_be_read(space, tmp_path, monkeypatch):
    log, call = tmp_path / "log", Transfer.call
    log.write_bytes(b"first\n")

    def append_and_call(*arguments, **options):
        with log.open("ab") as file:
            file.write(b"later\n")
        return call(*arguments, **options)

    monkeypatch.setattr(Transfer, "call", append_and_call)
    assert space.get(space.put(log)) == b"first\n"


def test_any_number_of_stuck_transfers_can_be_cancelled(behind_proxy, proxy):
    ref, twin = behind_proxy.put(b"x"), shardline.aio.Space(behind_proxy._client, behind_proxy.name)
    proxy.answer = lambda request: {} if request.get("op") == wire.GET_PIECE else None

    async def main():
        gets = [asyncio.create_task(twin.get(ref)) for _ in range(100)]
        await asyncio.sleep(0.2)
        for get in gets:
            get.cancel()
        _, stuck = await asyncio.wait(gets, timeout=30)
        behind_proxy.close()
        return stuck

    assert not asyncio.run(main())


def test_a_put_is_kept_alive_while_its_pipe_pauses(behind_proxy, proxy, tmp_path, monkeypatch):
    monkeypatch.setattr(transfer, "_TOUCH_SECONDS", 0.05)
    os.mkfifo(tmp_path / "pipe")
    with ThreadPoolExecutor() as threads:
        put = threads.submit(behind_proxy.put, tmp_path / "pipe")
        with open(tmp_path / "pipe", "wb") as pipe:
            pipe.write(bytes(PIECE_BYTES))
            pipe.flush()
            for _ in range(2):
                assert "body" not in proxy.await_request(wire.PUT_PIECE)
    assert behind_proxy.get(put.result()) == bytes(PIECE_BYTES)


def test_parallel_puts_queue_few_pieces_on_a_slow_link(behind_proxy, proxy):
    flows, link = threading.Event(), behind_proxy._client.link()
    sizes, submit = [], link.submit
    link.submit = lambda call: (sizes.append(len(call.request.get("body", b""))), submit(call))
    proxy.answer = lambda _: None if flows.wait() else {}
    with ThreadPoolExecutor(40) as threads:
        refs = threads.map(behind_proxy.put, [bytes(PIECE_BYTES)] * 40)
        eventually(lambda: len(sizes) >= 40)
        queued = sum(sizes)
        flows.set()
        assert len(set(refs)) == 40
    assert queued == 16 * PIECE_BYTES


def test_path_outlasts_a_removal_during_the_hashing(space, monkeypatch):
    path, sha256 = space.path(ref := space.put(b"pose")), hashlib.sha256

    def remove_once():
        monkeypatch.setattr(hashlib, "sha256", sha256)
        path.unlink()
        return sha256()

    monkeypatch.setattr(hashlib, "sha256", remove_once)
    assert space.path(ref).read_bytes() == b"pose"


def test_a_shared_cache_is_not_trusted(space, folder, tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    data, open_value = os.urandom(PIECE_BYTES), cache.open_value
    shared = space.path(ref := space.put(data))
    folder.chmod(0o777)
    own = space.path(ref)

    def change_after_the_check(*arguments):
        file = open_value(*arguments)
        shared.write_bytes(bytes(len(data)))
        return file

    monkeypatch.setattr(cache, "open_value", change_after_the_check)
    with pytest.raises(shardline.NoValue, match="changed"):
        space.get(ref)
    assert own.read_bytes() == data


def test_get_does_without_a_cache_that_it_cannot_write(space, folder):
    data = os.urandom(PIECE_BYTES)
    (folder / f"{hashlib.sha256(data).hexdigest()}.part").mkdir(parents=True)
    assert space.get(space.put(data)) == data
