"""Carries what the program has set in its libraries, which a child imports anew."""

from __future__ import annotations

import os
import re
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from importlib import import_module
from operator import methodcaller
from typing import Any, NamedTuple

from .. import refusals


class Known(NamedTuple):
    """A setting that can be read and written. What is read does not change afterwards."""

    module: str
    read: Callable[[Any], Any]
    write: Callable[[Any, Any], None]


# Settings that one function returns and another takes, by module.
_PAIRS = {
    "sys": [
        ("getrecursionlimit", "setrecursionlimit"),
        ("get_int_max_str_digits", "set_int_max_str_digits"),
    ],
    "csv": [("field_size_limit", "field_size_limit")],
    "logging": [("getLogRecordFactory", "setLogRecordFactory")],
    "socket": [("getdefaulttimeout", "setdefaulttimeout")],
    "numpy": [("geterrcall", "seterrcall")],
    "rdkit.Chem": [
        ("GetUseLegacyStereoPerception", "SetUseLegacyStereoPerception"),
        ("GetAllowNontetrahedralChirality", "SetAllowNontetrahedralChirality"),
        ("GetDefaultPickleProperties", "SetDefaultPickleProperties"),
    ],
    "rdkit.Chem.rdDepictor": [("GetPreferCoordGen", "SetPreferCoordGen")],
    "torch": [
        ("is_grad_enabled", "set_grad_enabled"),
        ("get_num_threads", "set_num_threads"),
        ("get_float32_matmul_precision", "set_float32_matmul_precision"),
        ("are_deterministic_algorithms_enabled", "use_deterministic_algorithms"),
        ("is_anomaly_enabled", "set_anomaly_enabled"),
    ],
}
RECORD_FACTORY = "logging.setLogRecordFactory"
_LOCALE_CATEGORIES = "LC_CTYPE", "LC_COLLATE", "LC_TIME", "LC_MONETARY", "LC_MESSAGES", "LC_NUMERIC"

_pandas_options: dict[str, Any] = {}
# The warning filters that were last read, and what is sent for them.
_filters: tuple[list[Any], list[Any]] = [], []
# In a child, the handlers that each logger has got from the program.
given_handlers: dict[str, list[Any]] = {}
# Where the program's own handler writes, for each of those.
_targets: dict[object, int | str] = {}


def of_libraries() -> dict[str, object]:
    """Return the calling thread's settings, by their keys in `KNOWN`."""
    found, loaded = {}, sys.modules
    for key, (name, read, _) in KNOWN.items():
        if name in loaded:
            try:
                found[key] = read(loaded[name])
            except AttributeError:  # This version of the library lacks it.
                continue
    return found


def write(key: str, value: object, module: object) -> None:
    KNOWN[key].write(module, value)


def are_equal(one: object, other: object) -> bool:
    try:
        return one is other or bool(one == other)
    except Exception:  # Arrays have no answer to this.
        return False


def _call(setter: str, module: Any, value: object) -> None:
    getattr(module, setter)(value)


def _set_numpy(numpy: Any, value: Any) -> None:
    numpy.seterr(**value[0])
    numpy.set_printoptions(**value[1])


def _decimal_contexts(decimal: Any) -> tuple[Any, Any]:
    """New threads start from the second."""
    return decimal.getcontext(), decimal.DefaultContext


def _get_decimal(decimal: Any) -> list[str]:
    """A context's text has all its fields, and is by far the quickest way to read them."""
    return list(map(repr, _decimal_contexts(decimal)))


def _set_decimal(decimal: Any, value: list[str]) -> None:
    for context, text in zip(_decimal_contexts(decimal), value, strict=True):
        for name, listed, word in re.findall(r"(\w+)=(?:\[(.*?)\]|([-\w]+))", text):
            if word:
                setattr(context, name, word if name == "rounding" else int(word))
                continue
            signals = getattr(context, name)
            for signal in list(signals):
                signals[signal] = signal.__name__ in listed.split(", ")


def _get_pandas(pandas: Any) -> dict[str, Any]:
    """Every `submit` asks, and comparing the tree of options is far quicker than copying it."""
    global _pandas_options
    if not are_equal(pandas.options.d, _pandas_options):
        _pandas_options = _copy_tree(pandas.options.d)
    return _pandas_options


def _copy_tree(tree: Any) -> Any:
    return {name: _copy_tree(each) for name, each in tree.items()} if type(tree) is dict else tree


