"""The library's checks and its own tuples leave ordinary rows and patterns alone."""

from dataclasses import astuple, dataclass

import pytest


@dataclass
class Part:
    name: str
    shape: object

    def __iter__(self):
        return iter(astuple(self))


@pytest.mark.parametrize("shape", ["round", 3])
def test_a_row_may_have_a_field_called_shape(space, shape):
    space.out_many([Part("part", shape)])
    assert space.count("part", shape).waiting == 1


def test_an_open_executor_has_no_tuple_of_a_common_shape(space):
    executor = space.executor()
    executor.submit(abs, -1)
    space.read("shardline.call", str, int, bytes, bytes)
    try:
        space.read("shardline.open", str, int, bytes, bytes, timeout=30)
        assert space.count(str, str, bytes).waiting == 0
    finally:
        executor.shutdown(cancel_futures=True)


def test_a_row_whose_shape_is_a_tuple_is_no_array(space):
    class Image:
        shape = 640, 480

        def __iter__(self):
            return iter(("image", *self.shape))

    space.out_many([Image()])
    assert space.try_read("image", 640, 480)
