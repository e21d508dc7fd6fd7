"""`load` and `table`, and files that other libraries must be able to read."""

import asyncio
import itertools
import math
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from textwrap import dedent

import duckdb
import numpy
import pandas
import polars
import pyarrow
import pyarrow.csv
import pyarrow.json
import pyarrow.parquet
import pytest
from rdkit import Chem

import shardline
from shardline._transport import wire
from support import eventually

JOB = ("job", int, str)
RESULT = ("result", int, str, float)
NAMES = ["kind", "id", "smiles", "score"]


def test_a_file_loads_once(either_api, tmp_path, caplog):
    space, path = either_api, tmp_path / "-jobs.csv"
    path.write_text("id,smiles\n1,CCO\n2,CCN\n")
    assert space.load(path, "job") == (JOB, 2, 0)
    assert caplog.messages == [
        f'{path}: took row 1, "id, smiles", as the header; if it is data, give header=False'
    ]
    assert space.load(str(path), "job") == (JOB, 2, 2)
    assert "nothing was written; again=True" in caplog.text
    path.write_text("id,smiles\n1,CCO\n2,CCN\n3,CCC\n")
    assert space.load(path, "job", priority=5) == (JOB, 3, 2)
    assert list(space.scan(*JOB)) == [("job", 3, "CCC"), ("job", 1, "CCO"), ("job", 2, "CCN")]


def test_a_temporary_file_loads_whole_while_it_is_open(either_api):
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as file:
        file.write("id,smiles\n1,CCO\n2,C")
        file.flush()
        file.write("CN")
        assert either_api.load(file, "job") == (JOB, 2, 0)
    assert list(either_api.scan(*JOB)) == [("job", 1, "CCO"), ("job", 2, "CCN")]


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux shows who has a file open")
def test_a_row_is_held_back_only_if_another_thread_may_be_writing_it(space, spawn, tmp_path):
    program = spawn(f"""
        import threading
        with open({str(tmp_path / "jobs.csv")!r}, "w") as file:
            file.write("id,smiles\\n1,CCO")
            print(space.load(file.name, "job").rows)
            print("\\n2,CC", end="", file=file, flush=True)
            threading.Thread(target=threading.Event().wait, daemon=True).start()
            try:
                space.load(file.name, "job")
            except shardline.OutcomeUnknown:
                print("held back")
    """)
    assert program.stdout.read() == "1\nheld back\n"
    assert list(space.scan(*JOB)) == [("job", 1, "CCO")]


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux shows who has a file open")
def test_buffered_rows_load_beside_another_thread(either_api, tmp_path):
    with open(tmp_path / "jobs.csv", "w") as file, ThreadPoolExecutor() as pool:
        pool.submit(int).result()  # which leaves an idle thread
        print("id,smiles\n1,CCO", file=file, flush=True)
        file.write("2,CCN\n")
        assert either_api.load(file.name, "job").rows == 2
        file.write("3,CCC\n4,C")
        with pytest.raises(shardline.OutcomeUnknown):
            either_api.load(file.name, "job")
    assert [job[1] for job in either_api.scan(*JOB)] == [1, 2, 3]


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux shows who has a file open")
def test_half_a_row_of_a_temporary_file_is_no_job(space):
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as file, ThreadPoolExecutor() as writer:
        writer.submit(file.write, "id,smiles\n1,CCO\n2,CC").result()
        with pytest.raises(shardline.OutcomeUnknown, match="pass the file object"):
            space.load(file.name, "job")
        writer.submit(file.write, "N").result()
        space.load(file, "job")
    assert list(space.scan(*JOB)) == [("job", 1, "CCO"), ("job", 2, "CCN")]


def test_a_file_object_is_refused_unless_its_path_has_the_same_rows(space, tmp_path):
    path = tmp_path / "jobs.csv"
    path.write_text("id,smiles\n1,CCO\n")
    with open(path) as begun, open(path) as replaced, tempfile.TemporaryFile() as nameless:
        begun.readline()
        with pytest.raises(shardline.Invalid, match="has been read"):
            space.load(begun, "job")
        path.unlink()
        path.write_text("id,smiles\n2,CCN\n")
        with pytest.raises(shardline.Invalid, match="not the one at"):
            space.load(replaced, "job")
        with pytest.raises(shardline.Invalid, match="no path"):
            space.load(nameless, "job")
    with open(path) as whole:
        assert space.load(whole, "job").rows == 1