def _flatten(options: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, object]]:
    for name, value in options.items():
        if type(value) is dict:
            yield from _flatten(value, f"{prefix}{name}.")
        else:
            yield prefix + name, value


def _set_pandas(pandas: Any, value: dict[str, object]) -> None:
    chosen = dict(_flatten(value))
    for name, default in _flatten(_get_pandas(pandas)):
        if chosen.get(name, default) != default:
            pandas.set_option(name, chosen[name])


def _get_progress_bars(pandas: Any) -> dict[str, object] | None:
    """Return the plain options of `tqdm.pandas`, if the program has called it."""
    method = vars(pandas.Series).get("progress_apply")
    if getattr(method, "__module__", "") != "tqdm.std":
        return None
    cells = dict(zip(method.__code__.co_freevars, method.__closure__, strict=True))
    options = cells["tqdm_kwargs"].cell_contents if "tqdm_kwargs" in cells else {}
    return {k: v for k, v in options.items() if type(v) in (bool, int, float, str)}


def _set_progress_bars(_: object, options: dict[str, object] | None) -> None:
    if options is not None:
        with suppress(ImportError):  # A worker that lacks tqdm can still run other calls.
            import_module("tqdm").tqdm.pandas(**options)


def _set_sklearn(sklearn: Any, value: Any) -> None:
    sklearn.set_config(**value)


def _set_mpmath(mpmath: Any, value: Any) -> None:
    mpmath.mp.prec, mpmath.mp.pretty = value


def _get_matplotlib(matplotlib: Any) -> dict[str, object]:
    """A notebook's backend would not work in a child."""
    chosen = dict(dict.items(matplotlib.rcParams))
    if str(chosen["backend"]).lower() not in ("agg", "cairo", "pdf", "pgf", "ps", "svg"):
        del chosen["backend"]
    return chosen | {"interactive": False}


def _set_matplotlib(matplotlib: Any, value: Any) -> None:
    dict.update(matplotlib.rcParams, value)


def _get_torch(torch: Any) -> tuple[str, str]:
    context = getattr(getattr(torch, "_GLOBAL_DEVICE_CONTEXT", None), "device_context", None)
    return str(torch.get_default_dtype()), str(getattr(context, "device", "cpu"))


def _set_torch(torch: Any, value: tuple[str, str]) -> None:
    torch.set_default_dtype(getattr(torch, value[0].removeprefix("torch.")))
    if value[1] != _get_torch(torch)[1]:  # Once a device is set, every call of PyTorch is slower.
        torch.set_default_device(value[1])


def _set_rdkit_logs(rdkit: Any, value: str) -> None:
    for line in value.splitlines():
        name, _, state = line.partition(":")
        (rdkit.rdBase.EnableLog if state == "enabled" else rdkit.rdBase.DisableLog)(name)


def _get_locale(locale: Any) -> list[str]:
    return [locale.setlocale(getattr(locale, name)) for name in _LOCALE_CATEGORIES]


def _set_locale(locale: Any, value: list[str]) -> None:
    for name, chosen in zip(_LOCALE_CATEGORIES, value, strict=True):
        try:
            locale.setlocale(getattr(locale, name), chosen)
        except locale.Error:
            if name != "LC_CTYPE":  # Python itself sets this one, to what its machine has.
                raise locale.Error(f"this machine lacks the program's locale {chosen}") from None


class _CategoryNamed(type):
    """Matches a library's warnings in a filter, without importing that library."""

    def __subclasscheck__(cls, other: type) -> bool:
        return any(_full_name(each) == cls.__name__ for each in other.__mro__)


def _full_name(kind: type) -> str:
    return f"{kind.__module__}.{kind.__qualname__}"


def _get_filters(warnings: Any) -> list[tuple[Any, ...]]:
    """Every `submit` asks, and they seldom change."""
    global _filters
    if (now := warnings.filters[:]) != _filters[0]:
        _filters = (
            now,
            [
                (action, text, _full_name(kind), module, line)
                for action, text, kinds, module, line in now
                for kind in (kinds if isinstance(kinds, tuple) else [kinds])
            ],
        )
    return _filters[1]


def _set_filters(warnings: Any, value: list[tuple[Any, ...]]) -> None:
    warnings.resetwarnings()
    for action, text, kind, module, line in value:
        warnings.filters.append((action, text, _CategoryNamed(kind, (Warning,), {}), module, line))


