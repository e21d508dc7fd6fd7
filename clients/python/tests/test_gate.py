"""What a job's call asks its worker."""

from shardline._requests.fields import encode_pattern
from shardline._transport import wire
from shardline._transport.call import Call
from shardline._transport.gate import Gate


def test_a_top_asks_the_gate_about_both_kinds_of_number(monkeypatch):
    gate, asked = Gate("key:unused"), []
    monkeypatch.setattr(gate, "_ask", lambda question, _: asked.append(question["patterns"]))
    request = {"op": wire.TOP, "pattern": encode_pattern(("res", int, float)), "numbers": 0b100}
    call = Call(request, lambda reply: reply)
    call.space = "default"
    gate.pass_through(call)
    assert asked == [[["res", [1], [0]]]]
