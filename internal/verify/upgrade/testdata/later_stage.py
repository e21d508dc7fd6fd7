"""A worker whose stage follows another."""

import shardline

for job in shardline.connect().jobs("job", int, until_done=True, after=("filter", int)):
    with job:
        pass
