"""Extreme tuples come back from each format of a drain, through load and through pyarrow."""

import base64
import json
import math
import random
import struct
import sys

import pyarrow
import pyarrow.csv
import pyarrow.parquet
import pytest

PATTERN = ("result", int, int, float, str, bytes, bool)
NAMES = ["kind", "id", "count", "score", "note", "pose", "ok"]
INTS = [0, -1, 2**53 + 1, 2**63 - 1, -(2**63)]
FLOATS = [math.nan, math.inf, -math.inf, -0.0, 5e-324, sys.float_info.max, 180.159, 1e22]
TEXTS = ["", "007", "1e66", "NA", "nan", "true", "0x00", " a ", 'a,"b";c', "a\nb", "é𝄞", "# x"]


def extreme_tuples(seed):
    pick = random.Random(seed)
    rows = [
        [
            "result",
            n,
            pick.choice(INTS),
            pick.choice([*FLOATS, *struct.unpack("d", pick.randbytes(8))]),
            pick.choice(TEXTS),
            pick.randbytes(pick.randrange(4)),
            pick.random() < 0.5,
        ]
        for n in range(300)
    ]
    with_text, with_bytes = pick.sample(rows, 2)
    with_text[4], with_bytes[5] = "C" * 1_048_000, pick.randbytes(1_048_000)
    return [tuple(row) for row in rows]


def from_text(path):
    table = pyarrow.csv.read_csv(
        path,
        pyarrow.csv.ReadOptions(block_size=8 << 20),
        pyarrow.csv.ParseOptions(
            delimiter="\t" if path.suffix == ".tsv" else ",", newlines_in_values=True
        ),
        pyarrow.csv.ConvertOptions(null_values=[], column_types={"pose": pyarrow.string()}),
    )
    return [{**row, "pose": bytes.fromhex(row["pose"][2:])} for row in table.to_pylist()]


def from_json(path):
    """pyarrow cannot read the JSON form of an infinity."""

    def decode(item):
        if "float" in item:
            return float(item["float"])
        if "bytes" in item:
            return base64.b64decode(item["bytes"])
        return {name: math.nan if value is None else value for name, value in item.items()}

    return [json.loads(line, object_hook=decode) for line in path.read_bytes().splitlines()]


def from_parquet(path):
    return pyarrow.parquet.read_table(path).to_pylist()


READERS = {
    "r.csv": from_text,
    "r.csv.gz": from_text,
    "r.tsv": from_text,
    "r.jsonl": from_json,
    "r.parquet": from_parquet,
    "folder": from_parquet,
}


def differences(rows, wanted):
    """Compare by repr, which tells -0.0 from 0.0, and knows only one nan."""
    rows = sorted(map(tuple, rows), key=lambda row: row[1])
    assert len(rows) == len(wanted)
    return [repr(row)[:200] for n, row in enumerate(rows) if repr(row) != repr(wanted[n])]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("name", READERS)
def test_extreme_tuples_come_back_from_a_drain(space, tmp_path, name, seed):
    tuples, path = extreme_tuples(seed), tmp_path / name
    space.out_many(tuples)
    assert space.drain(*PATTERN, to=path, names=NAMES) == len(tuples)
    assert not differences((row.values() for row in READERS[name](path)), tuples)
    space.load(path, "result", columns=NAMES[1:])
    assert not differences(space.scan(*PATTERN), tuples)
