from pathlib import Path

import pytest

import shardline


def test_a_url_is_refused_and_makes_no_folder(space, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    space.out("result", 1)
    for url in "gs://bucket/results", Path("s3://bucket/results.csv"):
        with pytest.raises(shardline.Invalid, match="is a URL"):
            space.drain("result", int, to=url)
        with pytest.raises(shardline.Invalid, match="is a URL"):
            space.drain("result", int, to="out.csv", values=url)
        for source in url, [url]:
            with pytest.raises(shardline.Invalid, match="is a URL"):
                space.load(source, "job")
    with pytest.raises(shardline.Invalid, match="standard input or output"):
        space.drain("result", int, to="-")
    assert list(space.scan("result", int)) == [("result", 1)]
    assert not list(tmp_path.iterdir())