def test_a_temporary_file_loads_whole_from_a_pool(space):
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as file, ThreadPoolExecutor() as pool:
        file.write("id,smiles\n1,CCO\n2,CCN")
        assert pool.submit(space.load, file, "job").result().rows == 2


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux shows who has a file open")
def test_under_asyncio_an_open_files_last_row_is_held_back(space, spawn, tmp_path):
    program = spawn(f"""
        import asyncio, shardline.aio
        async def load(path):
            async with await shardline.aio.connect(space=space.name) as other:
                await other.load(path, "job")
        with open({str(tmp_path / "jobs.csv")!r}, "w") as file:
            print("id,smiles\\n1,CCO\\n2,CC", end="", file=file, flush=True)
            try:
                asyncio.run(load(file.name))
            except shardline.OutcomeUnknown:
                print("held back")
    """)
    assert program.stdout.read() == "held back\n"
    assert list(space.scan(*JOB)) == [("job", 1, "CCO")]


def test_a_files_layout_can_be_given(space, tmp_path):
    path = tmp_path / "jobs.txt"
    path.write_bytes("made by me\na, b|id|cost\né|007|1,5\n".encode("cp1252"))
    layout = {"encoding": "cp1252", "skip": 1, "header": True, "delimiter": "|", "decimal": ","}
    columns, types = ["a, b", 3], [str, shardline.ANY]
    space.load(path, "job", number=True, columns=columns, types=types, format="csv", **layout)
    assert list(space.scan(..., ..., ..., ...)) == [("job", 0, "é", 1.5)]


def test_rows_keep_their_values(either_api):
    rows = [
        ("id", "007", 2**63 - 1, 1.0, b"\0\xff", True),
        ("# note", "", -(2**63), -math.inf, b"", False),
        ("Total", " 1,5\n\0é😀 ", numpy.int32(7), 5e-324, b"a", numpy.bool_(True)),
        ("NA", "'=1", 0, -0.0, b"b", False),
    ]
    assert either_api.load(iter(rows), "row").pattern == ("row", str, str, int, float, bytes, bool)
    assert list(either_api.scan("row", *[...] * 6)) == [("row", *row) for row in rows]


def test_rows_may_be_mappings_with_missing_numbers(space):
    space.load([{"id": 1, "score": 2}, {"score": None, "id": 2}, {"id": 3, "score": math.nan}], "r")
    assert str(list(space.scan("r", int, float))) == "[('r', 1, 2.0), ('r', 2, nan), ('r', 3, nan)]"


@pytest.mark.parametrize("make", [pandas.DataFrame, polars.DataFrame, pyarrow.table])
def test_a_data_frame_loads_as_its_rows(space, make):
    assert space.load(make({"id": [1, 2], "smiles": ["CCO", "7"]}), "job") == (JOB, 2, 0)
    assert list(space.scan(*JOB)) == [("job", 1, "CCO"), ("job", 2, "7")]


def test_a_filtered_pandas_frame_gains_no_column(space):
    frame = pandas.DataFrame({"id": [1, 2, 3, 5], "smiles": list("CNOS")})
    assert space.load(frame[frame.id != 2], "job") == (JOB, 3, 0)


COMPOUNDS = pandas.DataFrame({"id": ["Z1", "Z2", "Z3"], "n": [4, 2, 9], "smiles": ["C", None, "O"]})


