"""When six of nine nodes leave at once, at most four of 64 shards should be handed over twice."""

from _simulated import judge

judge(3501, "TestAChangeOfMembersSeldom")
