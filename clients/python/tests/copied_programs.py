"""Scripts whose function `compute` must give the same result in a child, or be refused.

What follows "# MAIN" is under the guard. What precedes "# SCRIPT" is the program's module `lab`, or
the installed module `library`. What follows "# WORK" runs after the function.
"""

# The program's other module.
HELPER = """
import functools, os, sqlite3, threading
FACTOR, WEIGHTS, MISSING = 1, {"a": 1}, object()
LOCK, UNUSED = threading.Lock(), sqlite3.connect(":memory:")
class Model:
    offset = 0
def scale(n, weights=WEIGHTS, extra=MISSING):
    with LOCK:
        return FACTOR * n + Model.offset, weights, extra is MISSING
@functools.cache
def config():
    return {"radius": 2}
@functools.cache
def database():
    return sqlite3.connect(":memory:")
"""
PROGRAMS = {
    "changed variables of a module": """
        import helper
        helper.FACTOR, helper.WEIGHTS["a"], helper.Model.offset = 10, 5, 7
        helper.config()["radius"], _, kept = 3, helper.database(), helper.MISSING
        def compute(n):
            helper.database().execute("select 1")
            return helper.scale(n, extra=kept), helper.config(), getattr(helper, "FAC" + "TOR")
    """,
    "a function of a module": """
        from helper import scale
        scale.__globals__["FACTOR"] = 10
        compute = scale
    """,
    "modules that the function imports": """
        import helper
        helper.FACTOR = 10
        open("late.py", "w").write("from helper import FACTOR")
        def compute(n):
            import late
            return late.FACTOR
    """,
    "a module that was loaded from a path": """
        import importlib.util
        spec = importlib.util.spec_from_file_location("plugin", "helper.py")
        spec.loader.exec_module(plugin := importlib.util.module_from_spec(spec))
        def compute(n):
            plugin.FACTOR = 4
            return plugin.scale(n)
    """,
    "a setup that replaces a variable": """
        import sqlite3
        def setup():
            global database
            database = sqlite3.connect(":memory:")
        setup()
        compute = lambda n: database.execute("select 1").fetchone()
    """,
    "variables that are found by name": """
        RECEPTOR = "6LU7"
        compute = lambda n: (globals().get("RECEPTOR"), eval("RECEPTOR"))
    """,
    "variables that a query names": """
        import duckdb, pandas
        library, other, cutoff = pandas.DataFrame({"a": [1, 5]}), pandas.DataFrame({"b": [7]}), 2
        QUERY = "select sum(b) from other"
        compute = lambda n: (len(library.query("a > @cutoff")), duckdb.sql(QUERY).fetchall())
    """,
    "variables that an annotation names": """
        import typing
        from pathlib import Path
        class Box:
            file: "Path"
        compute = lambda n: typing.get_type_hints(Box)
    """,
    "native objects that setup replaces, or that no code names": """
        import helper
        from rdkit.Chem import AllChem
        def setup():
            global options
            options = AllChem.ETKDGv3()
        setup(), setattr(helper, "SPARE", AllChem.ETKDGv3())
        compute = lambda n: (options.randomSeed, helper.FACTOR)
    """,
    "closures": """
        def make():
            total = 0
            def add(n):
                nonlocal total
                total += n
                return n and add(n - 1)
            return lambda n: (add(n), total)
        compute = make()
    """,
    "classes": """
        import abc, collections, dataclasses, enum, functools, pickle, typing
        T = typing.TypeVar("T")
        class Scorer(abc.ABC, typing.Generic[T]):
            kinds = []
            def __init_subclass__(cls):
                cls.kinds.append(cls.name)
        @dataclasses.dataclass(frozen=True)
        class Vina(Scorer):
            name = "vina"
            box: list = dataclasses.field(default_factory=list)
            @functools.cached_property
            def size(self):
                return len(self.box) + len(super().kinds)
        class Element(enum.Enum):
            C = CARBON = 6, 12.011
            def __init__(self, number, mass):
                self.mass = mass
        Pose = collections.namedtuple("Pose", "x")
        @functools.singledispatch
        def show(value): return "other"
        show.register(Pose, lambda pose: pose.x)
        chosen = Element.C
        def compute(n):
            has_none = dataclasses.fields(Vina)[0].default is dataclasses.MISSING
            copy = pickle.loads(pickle.dumps(Vina()))
            return copy.size, has_none, Element["CARBON"].mass, chosen is Element.C, show(Pose(n))
    """,
    "a pool inside the job": """
        import multiprocessing
        def square(n): return n * n
        def compute(n):
            with multiprocessing.get_context("fork").Pool(1) as pool:
                return pool.map(square, [n])
    """,
    "the calling thread's values": """
        import contextvars, threading
        own, receptor = threading.local(), contextvars.ContextVar("receptor", default="none")
        own.temperature, _ = 310, receptor.set("6LU7")
        compute = lambda n: (own.temperature, receptor.get())
    """,
    "settings of NumPy and pandas": """
        import numpy, pandas
        numpy.seterr(all="raise")
        numpy.set_printoptions(precision=2)
        pandas.set_option("display.float_format", "{:.1f}".format)
        def compute(n):
            import numpy
            series = __import__("pandas").Series([1 / n])
            return numpy.geterr(), str(numpy.ones(1) / n), series.to_string()
    """,
    "settings of the standard library": """
        import decimal, logging, sys, warnings
        decimal.getcontext().prec = 50
        sys.setrecursionlimit(5000)
        logging.basicConfig(level="INFO", filename="log")
        warnings.simplefilter("error", UserWarning)
        def compute(n):
            logging.info("docking")
            try: warnings.warn("odd valence")
            except UserWarning:
                return decimal.Decimal(1) / n, sys.getrecursionlimit(), open("log").readline()
    """,
    "variables of libraries": """
        import math, PIL.Image, tempfile
        PIL.Image.MAX_IMAGE_PIXELS, math.erf, tempfile.tempdir = None, lambda n: -n, "."
        compute = lambda n: (PIL.Image.MAX_IMAGE_PIXELS, math.erf(n), tempfile.gettempdir())
    """,
    "classes of libraries": """
        import csv, fractions
        fractions.Fraction.__str__, csv.excel.delimiter = lambda _: "a fraction", ";"
        compute = lambda n: (str(fractions.Fraction(n)), next(csv.reader(["a;b"], csv.excel)))
    """,
    "molecules and RDKit's settings": """
        from rdkit import Chem, RDLogger, rdBase
        from rdkit.Chem import AllChem
        RDLogger.DisableLog("rdApp.*")
        Chem.SetUseLegacyStereoPerception(not Chem.GetUseLegacyStereoPerception())
        query = Chem.AddHs(Chem.MolFromSmiles("CCO"))
        query.SetProp("_Name", "ethanol"), AllChem.EmbedMolecule(query)
        def compute(n):
            settings = rdBase.LogStatus(), Chem.GetUseLegacyStereoPerception()
            return query.GetProp("_Name"), query.GetConformer().GetAtomPosition(0).x, settings
    """,
    "a mapped file": """
        import numpy
        grid = numpy.lib.format.open_memmap("grid.npy", "w+", "i8", (4, 4))
        grid[:] = numpy.arange(16).reshape(4, 4)
        part = grid[::-1, 1:]
        def compute(n):
            part[0, 0] = -1
            return part.tolist(), numpy.load("grid.npy").tolist()
    """,
    "a layout": "import struct; row = struct.Struct('<i'); compute = lambda n: row.pack(n)",
    "a manager": """
        import multiprocessing
        shared = multiprocessing.get_context("fork").Manager().dict(a=1)
        compute = lambda n: shared["a"]
    """,
    "an object with a finalizer": """
        import os
        class Scratch:
            def __del__(self, remove=os.rmdir): remove("scratch")
        compute = lambda n: scratch and os.path.isdir("scratch")
        # MAIN
        scratch, _ = Scratch(), os.mkdir("scratch")
    """,
    "generators that the job seeds": """
        import numpy, random
        random.seed(1), numpy.random.seed(1)
        seeds, unused = numpy.random.SeedSequence(1).spawn(5), numpy.random.default_rng()
        def compute(n):
            random.seed(n), numpy.random.seed(n)
            own = numpy.random.default_rng(seeds[n]) if n else unused
            return random.random(), numpy.random.rand(), own.random()
    """,
    "the order of sets": """
        FEATURES, numbers = {f"feature{n}" for n in range(20)}, set(range(0, 800, 8))
        model = {"columns": frozenset(FEATURES), "same": FEATURES}
        numbers -= set(range(80, 760))
        class Atom: pass
        ring = {Atom(), Atom()}
        for atom in ring: atom.ring = ring
        def compute(n):
            orders = list(FEATURES), list(numbers), str(model["columns"])
            was_there = atom in ring
            ring.add(n), ring.discard(atom)
            return orders, was_there, model["same"] is FEATURES, atom.ring is ring, len(list(ring))
    """,
    "caches with arguments": """
        import functools, os
        draw = lambda *args, **keys: {"drawn": os.urandom(8)}
        caches = [functools.lru_cache(size, typed)(draw) for size in (9, None) for typed in (0, 1)]
        calls = [((), {}), ((1,), {}), (((1, 2),), {}), ((), {"a": 1}), ((1, 2), {"a": 1, "b": 2})]
        compute = lambda n: [each(*args, **keys) for each in caches for args, keys in calls]
        compute(0)
    """,
    "views of an array": """
        import numpy
        flat = numpy.zeros(6)
        points, last = flat.reshape(2, 3).T, flat[::-1][:1]
        def compute(n):
            flat[3:] = n
            return points.tolist(), last.tolist()
    """,
    "attributes that a library would not pickle": """
        import collections, numpy, pandas
        class Energies(numpy.ndarray): unit = "kcal"
        class Formula(collections.Counter): charge = 0
        energies, formula, frame = numpy.ones(2).view(Energies), Formula("CO"), pandas.DataFrame()
        energies.unit, formula.charge, frame.target = "kJ", -1, "EGFR"
        compute = lambda n: (energies.unit, formula.charge, getattr(frame, "target", None))
    """,
    "identities": """
        import numpy
        from rdkit import Chem
        names, SP3 = {numpy.nan: "missing"}, Chem.HybridizationType.SP3
        class Filter: pass
        class Pains(Filter): pass
        compute = lambda n: (names.get(numpy.nan), str(SP3), Filter.__subclasses__())
    """,
    "assignments to libraries": """
        import builtins, csv, fractions, functools, logging, tempfile
        from rdkit import Chem
        from rdkit.Chem import Descriptors, rdDepictor
        def configure():
            del Descriptors._descList[3:]
        configure(), rdDepictor.SetPreferCoordGen(True)
        logging.root.handlers = [logging.FileHandler("log")]
        builtins.SCALE, csv.excel.delimiter, tempfile.tempdir = 3, ";", "."
        fractions.Fraction.__str__ = lambda self: "a part"
        Chem.MolToSmiles = functools.partial(Chem.MolToSmiles, isomericSmiles=False)
        def compute(n):
            logging.warning(molecule := Chem.MolFromSmiles("C[C@H](N)O"))
            found = Descriptors.CalcMolDescriptors(molecule), Chem.MolToSmiles(molecule)
            chosen = SCALE, csv.excel.delimiter, tempfile.gettempdir()
            return found, chosen, str(fractions.Fraction(n, 7)), rdDepictor.GetPreferCoordGen()
    """,
    "setters that are repeated, unused or yet to come": """
        import calendar, duckdb, polars
        class Options(dict): __getattr__ = dict.__getitem__
        options = Options()
        options.radius = 2
        calendar.setfirstweekday(6)
        polars.Config.set_float_precision(1)
        duckdb.execute("copy (select 1) to 'one.csv'")
        setup = lambda: calendar.setfirstweekday(6)
        compute = lambda n: (calendar.firstweekday(), duckdb.sql("from 'one.csv'").fetchall())
        # WORK
        duckdb.execute("create table report (score float)")
    """,
    "what calls have changed in pure Python libraries": """
        import gettext, mimetypes
        from xml.etree import ElementTree
        mimetypes.add_type("chemical/x-pose", ".pose")
        gettext.textdomain("docking")
        ElementTree.register_namespace("cml", "urn:cml")
        def compute(n):
            text = ElementTree.tostring(ElementTree.Element("{urn:cml}atom"))
            return mimetypes.guess_type("best.pose"), gettext._current_domain, text
    """,
    "a reducer of copyreg, beside those of NumPy": """
        import copy, copyreg, numpy
        class Point: pass
        copyreg.pickle(Point, lambda point: (str, ("reduced",)))
        compute = lambda n: (copy.copy(Point()), copy.copy(numpy.add))
    """,
    "a log that the job reads": """
        import io, logging
        logging.getLogger("dock").addHandler(logging.StreamHandler(log := io.StringIO()))
        compute = lambda n: logging.getLogger("dock").warning("odd valence") or log.getvalue()
    """,
    "instances that their own class names": """
        import collections, dataclasses, re
        def digits(n): return n % 100
        @dataclasses.dataclass(frozen=True)
        class Atom:
            number: int
            def radius(self): return RADII.get(self, 0)
            @property
            def mass(self): return MASSES.get(self, 0)
        RADII, MASSES = {Atom(3): 1.8}, {Atom(3): 7}
        Atom.METALS = {Atom(3), Atom(4)}, {Atom(3)}, collections.OrderedDict({Atom(3): 1})
        Atom.PAIRS = collections.Counter([(Atom(3), "C")])
        class Bond:
            def length(self): return LENGTHS.get(self, 0)
            def __init__(self, name): self.name = name
            def __eq__(self, other): return self is SINGLE or self.key() == other.key()
            def __hash__(self): return digits(len(self.key()))
            def key(self): return self.WORD.match(self.name)[0]
            WORD = re.compile("[a-z]+")
        SINGLE, LENGTHS = Bond("single"), {Bond("double"): 1.3}
        @dataclasses.dataclass(frozen=True)
        class Only:
            made = None
            def __new__(cls):
                cls.made = cls.made or object.__new__(cls)
                return cls.made
        Only()
        def compute(n):
            atom = Atom(n).radius(), Atom(n).mass, [Atom(n) in each for each in Atom.METALS]
            bond = Bond("double").length(), SINGLE.name, [k for k in vars(Bond) if k[0] != "_"]
            return atom, bond, Only.made is Only(), Atom.PAIRS[Atom(n), "C"]
    """,
    "the order of attributes": """
        class Features: weight, logp, charge = 1, 2, 3
        def compute(n): return [name for name in vars(Features) if name[0] != "_"]
    """,
    "an attribute that repeats a base's": """
        class Base: strict = True
        class Fast(Base): strict = False
        class Careful(Base): strict = True
        class Mine(Careful, Fast): pass
        def compute(n): return Mine.strict
    """,
    "the order of subclasses": """
        class Step: pass
        class Cheap: pass
        class Skip(Cheap): pass
        class Add(Step, Cheap): pass
        class Double(Step): pass
        class Guess(Cheap): pass
        def compute(n): return Guess, Double, Step.__subclasses__(), Cheap.__subclasses__()
    """,
    "weak registries": """
        import gc, weakref
        class Site: pass
        sites = Site(), Site(), Site()
        every = weakref.WeakSet(sites[:1])
        named = weakref.WeakValueDictionary(a=sites[1])
        weights = weakref.WeakKeyDictionary({sites[2]: 1})
        def compute(n):
            gc.collect()
            return len(every), len(named), len(weights)
    """,
    "the program's own kinds of dict": """
        import collections
        class Config(dict):
            def __init__(self): self.__dict__ = self
        class Recent(collections.OrderedDict):
            def __init__(self, most=1): self.most = most
            def __setitem__(self, key, value):
                super().__setitem__(key, [value])
                if len(self) > self.most: self.popitem(last=False)
        config, empty, recent = Config(), Config(), Recent(5)
        config.rate = recent[0] = recent[1] = 9
        def compute(n):
            config["rate"] = empty["rate"] = n
            return config.rate, empty.rate, recent, recent.most
    """,
    "a flag's combined members": """
        import enum
        class Role(enum.Flag): NONE, DONOR, ACCEPTOR, BOTH, EITHER = 0, 1, 2, 3, 3
        class Mask(enum.IntFlag): LOW, HIGH = 3, 12
        def compute(n): return Role(0), Role(n), Role["EITHER"], Role.BOTH, list(Role), Mask.HIGH
    """,
    "hooks that use their own class and its tables": """
        class Model:
            VERSION, every = 2, []
            def __init__(self, name):
                self.name = name
                self.every.append(self)
            def __setstate__(self, state):
                assert Model.VERSION
                self.__init__(state["name"])
                MODELS.setdefault(self.name, self)
        MODELS = {"a": Model("a")}
        def compute(n): return [each.name for each in Model.every], list(MODELS)
    """,
    "a growing set that its members' class names": """
        import dataclasses
        @dataclasses.dataclass(frozen=True)
        class Atom:
            n: int
            def is_metal(self): return self in METALS
        METALS = {Atom(3), Atom(4), Atom(11)}
        def compute(n):
            new = Atom(19)
            METALS.add(new)
            total = sum(each.n for each in METALS)
            METALS.remove(new)
            return total
    """,
    "a graph of hashed nodes in their class": """
        class Node:
            def __init__(self, name): self.name, self.edges, self.near = name, {}, set()
            def __hash__(self): return hash(self.name)
            def __eq__(self, other): return isinstance(other, Node) and self.name == other.name
        a, b = Node.every = Node("a"), Node("b")
        a.edges[b], b.edges[a], a.near, b.near = 1, 2, {a, b}, {a}
        def compute(n): return [(e.edges.get(Node("a")), Node("a") in e.near) for e in Node.every]
    """,
    "a frozenset that its members' class names": """
        import dataclasses
        @dataclasses.dataclass(frozen=True)
        class Atom:
            n: int
            def is_metal(self): return self in METALS
        METALS = [frozenset(map(Atom, range(n, n + 3))) for n in range(100)]
        def compute(n): return Atom(0) and sum(each.n for group in METALS for each in group)
    """,
    "many methods that each name an instance": """
        class Unit:
            def __hash__(self): return 1
        for i in range(100): exec(f"U{i} = Unit(); Unit.is{i} = lambda self: self is U{i}")
        def compute(n): return Unit().is7(), U7.is7()
    """,
    "a private connection that the constructor makes": """
        import collections, sqlite3
        class Memo(collections.defaultdict):
            def __init__(self, *args):
                super().__init__(*args)
                self._db = sqlite3.connect(":memory:")
            def __missing__(self, key):
                db = vars(self).get("_db") or sqlite3.connect(":memory:")
                return db.execute("select ? * 2", (key,)).fetchone()[0]
        memo = Memo()
        def compute(n): return memo[n]
    """,
    "private attributes of an array": """
        import numpy
        class Grid(numpy.ndarray):
            def __array_finalize__(self, source): self._unit = getattr(source, "_unit", 1)
        grid = numpy.zeros(2).view(Grid)
        grid._unit = 10
        def compute(n): return grid._unit * n
    """,
    "a table whose keys cannot be hashed again": """
        class Mol:
            def __init__(self, text): self.text, self._key = text, text.upper()
            def __hash__(self): return hash(self._key)
            def __getstate__(self): return {"text": self.text}
            def __setstate__(self, state): self.__init__(**state)
            def others(self): return [each for each in WEIGHTS if each is not self]
        WEIGHTS = {Mol("C"): 1, Mol("N"): 2}
        def compute(n): return Mol("") and sum(len(mol.text) * w for mol, w in WEIGHTS.items())
    """,
    "a table whose keys have become equal": """
        import dataclasses
        @dataclasses.dataclass(unsafe_hash=True)
        class Particle:
            x: int
            def total(self): return sum(MASSES.values())
        MASSES = {Particle(1): 1, Particle(2): 2}
        for each in MASSES: each.x = 0
        def compute(n): return Particle(0) and sum(MASSES.values())
    """,
    "private slots": """
        class Atom:
            __slots__ = "__mass", "name"
            def __init__(self, mass): self.__mass, self.name = mass, "C"
            def mass(self): return self.__mass
        atom = Atom(12)
        def compute(n): return atom.mass(), atom.name, Atom(n).mass()
    """,
    "a class that is registered as a sequence": """
        import collections.abc
        from collections.abc import Sequence
        class Chain: pass
        Sequence.register(Chain)
        @collections.abc.Mapping.register
        class Table: pass
        def compute(n):
            return isinstance(Chain(), Sequence), isinstance(Table(), collections.abc.Mapping)
    """,
    "module: time zone": """
        # LAB
        import os, time
        os.environ['TZ'] = 'Asia/Tokyo'; time.tzset()
        def f(n): return time.localtime(0).tm_hour
        # SCRIPT
        import lab
        compute = lab.f
    """,
    "module: registered class": """
        # LAB
        import argparse, collections.abc as c
        c.Sequence.register(argparse.Namespace)
        def f(n): return issubclass(argparse.Namespace, c.Sequence)
        # SCRIPT
        import lab
        compute = lab.f
    """,
    "module: sqlite adapter": """
        # LAB
        import sqlite3
        sqlite3.register_adapter(bool, str)
        def f(n): return sqlite3.connect(':memory:').execute('select ?', [True]).fetchall()
        # SCRIPT
        import lab
        compute = lab.f
    """,
    "module: native library": """
        # LAB
        import ctypes
        libc = ctypes.CDLL(None)
        def f(n): return libc.abs(-n)
        # SCRIPT
        import lab
        compute = lab.f
    """,
    "module: fingerprinter": """
        # LAB
        from rdkit import Chem
        from rdkit.Chem import rdFingerprintGenerator as g
        GEN = g.GetMorganGenerator(radius=2)
        def f(n): return GEN.GetFingerprint(Chem.MolFromSmiles('CCO')).GetNumOnBits()
        # SCRIPT
        import lab
        compute = lab.f
    """,
    "module: lookup database": """
        # LAB
        import sqlite3
        DB = sqlite3.connect(':memory:')
        DB.execute('create table t as select 7')
        def f(n): return DB.execute('select * from t').fetchall()
        # SCRIPT
        import lab
        compute = lab.f
    """,
    "module: csv dialect": """
        # LAB
        import csv
        csv.register_dialect('excel', delimiter=';')
        def f(n): return next(csv.reader(['a;b'], 'excel'))
        # SCRIPT
        import lab
        compute = lab.f
    """,
    "module: scipy-style errors": """
        # LAB
        import sys
        sys.setswitchinterval(0.5)
        def f(n): return sys.getswitchinterval()
        # SCRIPT
        import lab
        compute = lab.f
    """,
    "main sets a module's number": """
        # LAB
        RADIUS = 2
        def f(n): return RADIUS * n
        # SCRIPT
        import lab
        compute = lab.f
        # MAIN
        lab.RADIUS = 3
    """,
    "main fills a module's dict": """
        # LAB
        CONFIG = {'radius': 2}
        def f(n): return CONFIG['radius'] * n
        # SCRIPT
        import lab
        compute = lab.f
        # MAIN
        lab.CONFIG.update(radius=3)
    """,
    "main sets a module's object": """
        # LAB
        import dataclasses
        @dataclasses.dataclass
        class C: radius: int = 2
        cfg = C()
        def f(n): return cfg.radius * n
        # SCRIPT
        import lab
        compute = lab.f
        # MAIN
        lab.cfg.radius = 3
    """,
    "main calls a module's init": """
        # LAB
        _model = None
        def init(x):
            global _model
            _model = [x]
        def f(n): return _model[0] if _model else 0
        # SCRIPT
        import lab
        compute = lab.f
        # MAIN
        lab.init(5)
    """,
    "main has a module set a library": """
        # LAB
        import calendar
        def init(): calendar.setfirstweekday(6)
        def f(n): return calendar.firstweekday()
        # SCRIPT
        import lab
        compute = lab.f
        # MAIN
        lab.init()
    """,
    "main sets its own global": """
        CUTOFF = 1
        def compute(n): return CUTOFF * n
        # MAIN
        CUTOFF = 9
    """,
    "main sets NumPy's errors": """
        import numpy
        def compute(n): return numpy.geterr()
        # MAIN
        numpy.seterr(all='raise')
    """,
    "main sets decimal's digits": """
        import decimal
        def compute(n): return decimal.Decimal(1) / n
        # MAIN
        decimal.getcontext().prec = 5
    """,
    "main sets an unknown library": """
        import calendar
        def compute(n): return calendar.firstweekday()
        # MAIN
        calendar.setfirstweekday(6)
    """,
    "main sets a library by another verb": """
        import mimetypes
        def compute(n): return mimetypes.guess_type('a.pose')
        # MAIN
        open('types', 'w').write('chemical/x-pose pose'); mimetypes.init(['types'])
    """,
    "main names a molecule": """
        from rdkit import Chem
        def compute(n): return query.GetPropsAsDict()
        # MAIN
        query = Chem.MolFromSmiles('CCO'); query.SetProp('id', 'ethanol')
    """,
    "main trains a model": """
        from sklearn.ensemble import RandomForestRegressor as R
        def compute(n): return model.predict([[n]]).tolist()
        # MAIN
        model = R(5).fit([[1], [2], [5]], [1, 2, 5])
    """,
    "columns from a set": """
        FEATURES = {f'f{n}' for n in range(9)}
        def compute(n): return list(FEATURES)
    """,
    "membership in a set": """
        ALLOWED = {'C', 'N', 'O'}
        def compute(n): return 'C' in ALLOWED
    """,
    "a cached function of the script": """
        import functools
        @functools.cache
        def load(): return 7
        def compute(n): return load() * n
    """,
    "a dataclass and an enum": """
        import dataclasses, enum
        class E(enum.Enum): A = 1
        @dataclasses.dataclass
        class P: x: int; e: E = E.A
        def compute(n): return dataclasses.asdict(P(n))
    """,
    "instances with hooks that their own class names": """
        class Scale:
            def __init__(self, factor): self.factor = factor
            def __getstate__(self): return {"factor": str(self.factor)}
            def __setstate__(self, state): self.factor = int(state["factor"])
            def __hash__(self): return 1
            def __eq__(self, other): return int(self.factor) == int(other.factor)
            def is_usual(self): return self is DEFAULT or self in USUAL
        DEFAULT, USUAL = Scale(2), frozenset({Scale(3)})
        def compute(n): return Scale(n).factor * DEFAULT.factor, Scale(n) in USUAL
    """,
    "a named tuple and a concrete class that name their instances": """
        import collections.abc, typing
        class Cell(typing.NamedTuple):
            x: int
            def is_origin(self): return self == ORIGIN
        class Pocket(collections.abc.Sized):
            def __len__(self): return 0
            def is_empty(self): return self is EMPTY
        ORIGIN, EMPTY = Cell(0), Pocket()
        def compute(n): return Cell(n).x + ORIGIN.x, len(Pocket()), EMPTY.is_empty()
    """,
    "the type of a set": """
        TAGS = {"acid", "base"}
        def compute(n): return type(TAGS) is set, sorted(TAGS), len(TAGS), TAGS & {"acid"}
    """,
    "a set in an object": """
        import types
        model = types.SimpleNamespace(features={f"f{n}" for n in range(9)})
        def compute(n): return [each for each in model.features]
    """,
    "a hook that reads its own table": """
        class Model:
            def __setstate__(self, state):
                vars(self).update(state)
                MODELS.setdefault(self.name, self)
        MODELS = {"a": Model()}
        MODELS["a"].name = "a"
        def compute(n): return MODELS["a"].name
    """,
    "a callable object that shows warnings": """
        import warnings
        class Hook:
            def __call__(self, message, *_): seen.append(str(message))
        seen, warnings.showwarning = [], Hook()
        warnings.simplefilter("always")
        def compute(n): return seen.clear() or warnings.warn("odd") or len(seen)
    """,
    "a private table with a connection": """
        import collections, sqlite3
        class Db(collections.defaultdict):
            def __init__(self, *args):
                super().__init__(*args)
                self._config = {"scale": 1, "db": sqlite3.connect(":memory:")}
        table = Db(int)
        table._config["scale"] = 5
        def compute(n): return table._config["scale"]
    """,
    "an array of a library with a private mask": """
        # LIBRARY
        import numpy
        class Masked(numpy.ndarray): _mask = None
        # SCRIPT
        import library, numpy
        readings = numpy.ones(3).view(library.Masked)
        readings._mask = [0, 0, 1]
        def compute(n): return readings._mask
    """,
    "a generator that seeds itself through a stored method": """
        import functools, random
        class Counter(random.Random):
            def seed(self, last): self.last = last
            def __reduce__(self): return Counter, (self.last,)
        def draw(counter, seed, n):
            seed(n)
            counter.last += 1
            return counter.last
        compute = functools.partial(draw, counter := Counter(9), counter.seed)
    """,
    "a generator that pickles its attributes": """
        import random
        class Walk(random.Random):
            def __reduce__(self): return Walk, (), (self.getstate(), vars(self))
            def __setstate__(self, state): self.setstate(state[0]); vars(self).update(state[1])
            def run(self, n):
                self.job = n
                self.seed(n)
                return self.random()
        compute = Walk(1).run
    """,
    "a model with a generator that is not used": """
        import numpy, types
        model = types.SimpleNamespace(weight=2, rng=numpy.random.RandomState(1))
        def compute(n): return model.weight * n
    """,
    "main sets a native object": """
        from rdkit.Chem import AllChem
        options = AllChem.ETKDGv3()
        def compute(n): return options.randomSeed
        # MAIN
        (lambda each: setattr(each, "randomSeed", 7))(options)
    """,
    "main fills a database": """
        import sqlite3
        database = sqlite3.connect(":memory:")
        def compute(n): return database.execute("select name from sqlite_master").fetchall()
        # MAIN
        database.execute("create table poses (score float)")
    """,
    "main fills a database through a cursor": """
        import sqlite3
        database = sqlite3.connect(":memory:")
        def compute(n): return database.execute("select name from sqlite_master").fetchall()
        # MAIN
        cursor = database.cursor()
        cursor.execute("create table poses (score float)")
    """,
    "main sets the options of a native object": """
        from rdkit.Chem import MolFromSmiles, rdFingerprintGenerator
        morgan = rdFingerprintGenerator.GetMorganGenerator()
        def compute(n): return morgan.GetFingerprint(MolFromSmiles("CCO")).GetNumBits()
        # MAIN
        morgan.GetOptions().fpSize = 512
    """,
    "main keeps and sets the options of a native object": """
        from rdkit.Chem import MolFromSmiles, rdFingerprintGenerator
        morgan = rdFingerprintGenerator.GetMorganGenerator()
        def compute(n): return morgan.GetFingerprint(MolFromSmiles("CCO")).GetNumBits()
        # MAIN
        options = morgan.GetOptions()
        options.fpSize = 512
    """,
    "main deletes a variable": """
        cutoff = 2
        def compute(n):
            try:
                return cutoff
            except NameError:
                return None
        # MAIN
        del cutoff
    """,
    "main replaces a placeholder": """
        model = None
        def train():
            global model
            model = {"weight": 2}
        def compute(n): return model["weight"] * n
        # MAIN
        train()
    """,
    "main has called the function": """
        import functools
        from rdkit import Chem
        from rdkit.Chem import Descriptors
        QUERY = Chem.MolFromSmiles("CCO")
        @functools.cache
        def load(name): return {"name": name}
        def compute(n): return Descriptors.MolLogP(QUERY), Chem.MolToSmiles(QUERY), load("a")
        # MAIN
        compute(1)
    """,
    "main changes a cached result": """
        import functools
        @functools.cache
        def load(name): return {"radius": 2}
        def compute(n): return load("a")
        # MAIN
        load("a")["radius"] = 3
    """,
    "main patches a library": """
        import statistics
        from unittest import mock
        def compute(n): return statistics.fmean([n])
        # MAIN
        mock.patch("statistics.fsum", lambda _: 7).start()
    """,
    "a module is edited after its import": """
        # LAB
        def f(n): return n + 1
        # SCRIPT
        import lab
        compute = lab.f
        # MAIN
        open("lab.py", "w").write("def f(n): return n - 1")
    """,
    "a module that only configures a library": """
        # LAB
        import calendar
        calendar.setfirstweekday(6)
        # SCRIPT
        import calendar, lab
        def compute(n): return calendar.firstweekday()
    """,
    "a setup that repeats what main did": """
        # LAB
        CONFIG = {"radius": 2}
        # SCRIPT
        import lab, sys
        def setup():
            lab.CONFIG["radius"] = 3
            sys.setswitchinterval(0.5)
        def compute(n): return lab.CONFIG, sys.getswitchinterval()
        # MAIN
        setup()
    """,
    "a setup that fills a table and an object": """
        TABLE = {}
        class Scorer:
            def load(self): self.weight = TABLE["a"] = 2
            def score(self, n): return self.weight * TABLE["a"] * n
        scorer = Scorer()
        setup, compute = scorer.load, scorer.score
    """,
    "a setup that shares a closure": """
        def make():
            weight = None
            def load():
                nonlocal weight
                weight = 2
            return load, lambda n: weight * n
        setup, compute = make()
    """,
    "variables that no code names": """
        import helper, sys
        rule_a = abs
        def compute(n):
            rules = [f(n) for k, f in vars(sys.modules[__name__]).items() if "rule" in k]
            return rules, getattr(sys.modules["helper"], "FAC" + "TOR", 0)
        # MAIN
        helper.FACTOR = 4
    """,
    "main adds a handler that the job reads": """
        import io, logging
        log = io.StringIO()
        compute = lambda n: logging.getLogger("dock").warning("odd valence") or log.getvalue()
        # MAIN
        logging.getLogger("dock").addHandler(logging.StreamHandler(log))
    """,
    "main deletes a module's variable": """
        import helper
        def compute(n): return getattr(helper, "FACTOR", 0)
        # MAIN
        del helper.FACTOR
    """,
    "main advances an iterator": """
        numbers = (n for n in range(9))
        def compute(n): return next(numbers)
        # MAIN
        first = next(numbers)
    """,
    "main has called a function that dispatches": """
        import functools
        @functools.singledispatch
        def compute(n): return "other"
        compute.register(int, lambda n: n * SCALE)
        # MAIN
        SCALE = 2
        compute(1)
    """,
    "a catalog of filters": """
        from rdkit import Chem
        from rdkit.Chem.FilterCatalog import FilterCatalog, FilterCatalogParams
        catalog = FilterCatalog(FilterCatalogParams.FilterCatalogs.PAINS_A)
        def compute(n): return catalog.HasMatch(Chem.MolFromSmiles("O=C1C=CC(=O)C=C1"))
        # MAIN
        compute(1)
    """,
    "a loader with a flag": """
        is_loaded, TABLE = False, []
        def compute(n):
            global is_loaded
            if not is_loaded:
                is_loaded = True
                TABLE.append(n)
            return TABLE
    """,
    "a frozen class that holds its usual instances": """
        import dataclasses
        @dataclasses.dataclass(frozen=True)
        class Point:
            x: int
        Point.ORIGIN, Point.NAMES = Point(0), {Point(3): "three"}
        def compute(n): return dataclasses.replace(Point.ORIGIN, x=1), Point.NAMES[Point(n)]
    """,
    "a library's function that the program wraps": """
        import textwrap
        plain = textwrap.fill
        def fill(text, width): return plain(text, width).upper()
        textwrap.fill = fill
        def compute(n): return textwrap.fill("a b c d", n)
    """,
    "a search for rules, one of which has a connection": """
        # LAB
        import sqlite3
        DB = sqlite3.connect(":memory:")
        def rule_a(n): return n
        def rule_b(n): return DB.execute("select 1").fetchall()
        # SCRIPT
        import inspect, lab
        def compute(n): return [rule(n) for _, rule in inspect.getmembers(lab, inspect.isfunction)]
    """,
    "a search for classes, one of which has a connection": """
        # LAB
        import sqlite3
        DB = sqlite3.connect(":memory:")
        class Stored:
            def look(self): return DB
        # SCRIPT
        import inspect, lab
        def compute(n): return [name for name, _ in inspect.getmembers(lab, inspect.isclass)]
    """,
    "a search that passes over a function with a connection": """
        # LAB
        import sqlite3
        DB = sqlite3.connect(":memory:")
        def rule_a(n): return n
        def store(n): return DB.execute("select 1")
        # SCRIPT
        import lab
        def compute(n): return [f(n) for name, f in vars(lab).items() if "rule" in name]
    """,
    "a marker of a script that has imported multiprocessing": """
        import multiprocessing
        NO_LIMIT = object()
        def compute(n, limit=NO_LIMIT): return limit is NO_LIMIT
    """,
    "main fits a model": """
        from sklearn.linear_model import Ridge
        model = Ridge()
        def compute(n): return model.predict([[n]]).tolist()
        # MAIN
        model.fit([[1], [2], [5]], [1, 2, 5])
    """,
    "main changes a frame and the arguments": """
        import argparse, pandas
        frame, args = pandas.DataFrame({"a": [1, None]}), argparse.Namespace(scale=1)
        def compute(n): return len(frame) * args.scale
        # MAIN
        frame.dropna(inplace=True)
        args.scale += 1
    """,
    "a metaclass that numbers its classes": """
        class Numbered(type):
            every = []
            def __new__(meta, name, bases, body, *, weight):
                return super().__new__(meta, name, bases, body | {"weight": weight})
            def __init__(cls, *args, weight): Numbered.every.append(cls)
        class Vina(metaclass=Numbered, weight=2): pass
        def compute(n): return type("Gnina", (), {}) and [e.weight for e in Numbered.every]
    """,
    "a module with types, a version and a connection that is not used": """
        # LAB
        import sqlite3, typing
        __version__, T, Id = "2", typing.TypeVar("T"), typing.NewType("Id", int)
        count = sqlite3.connect(":memory:")
        class Box(typing.Generic[T]):
            def get(self, n: Id) -> T: return Id(n), __version__
        if __name__ == "__main__":
            import calendar
            calendar.setfirstweekday(6)
        # SCRIPT
        import calendar, lab
        def compute(n): return lab.Box[int]().get(n), [n].count(n), calendar.firstweekday()
    """,
    "a module's connection whose error is caught": """
        import helper
        def compute(n):
            try: return helper.UNUSED.execute("select 1").fetchall()
            except Exception: return None
    """,
    "a stored model of a module's class": """
        # LAB
        class Model:
            def predict(self, n): return self.weight * n
        def features(n): return n + 1
        # SCRIPT
        import lab, pickle
        def compute(n): return pickle.load(open("model", "rb")).predict(lab.features(n))
        # MAIN
        (made := lab.Model()).weight = 2
        with open("model", "wb") as file: pickle.dump(made, file)
    """,
    "a stored model of the script's class": """
        import pickle
        class Model:
            def predict(self, n): return self.weight * n
        def compute(n): return pickle.load(open("model", "rb")).predict(n)
        # MAIN
        (made := Model()).weight = 2
        with open("model", "wb") as file: pickle.dump(made, file)
    """,
    **{
        f"a module that only {loader} asks for": f"""
            # LAB
            FACTOR = 1
            class Model:
                def predict(self, n): return FACTOR * n
            # SCRIPT
            import joblib, lab, numpy, pickle, pkgutil
            def compute(n): return {load}.predict(n)
            # MAIN
            lab.FACTOR = 10
            with open("model", "wb") as file: pickle.dump(lab.Model(), file)
        """
        for loader, load in [
            ("joblib", "joblib.load('model')"),
            ("NumPy", "numpy.load('model', allow_pickle=True)"),
            ("a text", "pkgutil.resolve_name('lab:Model')()"),
            ("a computed text", "pkgutil.resolve_name('LAB'.lower() + ':Model')()"),
        ]
    },
    "the order of a module's variables": """
        # LAB
        WEIGHT, CHARGE, RINGS = 1, 2, 3
        # SCRIPT
        import lab
        def compute(n): return [value for name, value in vars(lab).items() if name.isupper()]
    """,
    "a changed result in a method's cache": """
        import functools
        class Library:
            def __init__(self, name): self.name = name
            def __hash__(self): return hash(self.name)
            @functools.cache
            def members(self): return ["CCO"]
        library = Library("main")
        def compute(n): return library.members()
        # MAIN
        library.members().append("CCN")
    """,
    "a class with slots": """
        import dataclasses, pickle
        @dataclasses.dataclass(slots=True)
        class Pose:
            score: int
        def compute(n): return hasattr(Pose(n), "__dict__"), pickle.dumps(Pose(n))
    """,
    **{
        f"a module's connection that setup {verb}": f"""
            # LAB
            import sqlite3
            DB = sqlite3.connect(":memory:")
            def double(n): return DB.execute("select 2 * ?", [n]).fetchone()
            # SCRIPT
            import lab
            def setup(): {statement}
            def compute(n): return lab.double(n)
        """
        for verb, statement in [
            ("replaces", "lab.DB = lab.sqlite3.connect(':memory:')"),
            ("only names", "return lambda: lab.DB"),
        ]
    },
    "a library that needs a module from a folder": """
        # LAB
        FACTOR = 1
        def scale(n): return FACTOR * n
        # LIBRARY
        from lab import scale
        def weigh(n): return scale(n)
        # SCRIPT
        import lab, library
        def compute(n): return library.weigh(n), lab.FACTOR
        # MAIN
        lab.FACTOR = 10
    """,
    "a library that needs a module which opens a database": """
        # LIBRARY
        from helper import scale
        def weigh(n): return scale(n)
        # SCRIPT
        import helper, library
        def compute(n): return library.weigh(n), helper.FACTOR
        # MAIN
        helper.FACTOR = 10
    """,
    "a module that writes as it is imported": """
        # LAB
        import os
        def note(): return os.system("echo ran >> runs")
        STATUS = note()
        def compute(n): return open("runs").read()
        # SCRIPT
        from lab import compute
        # WORK
        assert open("runs").read() == "ran\\n"
    """,
    "a script that writes above its guard": """
        import os
        def note(): return os.system("echo ran >> runs")
        STATUS = note()
        def compute(n): return open("runs").read()
        # WORK
        assert open("runs").read() == "ran\\n"
    """,
    "a module that is imported for its effect": """
        # LIBRARY
        import mimetypes
        mimetypes.add_type("chemical/x-pose", ".pose")
        # SCRIPT
        import library, mimetypes
        def compute(n): return mimetypes.guess_type("a.pose")
    """,
    "a constructor that assigns to a library": """
        import csv
        class Reader:
            def __init__(self): csv.excel.delimiter = ";"
            def read(self, n): return next(csv.reader(["a;b"], csv.excel))
        compute = Reader().read
    """,
    "a constructor that fills a library's table": """
        import mimetypes
        class Kinds:
            def __init__(self): mimetypes.suffix_map[".pose"] = ".txt"
            def of(self, n): return mimetypes.suffix_map.get(".pose")
        compute = Kinds().of
    """,
    "a constructor that calls a setter": """
        import calendar
        def configure(): calendar.setfirstweekday(6)
        class Week:
            def __init__(self): configure()
            def start(self, n): return calendar.firstweekday()
        compute = Week().start
    """,
    "a setter in a namesake of a sent function": """
        # LAB
        import calendar
        def run(): calendar.setfirstweekday(6)
        # SCRIPT
        import calendar, lab
        def run(): return calendar.firstweekday()
        compute, _ = lambda n: run(), lab.run()
    """,
    "settings that setup loads": """
        import helper
        def setup():
            for name, value in {"FAC" + "tor".upper(): 9}.items(): setattr(helper, name, value)
        def compute(n): return helper.FACTOR * n
    """,
    "a default that setup may replace": """
        import sys
        DEVICE, LIMITS = "cpu", {"sizes": [1, 2]}
        def setup():
            global DEVICE, LIMITS
            if not sys.path: DEVICE = LIMITS = None
        def compute(n): return DEVICE, LIMITS
    """,
    "a large default that setup does not replace": """
        import sys
        MODEL = bytearray(9)
        def setup():
            global MODEL
            if not sys.path: MODEL = None
        def compute(n): return MODEL
    """,
    "sets under no name of their own": """
        import functools
        def order(n, given, default=set("default value")): return list(given), list(default)
        TABLE, key = {"a": (frozenset("in a tuple"), [set("in a list")])}, "a"
        first = functools.partial(order, given=set("of a partial"))
        def compute(n): return first(n), TABLE[key], max(TABLE[key][0], key=len)
    """,
    "the methods of sets": """
        ALLOWED, METALS, seen = {"C", "N", "O"}, {"Fe", "Zn"}, {"CC", "CN"}
        def compute(n):
            seen.add("CO")
            found = any(each in "FeO" for each in METALS), "CO" in seen
            return found, ALLOWED.issuperset("CN"), METALS.isdisjoint(["Fe"])
    """,
    "missing values": """
        import math, numpy
        own = float("nan")
        values, labels = [numpy.nan, math.nan, own, math.inf], {numpy.nan: "not measured"}
        def compute(n):
            same = [each is other for each in values for other in (numpy.nan, math.nan, own)]
            return same, labels.get(numpy.nan), values
    """,
    "a library's property": """
        # LIBRARY
        import sys, types
        _native = {}
        class _Module(types.ModuleType):
            exact = property(lambda _: _native.get(0), lambda _, new: _native.update({0: new}))
        sys.modules[__name__].__class__ = _Module
        # SCRIPT
        import library
        library.exact = True
        def compute(n): return library.exact
    """,
    "the program's arguments": """
        import sys
        def compute(n): return sys.argv
    """,
    "an ordered dict that is its own attributes": """
        import collections
        class Config(collections.OrderedDict):
            radius = 2
            def __init__(self, **settings):
                super().__init__(**settings)
                self.__dict__ = self
        config = Config(bits=2048)
        config.radius = 3
        def compute(n): return config.radius, config.bits, list(config)
    """,
    "an object whose attributes are in another": """
        class Config:
            def __init__(self, **values): self._values = values
            def __getattr__(self, name):
                try: return self._values[name]
                except KeyError: raise AttributeError(name) from None
        config = Config(radius=2)
        def compute(n): return config.radius
    """,
    **{
        f"a pool that starts by {method}": f"""
            import helper, multiprocessing
            def square(n): return helper.scale(n) * n
            def compute(n):
                with multiprocessing.get_context("{method}").Pool(1) as pool:
                    return pool.map_async(square, [n]).get(30)
        """
        for method in ("spawn", "forkserver")
    },
    "a local variable with the name of a module": """
        import numpy
        def read_weights():
            array = numpy.arange(5)
            array.setflags(write=False)
            return array
        WEIGHTS = read_weights()
        def compute(n): return int(numpy.sum(WEIGHTS))
    """,
    **{
        f"a setter that {way}": f"""
            # LIBRARY
            class Options:
                bits = 1024
                def resize(self, bits): self.bits = bits
            options = Options()
            def _keep(given): options.bits = given.bits
            def set_defaults(given, bits): given.resize(bits); _keep(given)
            def set_bits(given, bits): given.resize(bits)
            # SCRIPT
            import library
            {call}
            def compute(n): return library.options.bits
        """
        for way, call in [
            ("keeps its argument's value", "library.set_defaults(library.Options(), 9)"),
            ("is given its library's own object", "library.set_bits(library.options, 9)"),
        ]
    },
    **{
        f"a parameter that {way}": f"""
            # LIBRARY
            class Options:
                bits = 1024
                def set_bits(self, bits): self.bits = bits
            options, limit = Options(), 5
            # SCRIPT
            import library
            from library import options
            def configure(library, options): {statement}
            configure(library, options)
            def compute(n): return library.options.bits, hasattr(library, "limit")
        """
        for way, statement in [
            ("holds a library's object", "options.bits = 9"),
            ("has a setter", "options.set_bits(9)"),
            ("leads to a setter", "library.options.set_bits(9)"),
            ("loses a variable", "del library.limit"),
            ("is given to setattr", "setattr(options, 'BITS'.lower(), 9)"),
        ]
    },
    "a variable that only data names": """
        import pandas
        frame, CUTOFF, QUERIES = pandas.DataFrame({"a": [1, 7]}), 5, {"small": "a < @CUTOFF"}
        def compute(n): return len(frame.query(QUERIES["small"]))
    """,
    "a variable that only native code sees": """
        import sqlite3, sys
        DB = sqlite3.connect(":memory:")
        def compute(n): sqlite3.connect(":memory:").backup(sys._getframe().f_globals["db".upper()])
    """,
    "type hints": """
        import typing, typing_extensions
        T = typing.TypeVar("T")
        Alias = getattr(typing, "TypeAliasType", typing_extensions.TypeAliasType)
        Vector = Alias("Vector", list[T], type_params=(T,))
        class Row(typing.TypedDict): number: int
        class Hit(Row, total=False): score: float
        def compute(n: Vector[int]) -> Hit:
            return Hit(number=n), typing.get_type_hints(Hit), Hit.__total__, Vector.__value__
    """,
    "a log handler's filter": """
        import logging
        def add_run(record):
            record.run = RUN
            return True
        RUN, handler = "run7", logging.FileHandler("log")
        handler.addFilter(add_run), logging.addLevelName(25, "HIT")
        logging.basicConfig(level=25, handlers=[handler], format="%(run)s %(levelname)s")
        def compute(n):
            open("log", "w").close(), logging.log(25, "")
            return open("log").read()
    """,
    "the types of sets in a comprehension": """
        ALL = {"a", "b"}, frozenset("ab"), [1]
        def compute(n): return [(type(e) is set, type(e) is not frozenset, type(e)) for e in ALL]
    """,
    "the class of a set": """
        TAGS = {"acid", "base"}
        def compute(n): return type(TAGS) is set, TAGS.__class__ is set
    """,
    "sets in a serialiser": """
        import json
        config = {"tags": {"acid", "base"}, "rings": frozenset(["five", "six"])}
        def plain(o): return getattr(o, "__dict__", getattr(o, "__slots__", sorted(o)))
        def compute(n): return json.dumps(config, default=plain)
    """,
    "a set for marshal": """
        import marshal
        TAGS = {"acid", "base"}
        def compute(n): return len(marshal.dumps(TAGS))
    """,
    "copies of sets": """
        import copy
        SETS = [kind(map(str, range(n))) for n in (4, 18, 70) for kind in (set, frozenset)]
        def compute(n):
            ways = copy.deepcopy, copy.copy, lambda each: each.copy()
            return [list(way(each)) for way in ways for each in SETS]
    """,
    "copies of copies of sets": """
        import copy, itertools
        SETS = [set(map(str, range(n))) for n in (4, 18, 70, 300)]
        SETS[-1] -= set(map(str, range(40)))
        def shrunk(each):
            (each := each.copy()).remove(min(each))
            return each
        def compute(n):
            ways = itertools.product((copy.deepcopy, copy.copy, shrunk), repeat=3)
            return [list(a(b(c(each)))) for a, b, c in ways for each in SETS]
    """,
    "popping a set": """
        TODO = {f"k{n}" for n in range(100_000)}
        def compute(n):
            import zlib
            left = TODO.copy()
            return zlib.crc32(" ".join(left.pop() for _ in TODO).encode())
    """,
    "sorting a set that has grown": """
        graph = {"a": {"b", "c"}}
        def compute(n):
            graph["a"].add("d")
            print(graph["a"])
            return [sorted(graph["a"], reverse=True) for _ in range(99)], max(graph["a"])
    """,
    "a set argument that grows": """
        def grow(tags):
            tags.add("checked")
            return sorted([tags.pop() for _ in str(tags).split(",")])
        def compute(n): return n
        # WORK
        with _space.executor(processes=1) as pool:
            assert pool.submit(grow, {"acid", "base"}).result() == ["acid", "base", "checked"]
    """,
    "a library that is changed through a parameter": """
        import csv
        def configure(csv): csv.excel.delimiter = ";"
        configure(csv)
        def compute(n): return next(csv.reader(["CCO;46,07"], csv.excel))
    """,
    "a column with the name of an unused variable": """
        import pandas
        mw, FILTERS = [120, 340, 610], ["mw < 500"]
        frame = pandas.DataFrame({"mw": mw})
        def compute(n): return [len(frame.query(each)) for each in FILTERS]
    """,
    "a very long int": """
        QUERY = (1 << 16384) // 3
        BOTH = QUERY, 1
        def compute(n): return QUERY.bit_count(), BOTH[1]
    """,
    "a log filter that a job changes": """
        import logging
        class Context(logging.Filter):
            compound = "none"
            def filter(self, record):
                record.compound = self.compound
                return True
        context, handler = Context(), logging.FileHandler("log")
        handler.addFilter(context), logging.basicConfig(handlers=[handler], format="%(compound)s")
        def compute(n):
            context.compound = "CCO"
            open("log", "w").close(), logging.error("")
            return open("log").read()
    """,
    **{
        f"a log's {hook} whose state a job changes": f"""
            import functools, logging
            class Context:
                def __init__(self): self.fields = {{"compound": "none"}}
                def add(self, record): return vars(record).update(self.fields) or record
                def format(self, record): return self.fields["compound"]
                def make(self, *arguments): return self.add(logging.LogRecord(*arguments))
                def note(self, name): self.fields["compound"] = name
            def closure(compound="none"):
                def note(name): nonlocal compound; compound = name
                return note, lambda record: vars(record).update(compound=compound) or True
            context, handler = Context(), logging.FileHandler("log")
            logging.basicConfig(handlers=[handler], format="%(compound)s")
            note = context.note
            {code}
            def compute(n):
                note("CCO"), open("log", "w").close(), logging.error("")
                return open("log").read()
        """
        for hook, code in [
            ("bound method", "handler.addFilter(context.add)"),
            ("closure", "note, add = closure(); logging.root.addFilter(add)"),
            (
                "table",
                "handler.addFilter(context.add); note = functools.partial("
                "context.fields.__setitem__, 'compound')",
            ),
            ("formatter", "handler.setFormatter(context)"),
            ("record factory", "logging.setLogRecordFactory(context.make)"),
        ]
    },
    "a log filter that the program changes between calls": """
        import logging
        class Context:
            def filter(self, record): record.msg = f"{RUN} {self.compound}"; return True
        context, RUN, context.compound = Context(), 1, "CCO"
        logging.root.addFilter(context), logging.basicConfig(filename="log", format="%(message)s")
        def compute(n):
            open("log", "w").close(), logging.error("")
            return open("log").read()
        # WORK
        import sys
        with _space.executor(processes=1) as pool:
            for run, context.compound in (1, "CCO"), (1, "CCN"), (2, "CCN"):
                sys.modules[Context.__module__].RUN = run
                assert pool.submit(compute, 0).result() == f"{run} {context.compound}\\n"
    """,
    **{
        f"a log filter with a lock, {use}": f"""
            import logging, threading
            stopping = threading.Event()
            logging.getLogger("monitor").addFilter(lambda record: not stopping.is_set())
            def compute(n): return logging.getLogger("{name}").error("")
        """
        for use, name in [("unused", "dock"), ("used", "monitor")]
    },
    "an unused log filter with a lock, and a table that the job has too": """
        import logging, threading
        stopping, LIMITS = threading.Event(), {"level": 30}
        logging.getLogger("monitor").addFilter(lambda record, limits=LIMITS: not stopping.is_set())
        def compute(n): return LIMITS
    """,
    "a reloaded module": """
        import helper, importlib
        def compute(n): return importlib.reload(helper).FACTOR
    """,
    "a class variable in quotes": """
        from dataclasses import asdict, dataclass
        from typing import ClassVar
        def compute(n):
            @dataclass
            class Row:
                unit: "ClassVar[str]" = "nM"
                value: int = 0
            return asdict(Row(n))
    """,
    "a generator in a spawned pool": """
        import multiprocessing, random
        rng = random.Random()
        def draw(n): return rng.random()
        def compute(n):
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                return pool.map_async(draw, [n]).get(30)
    """,
    "a namespace in a variable": """
        import helper
        settings = vars(helper)
        def setup(): helper.FACTOR = 9
        def compute(n): return settings["FACTOR"], settings["WEIGHTS"]
    """,
    "a wrapper that pickles by its name": """
        # LIBRARY
        import functools
        class Cached:
            def __init__(self, function): functools.update_wrapper(self, function)
            def __call__(self, n): return self.__wrapped__(n)
            def __reduce__(self): return self.__qualname__
        # SCRIPT
        import library
        @library.Cached
        def compute(n): return 2 * n
    """,
    "a table of IDs": """
        atoms = [[6], [8]]
        charges = {id(each): 1 for each in atoms}
        def compute(n): return [charges.get(id(each)) for each in atoms]
    """,
}
# Each has the words that `work` must refuse it with in a script without a guard, and the script.
REFUSED = {
    "a socket": (
        "'link'",
        "import socket; link = socket.socket(); compute = lambda n: link.recv(1)",
    ),
    "a file": ("'rows'", "rows = open('helper.py'); compute = lambda n: rows.readline()"),
    "a pipe": (
        "'ends'",
        "from multiprocessing import Pipe; ends = Pipe(); compute = lambda n: ends[0].send(n)",
    ),
    "a queue": ("'done'", "import queue; done = queue.Queue(); compute = lambda n: done.put(n)"),
    "shared memory": (
        "'scores'",
        """
        import multiprocessing, numpy
        scores = numpy.frombuffer(multiprocessing.RawArray("d", 4))
        compute = lambda n: scores.fill(n)
        """,
    ),
    "an argument of native code": (
        "'backup'",
        """
        import sqlite3
        backup = sqlite3.connect(":memory:")
        compute = lambda n: sqlite3.connect(":memory:").backup(backup)
        """,
    ),
    "an argument of native code, in a function that catches its error": (
        "'options'",
        """
        from rdkit.Chem import AllChem
        options = {"embedding": AllChem.ETKDGv3()}
        def compute(n):
            try: return AllChem.EmbedMolecule(AllChem.MolFromSmiles("CCO"), options["embedding"])
            except Exception: return -1
        """,
    ),
    "a native library": (
        "'libc'",
        "import ctypes; libc = ctypes.CDLL(None); compute = lambda n: libc.abs(n)",
    ),
    "a connection beside a thread's setting": (
        "'own'",
        """
        import sqlite3, threading
        own = threading.local()
        own.temperature, own.database = 310, sqlite3.connect(":memory:")
        compute = lambda n: own.database.execute("select 1") and own.temperature
        """,
    ),
    "an object that cannot be rebuilt": (
        "ZeroDivisionError",
        """
        class Odd:
            def __reduce__(self): return divmod, (1, 0)
        compute = lambda n, odd=Odd(): n
        """,
    ),
    "an enum that makes its own members": (
        "'Mass'",
        """
        import enum
        class Mass(float, enum.Enum):
            def __new__(cls, number, mass):
                member = float.__new__(cls, mass)
                member._value_ = number
                return member
            C = 6, 12.011
        compute = lambda n: Mass.C * n
        """,
    ),
    "cached settings with a connection": (
        "sqlite3.Connection",
        """
        import functools, sqlite3
        config = functools.cache(lambda: {"radius": 2, "database": sqlite3.connect(":memory:")})
        config()["radius"] = 3
        compute = lambda n: config()["database"].execute("select 1") and config()["radius"]
        """,
    ),
    "DuckDB's default connection": (
        "duckdb.execute()",
        """
        import duckdb
        duckdb.execute("set integer_division = true")
        compute = lambda n: duckdb.execute("select ? / 2", [n]).fetchall()
        """,
    ),
    "another library's setter": (
        "polars.Config.set_float_precision()",
        """
        import polars
        polars.Config.set_float_precision(1)
        compute = lambda n: polars.Series([1 / n])
        """,
    ),
    "a seed from before the import": (
        "has seeded random",
        """
        import importlib, random
        random.seed(1)
        importlib.reload(shardline._random_origin)
        compute = lambda n: random.random()
        """,
    ),
    "a seed of hashes that comes too late": (
        "zlib.crc32",
        "import os; os.environ['PYTHONHASHSEED'] = '0'; compute = lambda n: hash('CCO')",
    ),
    "a hash of text": ("zlib.crc32", "compute = lambda n: hash(('CCO', n)) % 10"),
    **{
        f"a generator: {make}": (
            "'rng' holds a random generator",
            f"import numpy, random; rng = {make}; compute = lambda n: rng.{use}",
        )
        for make, use in [
            ("random.Random(1)", "random()"),
            ("numpy.random.default_rng()", "random()"),
            ("numpy.random.RandomState(1)", "rand()"),
            ("numpy.random.PCG64()", "random_raw()"),
            ("numpy.random.SeedSequence(1)", "spawn(1)"),
        ]
    },
    **{
        f"the program's seed of {module}": (
            f"has seeded {module}",
            f"import {module} as m; m.seed(1); m.random(); compute = lambda n: m.random()",
        )
        for module in ("random", "numpy.random")
    },
    **{
        f"a draw before the job's seed of {module}, by {seed}": (
            f"has seeded {module}",
            f"import {module} as m; from {module} import seed; seed(1)\n"
            f"compute = lambda n: (m.random(), {seed}(n))",
        )
        for module in ("random", "numpy.random")
        for seed in ("m.seed", "seed")
    },
    **{
        f"a caught error of {use}": (
            "'held'",
            f"""
            import hashlib, io, mmap, sqlite3
            held = {make}
            def compute(n):
                try:
                    return bool({use} or True)
                except Exception:
                    return False
            """,
        )
        for make, use in [
            ("sqlite3.connect(':memory:')", "sqlite3.connect(':memory:').backup(held)"),
            ("open('log', 'w')", "io.TextIOWrapper.flush(held)"),
            ("mmap.mmap(-1, 8)", "hashlib.md5(held)"),
        ]
    },
}