@pytest.mark.filterwarnings("ignore:The DataFrame has")
@pytest.mark.parametrize(
    ("frame", "first"),
    [
        (COMPOUNDS.set_index("id"), (4, "C", "Z1")),
        (COMPOUNDS.set_index("id").rename_axis(None), (4, "C", "Z1")),
        (COMPOUNDS.set_index("n").rename_axis(None), ("Z1", "C")),
        (COMPOUNDS.set_index(["id", "n"]), ("C", "Z1", 4)),
        (COMPOUNDS.rename_axis("place")[1:], ("Z2", 2, "", 1)),
        (pandas.DataFrame([[7, "CCO"]]).set_index(0), ("CCO", 7)),
    ],
)
def test_a_frame_loads_as_its_parquet_file_does(space, tmp_path, frame, first):
    frame.to_parquet(tmp_path / "frame.parquet")
    sources = tmp_path / "frame.parquet", frame, pyarrow.table(frame).to_reader()
    loads = [space.load(source, f"job{i}") for i, source in enumerate(sources)]
    from_file, *others = ([job[1:] for job in space.scan(*load.pattern)] for load in loads)
    assert from_file[0] == first
    assert others == [from_file, from_file]


def test_a_cut_table_has_lost_its_index(space):
    table = pyarrow.table(COMPOUNDS.rename_axis("place")).slice(1)
    with pytest.raises(shardline.Invalid, match="was saved for 3 rows"):
        space.load(table, "job")
    assert space.load(table, "job", columns=["n", "id"]) == (JOB, 2, 0)


def test_nan_among_texts_is_missing(space):
    space.load([(1, math.nan), (2, "ethanol"), (3, numpy.float32("nan"))], "job")
    assert [job[2] for job in space.scan(*JOB)] == ["", "ethanol", ""]
    assert space.load([(1, math.nan)], "blank").pattern == ("blank", int, float)


def test_rows_that_overlap_an_earlier_load_are_refused(space):
    rows = [(n, "CCO") for n in range(2000)]
    space.load(rows[:1000], "job")
    with pytest.raises(shardline.Invalid, match="would be loaded twice"):
        space.load(rows[999:], "job")
    assert space.load(rows[999:], "other", from_row=2) == (("other", int, str), 1001, 1)
    assert space.load(rows[1000:], "job") == (JOB, 1000, 0)


@pytest.mark.parametrize(
    "frame",
    [
        pandas.DataFrame({"id": [1], "x": [pandas.Timedelta(seconds=90)]}),
        pandas.DataFrame({"id": [1], "x": pandas.period_range("2024-01", periods=1, freq="M")}),
        polars.DataFrame({"id": [1], "x": [90]}).cast({"x": polars.Duration("ms")}),
        polars.DataFrame({"id": [1], "x": [90]}).cast({"x": polars.Int128}),
    ],
)
def test_columns_that_parquet_stores_as_something_else_are_refused(space, frame):
    with pytest.raises(shardline.Invalid, match=r'column 2 \("x"\) holds'):
        space.load(frame, "job")
    assert space.load(frame, "job", columns=["id"]).pattern == ("job", int)


def test_half_floats_and_nulls_keep_their_types(space):
    frame = pyarrow.table(
        {
            "half": numpy.array([-7.25, 2**-24, math.inf], "float16"),
            "none": pyarrow.nulls(3, pyarrow.float64()),
            "some": [b"a", None, b"b"],
        }
    )
    rows = space.scan(*space.load(frame, "job").pattern)
    nan = math.nan
    assert str([row[1:] for row in rows]) == str(
        [(-7.25, nan, b"a"), (2**-24, nan, b""), (math.inf, nan, b"b")]
    )


def test_the_header_is_not_given_as_in_pandas(space, tmp_path):
    (path := tmp_path / "files.csv").write_text("path\na.sdf\n")
    with pytest.raises(shardline.Invalid, match="header must be True or False"):
        space.load(path, "job", header=0)


def test_a_path_goes_up_from_where_its_link_leads(space, tmp_path):
    (tmp_path / "scratch/run").mkdir(parents=True)
    (tmp_path / "link").symlink_to("scratch/run")
    (tmp_path / "scratch/jobs.csv").write_text("1,CCO\n")
    (tmp_path / "jobs.csv").write_text("2,CCN\n")
    space.load(tmp_path / "link/../jobs.csv", "job")
    assert list(space.scan(*JOB)) == [("job", 1, "CCO")]


def test_categories_load_as_text(space):
    frame = polars.DataFrame({"id": [1], "kind": ["x"]}).cast({"kind": polars.Categorical})
    assert space.read(*space.load(frame, "job").pattern) == ("job", 1, "x")


