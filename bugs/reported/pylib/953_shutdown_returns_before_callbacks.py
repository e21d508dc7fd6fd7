"""A program saves each result in a done-callback, which takes 50 ms, and ends after its `with executor:` block. All ten results must
be in its file, in each of five runs. CONTROL=1 uses the standard ProcessPoolExecutor."""

from userprog import *

PROGRAM = """
import concurrent.futures, sys, time, shardline

def save(future):
    time.sleep(0.05)  # such as an insert into a database
    file.write(f"{future.result()}\\n")

space = shardline.connect()
with open("results.txt", "w") as file:
    with concurrent.futures.ProcessPoolExecutor(2) if sys.argv[1] == "standard" else space.executor() as executor:
        for n in range(10):
            executor.submit(pow, n, 2).add_done_callback(save)
print(0)
"""
with Cluster(nodes=1, shards=4) as c:
    c.others.append(
        subprocess.Popen([PYTHON, "-m", "shardline.worker", "--processes", "2"], env=c.env)
    )
    saved = []
    for _ in range(5):
        run(c, PROGRAM, "standard" if CONTROL else "shardline")
        saved.append(len((c.dir / "results.txt").read_text().split()))
verdict(saved == [10] * 5, f"five runs exited with 0, and saved {saved} of 10 results")
