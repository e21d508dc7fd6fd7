"""Carries what the program has set in its libraries, which a child imports anew."""

from __future__ import annotations

import sys
from collections.abc import Callable, Container, Iterator
from types import FunctionType
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from .modules import Modules

Setting = tuple[str, Callable[..., object], object]
"""A module's name, a function that takes the module and `value=`, and that value."""

# Settings that one function returns and another takes, by module.
_PAIRS = {
    "sys": [
        ("getrecursionlimit", "setrecursionlimit"),
        ("get_int_max_str_digits", "set_int_max_str_digits"),
    ],
    "csv": [("field_size_limit", "field_size_limit")],
    "decimal": [("getcontext", "setcontext")],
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
_SCALARS = {int, float, complex, bool, str, bytes, type(None)}


def of_libraries() -> Iterator[Setting]:
    """Yield the calling thread's settings in the libraries that are known here."""
    for name, pairs in _PAIRS.items():
        for getter, setter in pairs:
            if hasattr(sys.modules.get(name), getter):
                yield name, _call, (setter, getattr(sys.modules[name], getter)())
    for name, (capture, restore) in _OTHERS.items():
        if module := sys.modules.get(name):
            yield name, restore, capture(module)


def variables(modules: Modules, mentioned: set[str]) -> Iterator[Setting]:
    """Yield the variables of libraries that the program may have set.

    Those are functions that it has put in a module or a class, and public numbers and texts. Any
    other plain value is sent only if the program names it. Otherwise it is likely a cache or a
    record of some set-up, which would be wrong without the rest of the library's state.
    """
    own = {id(namespace) for namespace in modules.own.values()}

    def is_programs(name: str, value: Any, owner: str) -> bool:
        if type(value) is FunctionType:
            return id(value.__globals__) in own
        return name in mentioned and owner in mentioned and name[:2] != "__" and _is_plain(value)

    for module, namespace in modules.libraries.items():
        package, short_name = module.partition(".")[0], module.rpartition(".")[2]
        if package in ("sys", "shardline"):
            continue
        has_settings = package not in sys.stdlib_module_names and "._" not in f".{module}"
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


def _is_plain(value: Any, depth: int = 8) -> bool:
    if type(value) is dict:
        value = list(value.items())
    if type(value) in (list, tuple, set, frozenset):
        return depth > 0 and all(_is_plain(each, depth - 1) for each in value)
    return type(value) in _SCALARS or str(type(value).__module__).startswith("pathlib")


def _call(module: Any, value: tuple[str, object]) -> None:
    getattr(module, value[0])(value[1])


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


def _set_decimal(decimal: Any, value: Any) -> None:
    """New threads start from this context."""
    for name in "prec", "rounding", "Emin", "Emax", "capitals", "clamp", "traps":
        setattr(decimal.DefaultContext, name, getattr(value, name))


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


def _set_locale(locale: Any, value: str) -> None:
    locale.setlocale(locale.LC_ALL, value)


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
        return stream if stream in (sys.stdout, sys.stderr) else None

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


def _add_handler(_: object, value: Any) -> None:
    value[0].addHandler(value[1])


def _set_logging(logging: Any, value: Any) -> None:
    logging.disable(value[0])
    for name, (attributes, handlers) in value[1].items():
        logger = logging.getLogger(name)
        vars(logger).update(attributes)
        logger.setLevel(logger.level)  # This clears the loggers' caches.
        for to, level, formatter in () if logger.handlers else handlers:
            is_file = isinstance(to, str)
            handler = logging.FileHandler(to, delay=True) if is_file else logging.StreamHandler(to)
            handler.level, handler.formatter = level, formatter
            logger.addHandler(handler)


_OTHERS: dict[str, tuple[Callable[[Any], object], Callable[..., None]]] = {
    "numpy": (lambda m: (m.geterr(), m.get_printoptions()), _set_numpy),
    "decimal": (lambda m: m.DefaultContext, _set_decimal),
    "pandas": (_get_pandas, _set_pandas),
    "sklearn": (lambda m: m.get_config(), _set_sklearn),
    "mpmath": (lambda m: (m.mp.prec, m.mp.pretty), _set_mpmath),
    "matplotlib": (_get_matplotlib, _set_matplotlib),
    "torch": (lambda m: str(m.get_default_dtype()), _set_torch),
    "rdkit": (lambda m: m.rdBase.LogStatus(), _set_rdkit_logs),
    "_locale": (lambda m: m.setlocale(m.LC_ALL), _set_locale),
    "warnings": (_get_filters, _set_filters),
    "logging": (_get_logging, _set_logging),
}
KNOWN_LIBRARIES = {name.partition(".")[0] for name in (*_PAIRS, *_OTHERS)}
