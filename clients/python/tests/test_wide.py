import msgpack

from shardline._requests import operations, schedule
from shardline._transport import wire
from shardline._transport.wide import WideBags


def test_only_unnamed_takes_of_the_space_get_its_token():
    wide = WideBags()
    wide.hear({"op": wire.SPACE, "name": "s"}, {"space": 3, "token": 77})

    def token(**request):
        wide.prepare(request, 0)
        return request.get("token")

    assert token(op=wire.CLAIM, space=3) == 77
    assert token(op=wire.CLAIM, space=4) is None
    assert token(op=wire.CLAIM, space=3, name="n") is None


def test_an_out_follows_its_bags_hint_until_that_goes_unanswered():
    wide, hint = WideBags(), (1, 5, 0)

    def send(now, *fields):
        request = {**operations.out("s", fields, None, priority=1).request, "space": 1}
        wide.prepare(request, now)
        return request

    wide.hear(send(0, "job", 1), {"hint": hint})
    assert "attempt" not in send(0, "job", 1.5)
    assert "attempt" not in send(0, "job", True)
    followed = send(60, "job", 2)
    assert followed["attempt"] == hint
    assert "attempt" not in send(61, "job", 3)

    wide.hear(followed, {"hint": hint})
    wide.hear(send(62, "job", 4), {})
    assert "attempt" not in send(62, "job", 5)


def test_a_group_follows_only_the_hint_for_its_members():
    wide, hint = WideBags(), (2, 5, 9)

    def send(name):
        tuples = schedule.group(msgpack.packb(("done", 1)), msgpack.packb((name, 1)), 0, 0, False)
        request = {"op": wire.OUT, "space": 1, "tuples": tuples}
        wide.prepare(request, 0)
        return request

    wide.hear(send("dock"), {"hint": hint})
    narrow = send("plot")
    assert "attempt" not in narrow
    wide.hear(narrow, {})
    assert send("dock")["attempt"] == hint
