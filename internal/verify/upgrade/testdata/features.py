"""Requires each feature of this release to be refused with the message in its argument."""

import sys

import pytest

import shardline

BAG = "new", int


def start_group(writer):
    writer.group([("member", 1)], then=("last", 1))


def loop():
    for job in space.jobs(*BAG):
        with job:
            start_group(job)


with shardline.connect() as space:
    for feature in (
        lambda: space.put(b"model"),
        lambda: start_group(space),
        lambda: next(iter(space.watch(*BAG))),
        lambda: space.pause(*BAG),
        lambda: space.unpause(*BAG),
        lambda: space.set_space("default", share=2),
        lambda: space.set_bag(*BAG, keep=3, field=1),
        lambda: space.work(start_group, *BAG, processes=1),
        loop,
    ):
        with pytest.raises(shardline.VersionMismatch) as refusal:
            feature()
        assert sys.argv[1] in str(refusal.value)
