"""With `until_done`, a limit raises `Unfinished` if work is left. The last job writes another after 12 s, or with CONTROL=1 after 3 s."""

from program import *

got = run("""
import concurrent.futures, time
def dock(job):
    with job:
        time.sleep(3 if CONTROL else 12)
        job.out("job", 1)
space.out("job", 0)
with concurrent.futures.ThreadPoolExecutor() as pool:
    try:
        list(pool.map(dock, space.jobs("job", int, limit=1, until_done=True)))
        print("success")
    except shardline.Unfinished: print("Unfinished")
""")
verdict(got == "Unfinished", f"the loop ended with {got}")
