import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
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


def test_loads_and_drains_reach_a_bucket(space, tmp_path, monkeypatch):
    """The program does the work, and its own tests have a real store. This one refuses all."""
    asked = []

    class Refusing(BaseHTTPRequestHandler):
        def do_GET(self):
            asked.append(self.path)
            self.send_error(403)

        do_HEAD = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Refusing) as store:
        threading.Thread(target=store.serve_forever, args=(0.01,), daemon=True).start()
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{store.server_port}")
        monkeypatch.setenv("AWS_CONFIG_FILE", os.devnull)
        for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION":
            monkeypatch.setenv(name, "fake")
        monkeypatch.chdir(tmp_path)
        for source in "s3://lab/a.csv", ["s3://lab/a.csv", "s3://lab/b.csv"]:
            with pytest.raises(shardline.Invalid, match="refuses these keys"):
                space.load(source, "job")
        with pytest.raises(shardline.Invalid, match="refuses these keys"):
            space.drain("result", int, to="s3://lab/results")
        store.shutdown()
    assert {"/lab/a.csv", "/lab/results/.drain"} <= set(asked)
    assert not list(tmp_path.iterdir())
