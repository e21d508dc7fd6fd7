import pytest

import shardline


def test_a_quota_refuses_new_tuples_until_some_are_taken(either_api):
    space = either_api
    assert space.set_space(space.name, max_bytes=1e2, share=3) == (0, 100, 3, False)
    space.out("x", bytes(95))
    with pytest.raises(shardline.DiskFull, match="has a quota of 100 B"):
        space.out("x", b"")
    assert space.usage()[space.name] == (100, 100, 3, False)
    space.take("x", bytes)
    space.out("x", b"")
    assert space.set_space(space.name, max_bytes=0) == (5, None, 3, False)
    with pytest.raises(shardline.Invalid, match="whole number"):
        space.set_space(space.name, max_bytes="1GiB")
