"""Carries what the program has set in its libraries, which a child imports anew."""

from __future__ import annotations

import os
import re
import sys
from collections.abc import Callable, Container, Iterator
from functools import partial, partialmethod
from operator import methodcaller
from types import FunctionType, MethodType
from typing import TYPE_CHECKING, Any, NamedTuple

if TYPE_CHECKING:
    from .modules import Modules

Undo = Callable[[], object]
Setting = tuple[str, Callable[..., Undo | None], Any]
"""A module's name, a function that takes the module and `value=`, and that value."""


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
    ],
}
_SETTERS = {
    "numpy": "seterr set_printoptions",
    "decimal": "getcontext setcontext DefaultContext",
    "pandas": "options set_option reset_option",
    "sklearn": "set_config",
    "mpmath": "dps prec pretty",
    "matplotlib": "ion rc rcdefaults rc_file rcParams set_cmap switch_backend use xkcd",
    "torch": "set_default_dtype set_default_tensor_type",
    "rdkit": "BlockLogs DisableLog EnableLog setLevel",
    "_locale": "setlocale",
}
# The attribute that has the function of each.
_WRAPPERS: dict[type, str] = {
    **dict.fromkeys((staticmethod, classmethod, MethodType), "__func__"),
    **dict.fromkeys((partial, partialmethod), "func"),
    property: "fget",
}
# The object behind such a hook mostly holds a log, which cannot be copied.
_MESSAGE_HOOKS = "showwarning", "formatwarning", "excepthook"
_SCALARS = {int, float, complex, bool, str, bytes, type(None)}
_LOCALE_CATEGORIES = "LC_CTYPE", "LC_COLLATE", "LC_TIME", "LC_MONETARY", "LC_MESSAGES", "LC_NUMERIC"
_MISSING = object()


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


def carry(setting: tuple[str, object]) -> Setting:
    """Take an item of `of_libraries`."""
    return KNOWN[setting[0]].module, write_known, setting


def write_known(module: Any, value: tuple[str, object]) -> None:
    KNOWN[value[0]].write(module, value[1])


def setters_of(key: str) -> set[str]:
    """Return the names by which code changes a known setting."""
    return set(_SETTERS.get(key, key.rpartition(".")[2]).split())


def are_equal(one: object, other: object) -> bool:
    try:
        return one is other or bool(one == other)
    except Exception:  # Arrays have no answer to this.
        return False


def replace(owner: object, name: str, value: object) -> Undo:
    before = vars(owner).get(name, _MISSING)
    setattr(owner, name, value)
    if before is _MISSING:
        return partial(delattr, owner, name)
    return partial(setattr, owner, name, before)


def variables(modules: Modules, mentioned: set[str], *, public: bool = True) -> Iterator[Setting]:
    """Yield the variables of libraries that the program may have set.

    Those are functions that it has put in a module or a class, and public numbers and texts. Any
    other plain value is sent only if the program names it. Otherwise it is likely a cache or a
    record of some set-up, which would be wrong without the rest of the library's state.
    """
    own = {id(namespace) for namespace in modules.own.values()}
    mock = getattr(sys.modules.get("unittest.mock"), "NonCallableMock", ())

    def is_programs(name: str, value: Any, owner: str) -> bool:
        if type(value) is MethodType and name in _MESSAGE_HOOKS:
            return False
        while type(value) in _WRAPPERS:
            value = getattr(value, _WRAPPERS[type(value)])
        if type(value) is FunctionType:
            return id(value.__globals__) in own or is_autospec(value)
        if issubclass(type(value), mock):
            return True
        return name in mentioned and owner in mentioned and name[:2] != "__" and is_plain(value)

    for module, namespace in modules.libraries.items():
        package, short_name = module.partition(".")[0], module.rpartition(".")[2]
        if package in ("sys", "shardline"):
            continue
        is_standard = package in sys.stdlib_module_names
        has_settings = public and not is_standard and "._" not in f".{module}"
        chosen = {}
        for name, value in namespace.copy().items():
            is_setting = has_settings and type(value) in _SCALARS and name[:1] != "_"
            if is_setting or is_programs(name, value, short_name):
                chosen[name] = value
            elif issubclass(type(value), type) and vars(value).get("__module__") == module:
                for attribute, each in vars(value).copy().items():
                    if is_programs(attribute, each, name):
                        yield module, _set_in_class, (name, attribute, each)
        if chosen:
            yield module, _set_variables, chosen


def is_autospec(function: FunctionType) -> bool:
    """Return whether `unittest.mock` has made this function."""
    return hasattr(function, "_mock_children")


def is_plain(value: Any, depth: int = 8) -> bool:
    if type(value) is dict:
        value = list(value.items())
    if type(value) in (list, tuple, set, frozenset):
        return depth > 0 and all(is_plain(each, depth - 1) for each in value)
    return type(value) in _SCALARS or str(type(value).__module__).startswith("pathlib")


