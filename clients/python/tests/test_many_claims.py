"""A client with more claims than a Hello takes, against a real node."""

import shardline
from shardline._transport import claim_lists
from support import eventually

MANY = 3 * claim_lists.MAX_LISTED


def test_claims_that_end_elsewhere_are_forgotten_and_the_others_kept(space, shardline_cluster):
    (node,) = shardline_cluster.nodes  # which so knows at once of each claim that ends
    space.out_many(("job", n) for n in range(MANY + 1))
    kept = space.claim("job", int)
    with shardline.connect(node, space=space.name) as pool:
        left = MANY
        while left:
            jobs = space.claim_many("job", int, limit=1000)
            left -= len(jobs)
            pool.finish_many(jobs)
    claims = space._client.link()._engine.holdings.claims
    eventually(lambda: len(claims) < MANY)
    assert kept._claimed.claim in claims
