"""Shared by the dashboard's cases: the page in a headless Chromium, and a bag of jobs."""

from lib import *

JOBS = '("job", ?int)'


def must(c, *args, **options):
    result = c.cli(*args, **options)
    assert result.returncode == 0, result.stderr
    return result.stdout


def add_jobs(c, n, *flags):
    must(c, "out", "-", *flags, input="".join(f'("job", {i})\n' for i in range(n)))


def until(read, seconds=20):
    """Return the first true value that read gives, or its last one when the time is up."""
    end = time.monotonic() + seconds
    while not (value := read()) and time.monotonic() < end:
        time.sleep(0.2)
    return value


class Page:
    """The first node's dashboard, driven by the DevTools protocol on descriptors 3 and 4."""

    def __init__(self, c):
        self.c, self.calls, self.session = c, 0, {}

    def __enter__(self):
        script = """exec chromium --headless --no-sandbox --disable-gpu --remote-debugging-pipe \
            --disable-background-networking --disable-component-update \
            --user-data-dir="$0" 3<&0 4>&1 >"$0.log" 2>&1"""
        self.browser = subprocess.Popen(
            ["sh", "-c", script, self.c.dir / "chromium"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.c.others.append(self.browser)
        tab = self.call("Target.createTarget", url="about:blank")
        self.session = self.call("Target.attachToTarget", flatten=True, **tab)
        self.call("Page.navigate", url=f"http://{self.c.addrs[0]}/")
        assert until(lambda: self.text("#nodes")), "the page did not load"
        return self

    def __exit__(self, *_):
        self.browser.terminate()
        self.browser.wait()

    def call(self, method, **params):
        self.calls += 1
        request = {"id": self.calls, "method": method, "params": params, **self.session}
        self.browser.stdin.write(json.dumps(request).encode() + b"\0")
        self.browser.stdin.flush()
        while (reply := self.receive()).get("id") != self.calls:
            pass
        assert "result" in reply, reply
        return reply["result"]

    def receive(self):
        message = bytearray()
        while (byte := self.browser.stdout.read(1)) != b"\0":
            assert byte, (self.c.dir / "chromium.log").read_text()
            message += byte
        return json.loads(message)

    def each(self, selector, function):
        code = f"[...document.querySelectorAll({json.dumps(selector)})].map({function})"
        return self.call("Runtime.evaluate", expression=code, returnByValue=True)["result"]["value"]

    def text(self, selector):
        return " ".join(" ".join(self.each(selector, "e => e.innerText")).split())

    def figures(self, panel):
        return dict(self.each(f"{panel} dt", "e => [e.textContent, e.nextSibling.textContent]"))
