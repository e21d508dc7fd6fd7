"""Fixtures that pytest finds once this package is installed."""

from __future__ import annotations

import uuid
from collections.abc import Iterator

import pytest

from . import testing
from .blocking import Space


@pytest.fixture(scope="session")
def shardline_cluster() -> Iterator[testing.Cluster]:
    """One node, shared by the whole test run."""
    with testing.cluster() as cluster:
        yield cluster


@pytest.fixture
def shardline_space(shardline_cluster: testing.Cluster) -> Iterator[Space]:
    """A new, empty space, dropped after the test."""
    name = f"test-{uuid.uuid4().hex}"
    with shardline_cluster.connect() as owner:
        owner.create_space(name)
        with shardline_cluster.connect(name) as space:
            yield space
        owner.drop_space(name)
