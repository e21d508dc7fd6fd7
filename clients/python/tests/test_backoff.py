"""The pauses before a client connects again."""

from shardline._transport import backoff


def test_prompt_reconnections_have_a_budget(monkeypatch):
    def pause_after(lasted):
        pauses.note_loss(lasted)
        return pauses.next_pause()

    monkeypatch.setattr(backoff, "random_fraction", lambda: 1)
    pauses = backoff.Backoff()
    assert max(pause_after(2.1) for _ in range(5)) == 0.05
    assert [pause_after(2.1) for _ in range(3)] == [0.1, 0.2, 0.4]
    assert pause_after(15) == 0.05


def test_no_pause_outlasts_a_lease(monkeypatch):
    monkeypatch.setattr(backoff, "random_fraction", lambda: 1)
    pauses = backoff.Backoff()
    assert max(pauses.next_pause(lease=1) for _ in range(10)) == 0.25
