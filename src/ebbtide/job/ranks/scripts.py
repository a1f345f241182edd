"""Reads the scripts that a command runs, to find the files that they may empty or remove."""

import glob
import os
import re
import shlex
import shutil
from collections.abc import Iterator, Mapping
from contextlib import suppress
from io import FileIO

_MOST_BYTES, _MOST_SCRIPTS, _MOST_FOLDERS = 64 << 10, 16, 8
_SUFFIXES = (".sh", ".bash", ".py", ".mk", "Makefile", "makefile")
_UNKNOWN = "\0"  # stands for a value that is not known
_VARIABLE = re.compile(r"\$(?:(\w+)|[{(](\w+)(?::?-([^}]*))?[})])")
_COMPUTED = re.compile(r"\$\([^)]*\)|`[^`]*`|\$?\{[^}]*\}")
_ASSIGNMENT = re.compile(r"\s*(?:export |local |readonly )?(\w+) *[:?]?= *(\S+)\s*")
_CLEARS_FOLDERS = re.compile(r"\brm\s(.*\s)?-\w*[rR]|\brmtree\b")
_EMPTIES = re.compile(r"""\b(rm|mv|remove|unlink|truncate|tee|write_text|write_bytes)\b|, *['"]w[b+]*['"]""")
_TARGET = re.compile(r"(?:(?<!>)>\|?\s*|\bcp\s.*\s)([^\s>]+)")
_WORD = re.compile(r"""[^\s;&|<>()=,+]+""")
_QUOTE = re.compile(r"""(?<=[ (=])f(?=['"])|['"]""")


def endangered(words: list[str], folder: str, environment: Mapping[str, str]) -> dict[str, bool]:
    """Patterns for `glob`, each with whether all in a folder that matches may go too."""
    reader = _Reader(folder)
    for command in (shlex.join(words), *words):  # any word may be a command for a shell
        reader.read(command, dict(environment), is_script=False)
    return reader.patterns


def _split(command: str) -> list[str]:
    with suppress(ValueError):  # a quotation is left open
        return shlex.split(command)
    return command.split()


class _Reader:
    def __init__(self, folder: str) -> None:
        self.patterns: dict[str, bool] = {}
        self._current = folder
        self._folders = {folder}  # in which a relative name may lie
        self._scripts: set[tuple[str, ...]] = set()

    def read(self, text: str, variables: dict[str, str], is_script: bool = True) -> None:
        for written in re.split(r"[\n;]|&&|\|\|", re.sub(r"(?m)(^|\s)#.*|\\\n", " ", text)):
            command = _VARIABLE.sub(lambda it: variables.get(it[1] or it[2], it[3] or _UNKNOWN), written)
            bare = _QUOTE.sub("", command := _COMPUTED.sub(_UNKNOWN, command).strip())
            words = _WORD.findall(bare)
            if assignment := _ASSIGNMENT.fullmatch(bare):
                variables[assignment[1]] = assignment[2]
            for word in words:
                if len(self._folders) < _MOST_FOLDERS and word[0] == "/" and word[1:] and os.path.isdir(word):
                    self._folders.add(word)
            if words[:1] == ["cd"]:
                self._current = os.path.join(self._current, words[-1])
            if is_script:
                removes = bool(_CLEARS_FOLDERS.search(command))
                for word in words if removes or _EMPTIES.search(command) else _TARGET.findall(bare):
                    for pattern in self._patterns_of(word, removes):
                        self.patterns[pattern] = removes or self.patterns.get(pattern, False)
            self._read_scripts(_split(command), variables)

    def _patterns_of(self, word: str, with_contents: bool) -> Iterator[str]:
        """What is not known of a name is taken for a number. Either the name or the folder must be known for sure."""
        folder, name = os.path.split(word.rstrip("/"))
        if _UNKNOWN not in name and "*" not in name and name.strip("."):
            folders, folder = self._folders, re.sub(f"^{_UNKNOWN}/?", "", folder)
        else:
            folders = {self._current} if name and not (with_contents and name == _UNKNOWN) else set()
        for start in (os.path.join(glob.escape(one), folder) for one in folders):
            if _UNKNOWN not in start.split("/"):
                yield os.path.normpath(os.path.join(start, name).replace(_UNKNOWN, "[0-9]*"))

    def _read_scripts(self, words: list[str], variables: dict[str, str]) -> None:
        for at, word in enumerate(words):
            name = "Makefile" if word == "make" else word
            if _UNKNOWN in name or not (at == 0 or name.endswith(_SUFFIXES) or words[at - 1].endswith("sh")):
                continue
            paths = {os.path.join(folder, name) for folder in self._folders}
            if name.endswith(_SUFFIXES):
                paths.add(shutil.which(name, path=variables.get("PATH")) or "")
            for path in sorted(paths):
                call = (path, *words[at + 1 :])
                if call not in self._scripts and len(self._scripts) < _MOST_SCRIPTS and (text := _script_at(path)):
                    self._scripts.add(call)
                    given = dict(one.split("=", 1) for one in words if "=" in one)
                    self.read(text, variables | given | {str(number): one for number, one in enumerate(call)})


def _script_at(path: str) -> str:
    with suppress(OSError, ValueError):
        if os.path.isfile(path) and os.path.getsize(path) <= _MOST_BYTES:
            with FileIO(path) as file:
                return "" if _UNKNOWN in (text := file.readall().decode()) else text
    return ""