def test_a_closed_space_starts_no_program(space, shardline_cluster):
    with shardline_cluster.connect(space.name) as closed:
        pass
    with pytest.raises(shardline.Closed):
        closed.load([(1, "C")], "job")
    with pytest.raises(shardline.Closed):
        closed.table(*JOB)


def test_sd_and_parquet_files_load(space, tmp_path):
    with Chem.SDWriter(str(tmp_path / "a.sdf")) as writer:
        for smiles in "CCO", "c1ccccc1":
            writer.write(Chem.MolFromSmiles(smiles))
    loaded = space.load(tmp_path / "a.sdf", "mol", number=True, columns=["molecule"])
    blocks = [block for _, _, block in space.scan(*loaded.pattern)]
    assert [Chem.MolToSmiles(Chem.MolFromMolBlock(b)) for b in blocks] == ["CCO", "c1ccccc1"]
    polars.DataFrame({"id": [1], "smiles": ["CCO"]}).write_parquet(tmp_path / "a.parquet")
    assert space.read(*space.load(tmp_path / "a.parquet", "job").pattern) == ("job", 1, "CCO")


def test_a_source_that_breaks_writes_nothing_and_holds_up_nobody(either_api):
    def broken():
        yield from ((n, "C") for n in range(20_000))
        raise KeyError("the database went away")

    space = either_api
    with pytest.raises(KeyError):
        space.load(broken(), "job")
    with pytest.raises(shardline.InvalidField, match="row 2: field 1: list"):
        space.load([(1, "C"), (2, [])], "job")
    with pytest.raises(shardline.InvalidField, match="row 1: expected a sequence"):
        space.load(["CCO"], "job")
    with pytest.raises(shardline.Invalid, match="row 2: the row has 1 values"):
        space.load([(1, "C"), (2,), *[(3, "C")] * 100_000], "job")
    with pytest.raises(shardline.Invalid, match='name="job"'):
        space.load([(1, "C"), (2, "C")])
    with pytest.raises(shardline.Invalid, match="Series is not a table"):
        space.load(polars.Series(["C"]), "job")
    # A series of pandas 2, the last for Python 3.10, has no Arrow stream, and is read as rows.
    with pytest.raises(shardline.Invalid, match=r"Series is not a table|row 1: expected a seq"):
        space.load(pandas.Series(["C"]), "job")
    with pytest.raises(FileNotFoundError):
        space.load("absent.csv", "job")
    with pytest.raises(shardline.NoSpace):
        space.space("absent").load([(1, "C")], "job")
    assert space.load([], "job") == ((), 0, 0)
    space.wait(*JOB, timeout=30)
    assert space.count(*JOB) == (0, 0, 0)


def test_wait_knows_of_rows_that_are_still_being_made(space):
    def rows():
        yield 1, "C"
        eventually(lambda: is_held_up(space))
        yield 2, "N"

    assert space.load(rows(), "job").rows == 2


def test_a_child_forked_during_a_load_does_not_keep_it_open(space):
    child = multiprocessing.get_context("fork").Process(target=signal.pause)

    def rows():
        child.start()
        yield 1, "C"

    try:
        assert space.load(rows(), "job").rows == 1
    finally:
        child.kill()
        child.join()


def is_held_up(space):
    try:
        space.wait(*JOB, timeout=0.3)
    except shardline.Timeout:
        return True
    return False


def test_the_rows_of_a_killed_program_are_not_taken_for_all(space, spawn):
    loader = spawn("""
        def rows():
            yield from ((n, "C") for n in range(100_000))
            print("stuck")
            input()
        space.load(rows(), "job")
    """)
    assert loader.stdout.readline() == "stuck\n"
    loader.kill()
    space.wait(*JOB, timeout=60)
    assert space.count(*JOB) == (0, 0, 0)


