"""A callback has the program's signal mask, although the library's threads take no signals."""

import queue
import signal


def blocked():
    return signal.pthread_sigmask(signal.SIG_BLOCK, ())


def test_a_callback_s_programs_can_be_signalled(space):
    masks = queue.Queue()
    space.out("job")
    space.work(lambda job: None, "job", until_done=True, on_finish=lambda _: masks.put(blocked()))
    with space.executor(processes=1) as executor:
        executor.submit(space.take, "go").add_done_callback(lambda _: masks.put(blocked()))
        space.out("go")
        assert [masks.get(timeout=60) for _ in range(2)] == [blocked()] * 2
