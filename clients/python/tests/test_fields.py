import enum
import subprocess
import sys

import numpy as np
import pytest

import shardline
from shardline._requests.fields import encode_pattern, encode_tuple


class Stage(enum.IntEnum):
    DOCK = 3


@pytest.mark.parametrize(
    ("given", "plain"),
    [
        (np.int8(-3), -3),
        (np.int64(-(2**63)), -(2**63)),
        (np.uint64(2**63 - 1), 2**63 - 1),
        (np.float16(0.5), 0.5),
        (np.float32(1.5), 1.5),
        (np.float64(-7.25), -7.25),
        (np.bool_(True), True),
        (np.str_("CCO"), "CCO"),
        (np.bytes_(b"\xff"), b"\xff"),
        (bytearray(b"ab"), b"ab"),
        (memoryview(b"abcd")[::2], b"ac"),
        (Stage.DOCK, 3),
    ],
)
def test_scalars_encode_as_their_plain_value(given, plain):
    assert encode_tuple(("x", given)) == encode_tuple(("x", plain))
    assert encode_pattern(("x", given)) == encode_pattern(("x", plain))


@pytest.mark.parametrize("encode", [encode_tuple, encode_pattern])
@pytest.mark.parametrize(
    ("value", "named"),
    [
        (None, "NoneType"),
        ([1], "list"),
        ({}, "dict"),
        (1j, "complex"),
        (2**63, "int"),
        (-(2**63) - 1, "int"),
        (np.uint64(2**63), "int"),
        (np.arange(3), "ndarray"),
        (np.timedelta64(1, "ns"), "timedelta64"),
        ("\udc80", "str"),
    ],
)
def test_an_error_names_the_position_and_type(encode, value, named):
    with pytest.raises(shardline.InvalidField, match=f"field 2: .*{named}"):
        encode(("job", 1, value))
    assert encode(("job", 1)) == b"\x92\xa3job\x01"


def test_shapes_that_are_refused():
    with pytest.raises(shardline.InvalidField, match="field 1 is a wildcard"):
        encode_tuple(("job", int))
    with pytest.raises(shardline.InvalidField, match="field 1: the type list"):
        encode_pattern(("job", list))
    with pytest.raises(shardline.InvalidField, match="separate arguments"):
        encode_tuple((("job", 1),))
    with pytest.raises(shardline.InvalidField, match="sequence of fields, not str"):
        encode_tuple("job")
    with pytest.raises(shardline.Invalid, match="at least one field"):
        encode_tuple(())
    with pytest.raises(shardline.TooLarge, match="65 fields"):
        encode_tuple((1,) * 65)
    with pytest.raises(shardline.TooLarge, match="over the limit"):
        encode_tuple((bytes(1 << 20),))


def test_importing_loads_nothing_heavy():
    code = "import sys, shardline; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"asyncio", "json", "logging", "numpy", "ssl", "subprocess"} & set(loaded)


@pytest.mark.parametrize(
    "fields",
    [
        ("a", 1, 1.5, True, b"b", "é", -(1 << 63), (1 << 63) - 1),
        ("a", 1 << 63),
        ("a", -(1 << 63) - 1),
        ("a", None),
        ("a", "\ud800"),
        ("a" * (1 << 20),),
        ("a" * 255,) * 15,
        (1,) * 64,
        (1,) * 65,
        (),
    ],
    ids=range(10),
)
def test_the_shortcut_in_out_encodes_and_refuses_as_any_out_does(fields):
    def outcome(add):
        results = shardline.WorkJob((), (), 0)
        try:
            add(results)
        except shardline.Refused as refusal:
            return repr(refusal)
        return results._tuples, results._encoded_count

    assert outcome(lambda job: job.out(*fields)) == outcome(
        lambda job: job._add(encode_tuple(fields), 1)
    )


def test_a_job_s_results_keep_their_order_and_stop_at_the_limit():
    job, added = shardline.WorkJob((), (), 0), []
    with pytest.raises(shardline.TooLarge):  # noqa: PT012
        for number in range(1 << 20):
            fields = (number, b"" if number % 5000 == 1 else "a" * 255)
            job.out(*fields)
            added.append(fields)
    assert shardline._requests.fields.decode_all(job._tuples) == added
    assert 0 <= shardline._transport.wire.MAX_REQUEST_BYTES - len(job._tuples) < 300
