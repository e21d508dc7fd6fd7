import pytest

import shardline


def test_the_owner_chooses_a_bags_width(space):
    narrow = space.bag("job", int)
    assert (narrow.width, len(narrow.shards), narrow.draining) == ("auto", 1, [])
    wide = space.set_bag("job", int, width="wide")
    assert wide.width == "wide"
    assert len(wide.shards) > 1
    assert wide.shards[0] == narrow.shards[0]
    for pattern, width in [(("job", 1), "wide"), (("job", int), "tall"), (("job", int), b"wide")]:
        with pytest.raises(shardline.Invalid):
            space.set_bag(*pattern, width=width)
