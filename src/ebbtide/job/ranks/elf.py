"""Reads the variables and the imports of a compiled library from its file."""

import sys
from collections.abc import Container, Iterator
from typing import NamedTuple

import numpy as np

OBJECT, THREAD_LOCAL = 1, 6
_SECTION = np.dtype("u4,u4,u8,u8,u8,u8,u4,u4,u8,u8")  # Elf64_Shdr
_SYMBOL = np.dtype("u4,u1,u1,u2,u8,u8")  # Elf64_Sym
_RELOCATION = np.dtype("u8,u4,u4,i8")  # Elf64_Rela
_SYMBOL_TABLE, _RELOCATIONS, _EXPORTS = 2, 4, 11
_SLOT_KINDS = (6, 7, 1025, 1026)  # GLOB_DAT and JUMP_SLOT, of x86-64 and of AArch64
_SECTIONS = {OBJECT: (b".data", b".bss", b".ldata", b".lbss"), THREAD_LOCAL: (b".tdata", b".tbss")}


class Variable(NamedTuple):
    offset: int
    size: int
    name: str


class Elf:
    """A 64-bit library."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        count, self._names_at = np.frombuffer(data, np.uint16, 2, 0x3C).tolist()
        self._sections = np.frombuffer(data, _SECTION, count, int.from_bytes(data[0x28:0x30], sys.byteorder)).tolist()

    def _text(self, table: int, offset: int) -> bytes:
        start = self._sections[table][4] + offset
        return self.data[start : self.data.index(0, start)]

    def _rows(self, section: int, kind: np.dtype[np.void]) -> list[tuple[int, ...]]:
        offset, size = self._sections[section][4:6]
        rows: list[tuple[int, ...]] = np.frombuffer(self.data, kind, size // kind.itemsize, offset).tolist()
        return rows

    def variables(self, kind: int) -> list[Variable]:
        """Those of this kind, by offset. A stripped library has whole sections, with no names."""
        sections = enumerate(self._sections)
        data = {at: one for at, one in sections if self._text(self._names_at, one[0]) in _SECTIONS[kind]}
        origin = min((one[3] for one in data.values() if kind == THREAD_LOCAL), default=0)
        variables = [Variable(one[3] - origin, one[5], "") for one in data.values()]
        for at, (_, table_kind, _, _, _, _, strings, *_) in enumerate(self._sections):
            if table_kind == _SYMBOL_TABLE:
                variables = [
                    Variable(address, length, self._text(strings, name).decode(errors="replace"))
                    for name, info, _, section, address, length in self._rows(at, _SYMBOL)
                    if info & 0xF == kind and section in data and length
                ]
        return sorted(variables)

    def exports(self, names: Container[str]) -> Iterator[tuple[str, int]]:
        """Those of these that it defines, each with the offset of its entry in the loaded table of symbols."""
        for at, (_, kind, _, address, _, _, strings, *_) in enumerate(self._sections):
            for number, (name, _, _, section, _, _) in enumerate(self._rows(at, _SYMBOL) if kind == _EXPORTS else ()):
                if section and (text := self._text(strings, name).decode(errors="replace")) in names:
                    yield text, address + number * _SYMBOL.itemsize

    def imports(self, with_own: bool = False) -> dict[str, list[int]]:
        """What it takes from other libraries, each with the offsets of the words that hold its address.

        `with_own` adds those of its own functions that it calls through such words.
        """
        found: dict[str, list[int]] = {}
        for at, (_, kind, _, _, _, _, table, *_) in enumerate(self._sections):
            if kind == _RELOCATIONS and table:
                symbols, strings = self._rows(table, _SYMBOL), self._sections[table][6]
                for offset, how, symbol, _ in self._rows(at, _RELOCATION):
                    if how in _SLOT_KINDS and (with_own or not symbols[symbol][3]):
                        name = self._text(strings, symbols[symbol][0]).decode(errors="replace")
                        found.setdefault(name, []).append(offset)
        return found
