"""The library's packages import each other in one direction."""

import ast
from graphlib import TopologicalSorter
from pathlib import Path

import shardline


def test_no_packages_import_each_other_as_they_load():
    root, imports = Path(shardline.__file__).parent, {}
    for file in root.rglob("*.py"):
        parts = file.relative_to(root).with_suffix("").parts
        for node in ast.parse(file.read_text()).body:
            if isinstance(node, ast.ImportFrom) and node.level == len(parts):
                names = [node.module] if node.module else [each.name for each in node.names]
                imports.setdefault(parts[0], set()).update(name.split(".")[0] for name in names)
    order = list(TopologicalSorter({k: v - {k} for k, v in imports.items()}).static_order())
    assert order.index("_transport") < order.index("_requests") < order.index("_jobs")
