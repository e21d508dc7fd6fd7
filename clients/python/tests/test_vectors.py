"""The vectors that the Go code is held to as well."""

import base64
import json

import pytest

import shardline
from shardline._jobs import claims
from shardline._requests import operations
from shardline._requests.fields import decode_tuples, encode_pattern, encode_tuple
from shardline._transport import wire
from shardline._transport.wide import WideBags
from support import ROOT

WILDCARDS = {"any": shardline.ANY, "string": str, "bytes": bytes}
WILDCARDS |= {"int": int, "float": float, "bool": bool}
TAGS = {"any": WILDCARDS.get, "bytes": base64.b64decode, "float": float, "int": int}


def load(name):
    def untag(entry):
        (tag, value), *others = entry.items()
        if tag == "any" and others:
            return shardline.where(WILDCARDS[value], **dict(others))
        return entry if others else TAGS[tag](value)

    return json.loads((ROOT / f"testdata/vectors/{name}.json").read_text(), object_hook=untag)


def test_encoding():
    for vector in load("encoding"):
        fields, encoded = tuple(vector["fields"]), bytes.fromhex(vector["hex"])
        assert encode_pattern(fields) == encoded
        if not any(isinstance(field, (type, shardline.Range)) for field in fields):
            assert encode_tuple(fields) == encoded
            # repr tells 1 from 1.0 and True, and 0.0 from -0.0.
            assert repr(decode_tuples({"tuples": encoded}, 1)) == repr([fields])


@pytest.mark.parametrize("keys", [None, {"k": 1}])
def test_matching_on_a_cluster(space, keys):
    space = space.create_space(space.name + "-vectors", keys)
    for vector in load("matching"):
        space.out(*vector["tuple"])
        assert (space.try_read(*vector["pattern"]) is not None) == vector["matches"], vector
        assert repr(space.take(*vector["tuple"])) == repr(tuple(vector["tuple"]))


def test_requests():
    pattern = ("job", int)
    job = claims.BaseJob(claims.Claimed(1, (5, 2**64 - 2)))
    job.out("result", 1.5)
    job.update(shardline.add(("done", int), 1, 1, initial=("done", 0)))
    terms = operations.lease_terms(1.5, 60, 3, None, detached=True)
    calls = {
        "named out": operations.out("s", ("job", 17), "load-17"),
        "take many": operations.take_many("s", wire.IN, pattern, 10, None),
        "take with a token": operations.match("s", wire.IN, pattern),
        "hinted out": operations.out("s", ("job", 17), None),
        "swap": operations.update("s", shardline.swap(pattern, ("job", 1), ("job", 2)), None),
        "claim": claims.claim("s", encode_pattern(pattern), 1, terms, None),
        "finish": job._finish(None),
        "fail": job._fail("no", None),
        "top": operations.top("s", pattern, 1, 10, lowest=True),
        "scan parked": operations.scan("s", pattern, wire.PARKED),
    }
    wide = WideBags()
    wide.hear({**calls["hinted out"].request, "space": 1}, {"hint": (1, 5, 0), "token": 2**64 - 3})
    for vector in load("requests"):
        request = {**calls[vector["name"]].request, "slot": 2, "seq": 3, "stamp": 4, "space": 1}
        if vector["name"] in ("take with a token", "hinted out"):
            wide.prepare(request, 0)
        assert wire.parse(wire.frame(request)[4:]) == wire.parse(bytes.fromhex(vector["hex"]))


def test_claim_ids():
    for vector in load("claim_ids"):
        claimed = claims.parse_claim_id(vector["id"])
        assert claimed.space == vector["space"]
        assert claimed.claim == (vector["shard"], vector["secret"])
        assert claims.format_claim_id(claimed) == vector["id"]
    with pytest.raises(shardline.Invalid):
        claims.parse_claim_id("AAAA")