def places_of(setting: Setting) -> list[tuple[str, ...]]:
    """Return the attributes that lead from the module to each value that `variables` gave."""
    _, restore, value = setting
    return [value[:2]] if restore is _set_in_class else [(name,) for name in value]


def _call(setter: str, module: Any, value: object) -> None:
    getattr(module, setter)(value)


def _set_variables(module: Any, value: dict[str, object]) -> None:
    namespace = vars(module)
    for name, each in value.items():
        # A None does not undo what the library has set up in this process.
        if each is not None or type(namespace.get(name)) in _SCALARS:
            namespace[name] = each


def _set_in_class(module: Any, value: tuple[str, str, object]) -> None:
    name, attribute, wanted = value
    if (kind := vars(module).get(name)) is not None and vars(kind).get(attribute) != wanted:
        setattr(kind, attribute, wanted)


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


def _get_pandas(pandas: Any) -> dict[str, object]:
    def flatten(options: dict[str, Any], prefix: str) -> Iterator[tuple[str, object]]:
        for name, value in options.items():
            if type(value) is dict:
                yield from flatten(value, f"{prefix}{name}.")
            else:
                yield prefix + name, value

    return dict(flatten(pandas.options.d, ""))


def _set_pandas(pandas: Any, value: dict[str, object]) -> None:
    for name, default in _get_pandas(pandas).items():
        if value.get(name, default) != default:
            pandas.set_option(name, value[name])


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


def _set_torch(torch: Any, value: str) -> None:
    torch.set_default_dtype(getattr(torch, value.removeprefix("torch.")))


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
    return [
        (action, text, _full_name(kind), module, line)
        for action, text, kinds, module, line in warnings.filters
        for kind in (kinds if isinstance(kinds, tuple) else [kinds])
    ]


def _set_filters(warnings: Any, value: list[tuple[Any, ...]]) -> None:
    warnings.resetwarnings()
    for action, text, kind, module, line in value:
        warnings.filters.append((action, text, _CategoryNamed(kind, (Warning,), {}), module, line))


def _get_logging(logging: Any) -> object:
    """Return the loggers' levels, and their handlers that write to a file or the terminal."""

    def destination(handler: Any) -> object:
        if isinstance(handler, logging.FileHandler):
            return handler.baseFilename
        stream = getattr(handler, "stream", None)
        return 1 if stream is sys.stdout else 2 if stream is sys.stderr else None

    loggers = {"": logging.root, **logging.root.manager.loggerDict}
    return logging.root.manager.disable, {
        name: (
            {each: getattr(logger, each) for each in ("level", "propagate", "disabled")},
            [
                (to, each.level, each.formatter)
                for each in logger.handlers
                if (to := destination(each))
            ],
        )
        for name, logger in loggers.items()
        if type(logger) in (logging.Logger, logging.RootLogger)
        and (logger.level or logger.handlers or logger.disabled)
    }


def handlers_among(copied: Container[int]) -> Iterator[Setting]:
    """Yield the log handlers that a job can read, because they or their streams were copied."""
    if logging := sys.modules.get("logging"):
        for logger in logging.root, *logging.root.manager.loggerDict.values():
            for each in getattr(logger, "handlers", ()):
                is_stream = isinstance(each, logging.StreamHandler)
                if id(each.stream if is_stream else each) in copied:
                    yield "logging", _add_handler, (logger, each)


def _add_handler(_: object, value: Any) -> Undo:
    logger, handler = value
    logger.addHandler(handler)
    return partial(logger.removeHandler, handler)


def _set_logging(logging: Any, value: Any) -> None:
    logging.disable(value[0])
    for name, (attributes, handlers) in value[1].items():
        logger = logging.getLogger(name)
        vars(logger).update(attributes)
        logger.setLevel(logger.level)  # This clears the loggers' caches.
        for to, level, formatter in () if logger.handlers else handlers:
            if isinstance(to, int):
                handler = logging.StreamHandler(sys.stdout if to == 1 else sys.stderr)
            elif os.access(to if os.path.exists(to) else os.path.dirname(to), os.W_OK):
                handler = logging.FileHandler(to, delay=True)
            else:  # The file is on another machine.
                handler = logging.StreamHandler()
            handler.level, handler.formatter = level, formatter
            logger.addHandler(handler)


_OTHERS: dict[str, tuple[Callable[[Any], object], Callable[..., None]]] = {
    "numpy": (lambda m: (m.geterr(), m.get_printoptions()), _set_numpy),
    "decimal": (_get_decimal, _set_decimal),
    "pandas": (_get_pandas, _set_pandas),
    "sklearn": (lambda m: m.get_config(), _set_sklearn),
    "mpmath": (lambda m: (m.mp.prec, m.mp.pretty), _set_mpmath),
    "matplotlib": (_get_matplotlib, _set_matplotlib),
    "torch": (lambda m: str(m.get_default_dtype()), _set_torch),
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
KNOWN_LIBRARIES = {each.module.partition(".")[0] for each in KNOWN.values()}
