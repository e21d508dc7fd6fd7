"""An executor sends the log's settings again once the program has changed one of its hooks."""

from textwrap import dedent

import pytest

pytestmark = pytest.mark.usefixtures("own_cache")

COUNTING = """
import logging
class Numbers(logging.Filter):
    count = 0
    def filter(self, record):
        record.number = self.count = self.count + 1
        return True
handler, log = logging.FileHandler("program.log"), logging.getLogger("dock")
handler.setFormatter(logging.Formatter("%(number)s%(message)s"))
handler.addFilter(numbers := Numbers()), log.addHandler(handler)
def words(name): return open(name).read().split()
"""


@pytest.mark.parametrize(
    ("change", "programs", "childs"),
    [
        ("pass", "1A 1- 2B 2- 3C", "A B C"),
        ("log.removeHandler(given)", "1- 2-", "A B C"),
        ("given.setLevel(40)", "1- 2-", "A B C"),
        ("given.setFormatter(logging.Formatter('%(number)s'))", "1 1- 2 2- 3", "A B C"),
        ("given.addFilter(lambda record: record.msg != 'B')", "1A 1- 2- 3C", "A B C"),
        ("log.addFilter(lambda record: record.msg != 'B')", "1A 1- 2- 3C", "A C"),
        ("logging.disable(20)", "1- 2-", ""),
    ],
)
def test_what_setup_does_to_the_log_stands(run, change, programs, childs):
    code = f"""
        def setup():
            given = log.handlers[0]
            log.addHandler(logging.FileHandler("child.log")), log.setLevel(logging.INFO)
            {change}
        def dock(name): log.info(name)
        with space.executor(processes=1, setup=setup) as pool:
            for name in "ABC":
                name == "A" or log.warning("-")
                pool.submit(dock, name).result()
        assert words("program.log") == {programs.split()}, words("program.log")
        assert words("child.log") == {childs.split()}, words("child.log")
    """
    run(COUNTING + dedent(code))


def test_a_filter_that_setup_holds_stays_the_jobs_own(run):
    code = """
        class Context:
            compound = "none"
            def filter(self, record): record.msg = self.compound; return True
        logging.getLogger("job").addFilter(context := Context())
        logging.getLogger("job").addHandler(logging.FileHandler("job.log"))
        def setup(): context.compound = "ready"
        def dock(name): context.compound = name; logging.getLogger("job").error("")
        with space.executor(processes=1, setup=setup) as pool:
            for name in "AB":
                pool.submit(dock, name).result(), log.warning("-")
        assert words("job.log") == ["A", "B"], words("job.log")
    """
    run(COUNTING + dedent(code))


def test_a_filter_that_shares_a_table_with_setup_has_the_program_s_changes(run):
    code = """
        numbers.table = TABLE = {}
        def setup(): TABLE["ready"] = True
        def dock(name): log.error(name)
        with space.executor(processes=1, setup=setup) as pool:
            for numbers.count in 10, 20:
                pool.submit(dock, "A").result()
        assert words("program.log") == ["11A", "21A"], words("program.log")
    """
    run(COUNTING + dedent(code))


def test_what_setup_puts_in_a_table_that_a_filter_reads_stands(run):
    code = """
        TABLE = {}
        handler.addFilter(lambda record: "quiet" not in TABLE)
        def setup(): TABLE["device"] = 3
        def device(): return TABLE.get("device")
        with space.executor(processes=1, setup=setup) as pool:
            for _ in range(2):
                assert pool.submit(device).result() == 3
                log.warning("-")
    """
    run(COUNTING + dedent(code))


def test_new_settings_copy_a_function_again_only_if_it_holds_a_hook(run):
    code = """
        from shardline._futures.packing import Packer
        NAMES, packer = {1: "one"}, Packer(space._client)
        def name(n): return NAMES[n]
        def main():
            first = packer.function(name)
            parcel, (parts, _) = first.parcel, first.call((1,), {})
            log.warning("-")
            assert (second := packer.function(name)).parcel is parcel
            assert second.call((1,), {})[0] != parts
            numbers.names = NAMES
            assert packer.function(name).parcel is not parcel
        main()
    """
    run(COUNTING + dedent(code))


def test_a_submit_does_not_walk_the_plain_tables_of_a_filter(run):
    code = """
        from shardline._futures.packing import Packer
        from shardline._work.sending import digests
        numbers.rows, numbers.seen = {n: [n] for n in range(500)}, set(map(str, range(500)))
        packer, hashed, plain = Packer(space._client), [], digests._hash
        known = packer.settings()
        digests._hash = lambda outline: hashed.append(1) or plain(outline)
        assert packer.settings() is known and len(hashed) < 50, len(hashed)
        numbers.rows[7][0] = -1
        assert known is not (known := packer.settings())
        numbers.seen.add("new")
        assert known is not packer.settings()
    """
    run(COUNTING + dedent(code))