def _get_logging(logging: Any) -> object:
    """Return the loggers' settings, and their handlers that write to a file or the terminal."""

    def target(handler: Any) -> object:
        if isinstance(handler, logging.FileHandler):
            return handler.baseFilename
        stream = getattr(handler, "stream", None)
        return 1 if stream is sys.stdout else 2 if stream is sys.stderr else None

    loggers = {
        name: (
            (each.level, each.propagate, each.disabled, each.filters[:]),
            [(to, h.level, h.formatter, h.filters[:]) for h in each.handlers if (to := target(h))],
        )
        for name, each in {"": logging.root, **logging.root.manager.loggerDict}.items()
        if type(each) in (logging.Logger, logging.RootLogger)
        and (each.level or each.handlers or each.disabled or each.filters)
    }
    return logging.root.manager.disable, logging._levelToName.copy(), loggers


def _set_logging(logging: Any, value: Any) -> None:
    logging.disable(value[0])
    for each in value[1].items():
        logging.addLevelName(*each)
    chosen = dict.fromkeys(given_handlers, ((0, True, False, []), [])) | value[2]
    for name, ((level, propagates, is_disabled, filters), handlers) in chosen.items():
        logger = logging.getLogger(name)
        logger.propagate, logger.disabled, logger.filters = propagates, is_disabled, filters[:]
        logger.setLevel(level)
        old = given_handlers.pop(name, [])
        others = [each for each in logger.handlers if each not in old]
        wanted = handlers if old or not others else []
        given_handlers[name] = [_handler(logging, old, *each) for each in wanted]
        logger.handlers = given_handlers[name] + others
        for each in old:
            del _targets[each]
            each.close()


def with_log_hooks(known: dict[str, Any], replace: Callable[[object], object]) -> dict[str, Any]:
    """Return the settings with each log filter and the record factory replaced."""
    if "logging" not in known:
        return known

    def replaced(facts: Any) -> tuple[object, ...]:
        return *facts[:-1], list(map(replace, facts[-1]))

    *rest, loggers = known["logging"]
    loggers = {k: (replaced(own), list(map(replaced, hs))) for k, (own, hs) in loggers.items()}
    return known | {"logging": (*rest, loggers), RECORD_FACTORY: replace(known[RECORD_FACTORY])}


def refuse_record(refusal: str, *_: object, **__: object) -> None:
    refusals.refuse(refusal)


def _handler(logging: Any, old: list[Any], to: int | str, *facts: Any) -> object:
    """Take a handler out of old if one writes there, since `setup` may have it too."""
    if handler := next((each for each in old if _targets[each] == to), None):
        old.remove(handler)
    elif isinstance(to, int):
        handler = logging.StreamHandler(sys.stdout if to == 1 else sys.stderr)
    elif os.access(to if os.path.exists(to) else os.path.dirname(to), os.W_OK):
        handler = logging.FileHandler(to, delay=True)
    else:  # The file is on another machine.
        handler = logging.StreamHandler()
    handler.level, handler.formatter, filters = facts
    handler.filters, _targets[handler] = filters[:], to
    return handler


_OTHERS: dict[str, tuple[Callable[[Any], object], Callable[..., None]]] = {
    "numpy": (lambda m: (m.geterr(), m.get_printoptions()), _set_numpy),
    "decimal": (_get_decimal, _set_decimal),
    "pandas": (_get_pandas, _set_pandas),
    "sklearn": (lambda m: m.get_config(), _set_sklearn),
    "mpmath": (lambda m: (m.mp.prec, m.mp.pretty), _set_mpmath),
    "matplotlib": (_get_matplotlib, _set_matplotlib),
    "torch": (_get_torch, _set_torch),
    "rdkit": (lambda m: m.rdBase.LogStatus(), _set_rdkit_logs),
    "_locale": (_get_locale, _set_locale),
    "warnings": (_get_filters, _set_filters),
    "logging": (_get_logging, _set_logging),
}
KNOWN = {
    f"{name}.{setter}": Known(name, methodcaller(getter), partial(_call, setter))
    for name, pairs in _PAIRS.items()
    for getter, setter in pairs
} | {name: Known(name, *ways) for name, ways in _OTHERS.items()}
KNOWN["tqdm.pandas"] = Known("pandas", _get_progress_bars, _set_progress_bars)
KNOWN_LIBRARIES = {each.module.partition(".")[0] for each in KNOWN.values()}
