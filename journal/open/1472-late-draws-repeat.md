# 1472. Calls repeat their draws after an unused seed and a long loop

This is the limit of the fix of [1379](../bugs/1379-optional-seed.md), whose tracing ends after 20,000 steps. Refusing such calls would refuse those that seed late. A generator that notes its own seeding would need no tracing, but native ones cannot be given that.