def test_a_cancelled_load_holds_up_wait_until_it_is_run_again(space, proxy, tmp_path):
    path, total = tmp_path / "jobs.csv", wire.MAX_REQUEST_TUPLES + 1
    path.write_text("".join(f"{n},CCO\n" for n in range(total)))
    batches = itertools.count()

    def lose_later_batches(request):
        is_batch = request.get("op") == wire.OUT and "area" not in request
        return {} if is_batch and next(batches) else None

    async def cancel_partway():
        async with await shardline.aio.connect(proxy.address, space=space.name) as proxied:
            proxy.answer = lose_later_batches
            load = asyncio.create_task(proxied.load(path, "job"))
            await proxied.read(*JOB, timeout=60)
            load.cancel()
            with pytest.raises(asyncio.CancelledError):
                await load

    asyncio.run(cancel_partway())
    removed = space.cancel(*JOB)
    assert 0 < removed < total
    assert is_held_up(space)
    assert space.load(path, "job") == (JOB, total, 0)
    assert removed + space.cancel(*JOB) == total
    space.wait(*JOB, timeout=30)


def test_the_environment_does_not_redirect_the_program(space, monkeypatch):
    for name, value in {"ADDR": "nonsense", "SPACE": "absent", "CREDENTIALS": "absent"}.items():
        monkeypatch.setenv(f"SHARDLINE_{name}", value)
    space.load([(1, "C")], "job")
    assert space.table(*JOB).num_rows == 1


def test_a_table_has_typed_columns_for_pandas_and_polars(either_api, caplog):
    space = either_api
    empty = space.table(*RESULT, names=NAMES)
    space.out_many([("result", 1, "CCO", -7.5), ("result", 2, "=7", math.nan)], priority=3)
    table = space.table(*RESULT, names=NAMES)
    assert not caplog.text
    assert (empty.num_rows, empty.schema) == (0, table.schema)
    assert list(map(str, table.schema.types)) == ["string", "int64", "string", "double"]
    assert table.to_pandas().score.isna().tolist() == [False, True]
    assert polars.from_arrow(table)["smiles"].to_list() == ["CCO", "=7"]

    space.out("result", 3, "N", -11)
    low = space.table("result", int, str, shardline.where(float, gt=-math.inf, lt=-7))
    assert sorted(low["field3"].to_pylist()) == [-11.0, -7.5]
    with pytest.raises(shardline.Invalid, match="field 1 of the pattern"):
        space.table("result", ..., str, float)
    with pytest.raises(shardline.Invalid, match="4 different names"):
        space.table(*RESULT, names=["a", "b"])


def test_only_tables_need_pyarrow(space, monkeypatch):
    monkeypatch.setitem(sys.modules, "pyarrow.ipc", None)
    assert space.load([(1, "C")], "job").rows == 1
    with pytest.raises(ImportError, match="pip install pyarrow"):
        space.table(*JOB)


READERS = {
    "csv": (pyarrow.csv.read_csv, polars.read_csv),
    "jsonl": (pyarrow.json.read_json, polars.read_ndjson),
    "parquet": (pyarrow.parquet.read_table, polars.read_parquet),
}


@pytest.mark.parametrize("suffix", READERS)
def test_exports_with_nan_open_in_pyarrow_and_polars(
    space, program, shardline_cluster, tmp_path, suffix
):
    space.out_many([("result", 1, "C", math.nan), ("result", 2, "N", -7.0)])
    path = tmp_path / f"results.{suffix}"
    where = [f"--addr={shardline_cluster.addresses}", f"--space={space.name}"]
    what = ['("result", ?int, ?string, ?float)', f"--names={','.join(NAMES)}", f"--output={path}"]
    subprocess.run([program, "export", *where, *what], check=True)
    for read in READERS[suffix]:
        scores = numpy.asarray(read(path)["score"])
        numpy.testing.assert_array_equal(scores, numpy.array([math.nan, -7.0]), strict=True)


def test_tables_and_frames_need_no_room_on_disk(shardline_space, program, tmp_path, monkeypatch):
    script = tmp_path / "shardline"
    script.write_text(f'#!/bin/sh\ntrap "" XFSZ; ulimit -f 200; exec "{program}" "$@"')
    script.chmod(0o755)
    monkeypatch.setenv("SHARDLINE_BIN", str(script))
    space, rows = shardline_space, {"id": range(300_000), "smiles": ["c1ccccc1" * 3] * 300_000}
    for make in pandas.DataFrame, polars.DataFrame, pyarrow.table:
        space.empty_space(space.name)
        assert space.load(make(rows), "job") == (JOB, 300_000, 0)
        assert sorted(space.table(*JOB)["field1"].to_pylist()) == list(rows["id"])
    with pytest.raises(shardline.Refused, match="set TMPDIR"):
        space.load(pyarrow.table(rows).to_reader(), "job")


