"""On slow links, tries of 1.5 s on one node after another should end within two tries of one long try."""

from _simulated import judge

judge(3500, "TestShortTriesOfANamedRequest")
