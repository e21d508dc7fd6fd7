"""Turns the arguments of `space.work` into the flags of `shardline work`."""

from __future__ import annotations

import json
import math
import sys
from collections.abc import Iterable
from typing import Literal

from .._files.program import duration, field_to_json, pattern_to_json
from .._jobs.campaign import Options
from .._jobs.reads import Field
from .._requests.fields import decode_pattern, encode_pattern
from .._requests.operations import Fields, positive
from .._transport.call import seconds
from ..errors import Invalid

_MOST_PROCESSES = 1024
_LARGEST_BATCH = 1 << 16
_PAST_MAX_AGE_SECONDS = 5.0
_CLOUDS = "aws", "gcp", "azure"


def work_arguments(
    options: Options,
    processes: int | Literal["auto"] | None,
    time_limit: float | None,
    ahead: int | None,
    grace: float | None,
    stop_after: float | None,
    batch: int | None,
    batch_wait: float | None,
    gpus: Iterable[int | str] | None,
    record: bool,
    spaces: Iterable[str] | None,
    second_copies: bool,
    notice: str | None,
    unreachable_limit: float | None,
) -> list[str]:
    terms = options.terms
    limit = math.inf if time_limit is None else seconds("time_limit", time_limit)
    if limit == 0:
        raise Invalid("time_limit must be above 0")
    if "max_age_ms" in terms:  # Past it, the job's results could not be stored.
        limit = min(limit, terms["max_age_ms"] / 1000 + _PAST_MAX_AGE_SECONDS)
    if batch is None and batch_wait is not None:
        raise Invalid("batch_wait needs batch")
    if notice not in (None, *_CLOUDS):
        raise Invalid(f"notice must be one of {_CLOUDS}, and is {notice!r}")
    devices = _devices(gpus)
    if processes is None:
        processes = len(devices) or 1
    flags = {
        "space": None if spaces is None else _space_list(spaces),
        "gpus": ",".join(devices) or None,
        "record": bool(record),
        "second-copies": bool(second_copies),
        "batch": None if batch is None else positive("batch", batch, _LARGEST_BATCH),
        "batch-wait": None if batch_wait is None else duration(seconds("batch_wait", batch_wait)),
        "jobs": "auto"
        if processes == "auto"
        else positive("processes", processes, _MOST_PROCESSES),
        "ahead": ahead and positive("ahead", ahead, sys.maxsize),
        "limit": None if options.limit > sys.maxsize else options.limit,
        "time-limit": None if limit == math.inf else duration(limit),
        "timeout": None if options.idle_timeout is None else duration(options.idle_timeout),
        "grace": _at_least_a_moment("grace", grace),
        "stop-after": _at_least_a_moment("stop_after", stop_after),
        "notice": notice,
        "exit-when-unreachable": _at_least_a_moment("unreachable_limit", unreachable_limit),
        "lease": f"{terms['ms']}ms" if "ms" in terms else None,
        "max-age": f"{terms.get('max_age_ms', 0)}ms",
        "tries": terms.get("tries"),
        "tag": terms.get("tag"),
        "until-done": options.until_done,
        "allow-parked": options.allow_parked,
        "allow-empty": options.allow_empty,
    }
    return [
        "work",
        pattern_to_json(decode_pattern(options.pattern)),
        "--persistent",
        *(f"--{name}={value}" for name, value in flags.items() if value is not None),
        *(f"--after={pattern_to_json(decode_pattern(stage))}" for stage in options.after),
        *(f"--read={_template_to_json(template)}" for template in options.reads.templates),
    ]


def _space_list(spaces: Iterable[str]) -> str:
    names = list(spaces) if isinstance(spaces, Iterable) and not isinstance(spaces, str) else []
    if not names or not all(isinstance(name, str) and name for name in names):
        raise Invalid(f'spaces must list names, such as ["a", "b"], and is {spaces!r}')
    return ",".join(names)


def _devices(gpus: Iterable[int | str] | None) -> list[str]:
    if gpus is None:
        return []
    if isinstance(gpus, Iterable) and not isinstance(gpus, str) and (named := list(map(str, gpus))):
        return named
    raise Invalid(f"gpus must list devices, such as [0, 1], and is {gpus!r}")


def _at_least_a_moment(name: str, value: float | None) -> str | None:
    """To the program, 0 means no limit."""
    limit = math.inf if value is None else seconds(name, value)
    return None if limit == math.inf else duration(max(limit, 0.001))


def _template_to_json(template: Fields) -> str:
    return json.dumps(
        [
            {"field": each.position}
            if isinstance(each, Field)
            else field_to_json(*decode_pattern(encode_pattern((each,))))
            for each in template
        ]
    )
