"""Tells from a job's source that a value can reach nothing but its log, as a print interval does.

Every use of the value is followed. Any that is not understood counts as one that may change the answer.
"""

import ast
import re

from ebbtide.job.ranks import sources
from ebbtide.job.ranks.syntax import Syntax

_LOGS = ("print", "debug", "info", "warning")
_READ_ANY_NAME = re.compile(r"(get|has)attr|attrgetter|vars|locals|globals|eval|exec|getmembers|\w*pickle|dill|joblib")
_LOG_TO_FILE = re.compile(r"\w*FileHandler|(file|dict)Config|redirect_std\w+|dup2")
_HANDLE_ANY_NAME = re.compile(r"__(dict|setattr|getattribute|getstate|reduce\w*)__")


class Printed:
    """Answers for one source. After it has said no, it must not be asked again."""

    def __init__(self, syntax: Syntax) -> None:
        self._syntax, self._seen = syntax, set[ast.AST]()
        names = {sources.last_name(node) or getattr(node, "name", "") or "" for node in syntax.nodes}
        self._is_plain = not any(_READ_ANY_NAME.fullmatch(one) or _HANDLE_ANY_NAME.fullmatch(one) for one in names)
        self._is_plain &= not any(map(_LOG_TO_FILE.fullmatch, names)) and not any(map(_redirects, syntax.nodes))

    def is_only_printed(self, node: ast.AST) -> bool:
        """Of the value of an expression."""
        if node in self._seen or not self._is_plain:
            return self._is_plain
        self._seen.add(node)
        syntax = self._syntax
        parent = next(one for one in syntax.ancestors(node) if not isinstance(one, ast.keyword))
        match parent:
            case ast.Call() if node in (given := syntax.arguments_of(parent)):
                return not given[node][0].decorator_list and self._is_local_printed(*given[node])
            case ast.Call() if self._only_prints(syntax.parents[parent]):
                return True
            case ast.Tuple(values) if len(targets := _targets_of(syntax.parents[parent])) == len(values):
                return all(
                    self._is_target_printed(one) for one, its in zip(targets, values, strict=True) if its is node
                )
            case ast.expr() if not isinstance(getattr(parent, "ctx", None), ast.Store | ast.Del):
                return syntax.is_pure(parent) and self.is_only_printed(parent)
            case ast.If():
                return self._only_prints(parent)
            case ast.Assign(targets):
                return all(map(self._is_target_printed, targets))
        return False

    def _only_prints(self, statement: ast.AST) -> bool:
        match statement:
            case ast.If(test, body, otherwise):
                return self._syntax.is_pure(test) and all(map(self._only_prints, (*body, *otherwise)))
            case ast.Expr(ast.Call(called, given, named)) if (name := sources.last_name(called)) in _LOGS:
                files = {sources.last_name(one.value) for one in named if one.arg in ("file", None)}
                is_log = name not in self._syntax.definitions and files <= {"stdout", "stderr"}
                return is_log and all(map(self._syntax.is_pure, (*given, *named)))
        return False

    def _is_target_printed(self, target: ast.AST) -> bool:
        if not (function := self._syntax.function_of(target)):
            return False
        match target, self._syntax.parents[function]:
            case ast.Name(name), _:
                return self._is_local_printed(function, name)
            case ast.Attribute(ast.Name("self"), name), ast.ClassDef() as cls:
                return self._is_attribute_printed(cls, name)
        return False

    def _is_local_printed(self, function: ast.FunctionDef, name: str) -> bool:
        nodes = list(ast.walk(function))
        if any(name in one.names for one in nodes if isinstance(one, ast.Global | ast.Nonlocal)):
            return False
        return self._are_printed([one for one in nodes if getattr(one, "id", "") == name])

    def _is_attribute_printed(self, cls: ast.ClassDef, name: str) -> bool:
        """A library's base class, or a descriptor of that name, could read it unseen."""
        syntax, family = self._syntax, [cls]
        classes = [one for one in syntax.nodes if isinstance(one, ast.ClassDef)]
        for member in family:  # which grows meanwhile
            kin = (one for one in classes if member.name in _bases(one) or one.name in _bases(member))
            family += (one for one in kin if one not in family)
        bases = {base for member in family for base in _bases(member)} - {"Job", "object"}
        if name in syntax.definitions or not bases <= {member.name for member in family}:
            return False

        def is_anothers(node: ast.Attribute) -> bool:
            home = next((one for one in syntax.ancestors(node) if isinstance(one, ast.ClassDef)), cls)
            return getattr(node.value, "id", "") == "self" and home not in family

        if any(name == its for member in family for one in member.body for _, its in sources.flows_in(one)):
            return False
        uses = (one for one in syntax.nodes if isinstance(one, ast.Attribute) and one.attr == name)
        return self._are_printed([one for one in uses if not is_anothers(one)])

    def _are_printed(self, uses: list[ast.AST]) -> bool:
        return all(self.is_only_printed(one) for one in uses if isinstance(vars(one)["ctx"], ast.Load))


def _redirects(node: ast.AST) -> bool:
    """Whether it sends what is printed or logged to a file, which the job could read."""
    match node:
        case ast.Call(called, given, named) if (name := sources.last_name(called)) in ("basicConfig", "StreamHandler"):
            return any(one.arg == "filename" for one in named) or (name == "StreamHandler" and bool(given or named))
        case ast.Attribute(_, "stdout" | "stderr", ast.Store()):
            return True
    return False


def _targets_of(statement: ast.AST) -> list[ast.expr]:
    match statement:
        case ast.Assign([ast.Tuple(targets)]):
            return targets
    return []


def _bases(cls: ast.ClassDef) -> set[str]:
    return set(map(sources.last_name, cls.bases))
