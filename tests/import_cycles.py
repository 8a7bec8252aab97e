#!/usr/bin/env python3
"""Fails if modules of a crate import each other in a circle.

Usage: tests/import_cycles.py crates/*

Modules are compared at every level. At the top, a folder and all that is in it count as one module.
Inside a folder, its files are compared with each other and with its `mod.rs`. A name that a module
only passes on with `pub use` is followed to where it is defined. Tests and comments are left out.
A method call needs no import, so this does not see a type whose methods are spread over two files.

The imports in `import_cycles.txt` are left out too. A line there that is no longer needed is an
error, so that the list only shrinks.
"""

import graphlib
import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

# A path from the crate's root, such as ("epoch", "lanes").
RustPath = tuple[str, ...]
# For each module, the modules that it imports from, and the names that it takes from each.
Graph = dict[str, dict[str, set[str]]]

TOLERATED = Path(__file__).with_suffix(".txt")

USE = re.compile(r"^ *(pub\S* )?use ([^;]+);", re.MULTILINE)
INLINE_PATH = re.compile(r"\b[a-z_]+(?:::\w+)+")
COMMENT = re.compile(r"//.*")
TEST_ITEM = re.compile(r"^( *)#\[cfg\(test\)\]\n(?:[^{;]*;|.*?^\1}$)", re.MULTILINE | re.DOTALL)


def read_modules(root: Path, module: RustPath = ()) -> dict[RustPath, str]:
    """The code of a module and of all the modules in it."""
    stem = root.joinpath(*module)
    files = [stem / "lib.rs", stem / "main.rs", stem / "mod.rs", stem.with_suffix(".rs")]
    text = next(file for file in files if file.exists()).read_text()
    modules = {module: TEST_ITEM.sub("", COMMENT.sub("", text))}
    for child in re.findall(r"\bmod (\w+);", modules[module]):
        modules |= read_modules(root, (*module, child))
    return modules


def expand(tree: str) -> Iterator[RustPath]:
    """Turns `a::{b, c::d}` into `a::b` and `a::c::d`."""
    prefixes: list[RustPath] = [()]
    path: RustPath = ()
    for token in re.findall(r"\w+|[{},*]", re.sub(r" as \w+", "", tree) + ","):
        if token == "{":
            prefixes.append(prefixes[-1] + path)
        elif token not in ",}":
            path += (token,)
            continue
        elif path:
            yield prefixes[-1] + path
        if token == "}":
            prefixes.pop()
        path = ()


def definer(modules: dict[RustPath, str], user: RustPath, path: RustPath) -> RustPath | None:
    """The module that defines what `user` calls `path`, or None if another crate does."""
    if path[0] not in ("crate", "self", "super") and (*user, path[0]) not in modules:
        return None
    module = user
    for name in path:
        if name == "crate":
            module = ()
        elif name == "super":
            module = module[:-1]
        elif (*module, name) in modules:
            module = (*module, name)
        elif name != "self":
            for _, tree in USE.findall(modules[module]):
                for imported in expand(tree):
                    if imported[-1] == name:
                        return definer(modules, module, imported)
            break
    return module


def imports(modules: dict[RustPath, str]) -> Iterator[tuple[RustPath, RustPath, RustPath]]:
    """Each module, a module that it imports from, and the path that it uses to do so."""
    for user, code in modules.items():
        body = USE.sub("", code)
        paths = [tuple(path.split("::")) for path in INLINE_PATH.findall(body)]
        for is_public, tree in USE.findall(code):
            paths += [
                path
                for path in expand(tree)
                if not is_public or re.search(rf"\b{path[-1]}\b", body)
            ]
        for path in paths:
            used = definer(modules, user, path)
            if used is not None and used != user:
                yield user, used, path


def graph_of(crate: Path) -> Graph:
    graph: Graph = defaultdict(lambda: defaultdict(set))
    for user, used, path in imports(read_modules(crate / "src")):
        # The two are compared in the innermost folder that holds both.
        depth = next(n for n in range(1, len(user) + 2) if user[:n] != used[:n])
        importer, imported = ("::".join((crate.name, *it[:depth])) for it in (user, used))
        graph[importer][imported].add(path[-1])
    return graph


def circle_in(graph: Graph, left_out: set[tuple[str, str]]) -> list[str]:
    """A circle, in which each module imports from the next, or an empty list if there is none."""
    rest = {user: [it for it in used if (user, it) not in left_out] for user, used in graph.items()}
    try:
        graphlib.TopologicalSorter(rest).prepare()
    except graphlib.CycleError as error:
        return list(reversed(error.args[1]))
    return []


def complaints(crate: Path) -> Iterator[str]:
    graph = graph_of(crate)
    lines = re.findall(r"^([\w:]+) uses ([\w:]+)$", TOLERATED.read_text(), re.MULTILINE)
    tolerated = {it for it in lines if it[0].split("::")[0] == crate.name}
    if circle := circle_in(graph, tolerated):
        yield "These modules import each other in a circle:"
        for importer, imported in pairwise(circle):
            names = ", ".join(sorted(graph[importer][imported]))
            yield f"  {importer} uses {imported} for {names}"
        return
    for importer, imported in sorted(tolerated):
        if not circle_in(graph, tolerated - {(importer, imported)}):
            yield f"Delete '{importer} uses {imported}' from {TOLERATED.name}: it closes no circle."
            return


def main() -> None:
    found = [line for crate in sys.argv[1:] for line in complaints(Path(crate))]
    if found:
        sys.exit("\n".join(found))


if __name__ == "__main__":
    main()