def test_a_frame_is_sent_again_if_a_late_row_changes_a_type(space):
    frame = pyarrow.table({"id": [*range(5000), None]})
    assert space.load(frame, "job") == (("job", float), 5001, 0)
    assert space.load(frame.to_reader(), "job").already_loaded == 5001


def test_a_stream_that_breaks_between_two_batches_writes_nothing(space):
    def batches():
        yield batch
        raise KeyError("the database went away")

    batch = pyarrow.record_batch({"id": [1], "smiles": pyarrow.array(["C"], "string_view")})
    with pytest.raises(shardline.Invalid, match="went away"):
        space.load(pyarrow.RecordBatchReader.from_batches(batch.schema, batches()), "job")
    assert space.count(*JOB) == (0, 0, 0)
    assert space.load(batch, "job") == (JOB, 1, 0)


@pytest.fixture
def talkative_program(program, tmp_path, monkeypatch):
    """It writes more messages than a socket holds, before it reads and again once it is stopped."""
    script = tmp_path / "shardline"
    script.write_text(
        f"#!{sys.executable}\n"
        + dedent(f"""
            import os, signal, sys
            def talk():
                os.set_blocking(2, True)
                print("shardline: a note\\n" * 100_000, file=sys.stderr, flush=True)
            if "--as=stopped" in sys.argv:
                signal.signal(signal.SIGTERM, lambda *_: sys.exit(talk()))
                while sys.stdin.buffer.read(1000):
                    pass
            talk()
            os.execv({str(program)!r}, sys.argv)
        """)
    )
    script.chmod(0o755)
    monkeypatch.setenv("SHARDLINE_BIN", str(script))


def test_many_messages_do_not_hold_up_the_program(shardline_space, talkative_program):
    def interrupted():
        yield from rows
        raise KeyboardInterrupt

    rows = [(n, "C" * 100) for n in range(20_000)]
    assert shardline_space.load(rows, "job").rows == len(rows)
    with pytest.raises(shardline.NoSpace):
        shardline_space.space("absent").table(*JOB)
    with pytest.raises(KeyboardInterrupt):
        shardline_space.load(interrupted(), "stopped")


def test_a_child_forked_as_the_program_starts_does_not_hold_it_up(shardline_space, monkeypatch):
    child, start = (
        multiprocessing.get_context("fork").Process(target=signal.pause),
        subprocess.Popen,
    )

    def fork_and_start(*arguments, **options):
        child.start()
        return start(*arguments, **options)

    monkeypatch.setattr(subprocess, "Popen", fork_and_start)
    try:
        with pytest.raises(shardline.NoSpace):
            shardline_space.space("absent").table(*JOB)
    finally:
        child.kill()
        child.join()


def test_a_load_outlives_the_reader_of_its_messages(shardline_space, program, shardline_cluster):
    where = [f"--addr={shardline_cluster.addresses}", f"--space={shardline_space.name}"]
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "wb") as unread:
        command = [program, "load", *where, "--as=job"]
        subprocess.run(command, input=b"1,CCO\n", stderr=unread, check=True)


def test_a_table_starts_again_after_a_lost_scan(either_api, program, tmp_path, monkeypatch):
    script = tmp_path / "shardline"
    script.write_text(f"""#!/bin/sh
        [ -e "$0.ran" ] && exec "{program}" "$@"
        touch "$0.ran"
        echo "shardline error scan_lost: start again" >&2
        exit 2
    """)
    script.chmod(0o755)
    monkeypatch.setenv("SHARDLINE_BIN", str(script))
    either_api.out("job", 1, "C")
    assert either_api.table(*JOB).num_rows == 1


def test_a_duckdb_relation_loads_and_leaves_no_file(space, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    space.load(duckdb.sql("select 1 as id, 'CCO' as smiles"), "job")
    assert list(space.scan("job", int, str)) == [("job", 1, "CCO")]
    assert not list(tmp_path.iterdir())
