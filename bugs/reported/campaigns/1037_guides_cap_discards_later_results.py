"""A reader runs the commands of "Collecting results", starts over as the tutorial says, and runs the batch program of "Loading a model
once". It must print what that page says. CONTROL=1 skips the first page."""

# needs: numpy
from userlib import *


def blocks(text, kind):
    return re.findall(rf"^```{kind}\n(.*?)^```", text, re.S | re.M)


def commands(text):
    return [
        line[2:]
        for block in blocks(text, "console")
        for line in block.replace("\\\n", "").splitlines()
        if line.startswith("$ ")
    ]


start_over = Path("docs/tutorial.md").read_text().split("## Start over")[1].split("\n## ")[0]
(batches,) = [
    block
    for block in blocks(Path("docs/guides/models.md").read_text(), "python")
    if "out_columns" in block
]
with Cluster(nodes=1, shards=4) as c:
    (c.dir / "bin").mkdir()
    (c.dir / "bin/shardline").symlink_to(Path(shutil.which(BIN)).resolve())
    for command in (
        [] if CONTROL else commands(Path("docs/guides/results.md").read_text())
    ) + commands(start_over):
        subprocess.run(
            ["bash", "-c", command],
            cwd=c.dir,
            env=c.env | {"PATH": f"{c.dir}/bin:{os.environ['PATH']}"},
            stdout=subprocess.DEVNULL,
            timeout=30,
            check=True,
        )
    printed, wanted = program(c, batches), int(re.search(r"# Output: (\d+)", batches)[1])
verdict(printed == wanted, f"the page says that {wanted} results are stored, and {printed} are")
