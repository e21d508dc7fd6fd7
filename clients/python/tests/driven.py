"""One test for both APIs."""

import inspect

from shardline import aio


class Driven:
    """Drives an asyncio space or job to completion, so that one test serves both APIs."""

    def __init__(self, target, loop):
        self._target, self._loop = target, loop

    def _settle(self, value):
        if inspect.isawaitable(value):
            value = self._loop.run_until_complete(value)
        if inspect.isasyncgen(value):
            return self._iterate(value)
        if isinstance(value, list):
            return [self._settle(item) for item in value]
        return Driven(value, self._loop) if isinstance(value, (aio.Space, aio.Job)) else value

    def _iterate(self, items):
        try:
            while (item := self._settle(anext(items, None))) is not None:
                yield item
        finally:
            self._settle(items.aclose())

    def __getattr__(self, name):
        member = getattr(self._target, name)
        return (lambda *a, **k: self._settle(member(*a, **k))) if callable(member) else member

    def __enter__(self):
        return self.__aenter__()

    def __exit__(self, *error):
        return self.__aexit__(*error)
