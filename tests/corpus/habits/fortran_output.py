"""Blocks that communicate in the middle of a Fortran statement that prints."""

from tests.corpus.writing import build, cases, habit, write_probe

SOURCE = """
subroutine go(total, block) bind(c)
interface
real(8) function total() bind(c)
end
end interface
integer, value :: block
{first}
write({unit}{form}) 'block', block, total()
flush({unit})
end
"""
LINE = ", '(a, i2, f5.1)'"


@habit
@cases(
    ("unit", "form", "first"),
    [
        (6, LINE, ""),
        (0, LINE, ""),
        ("10 + block", LINE, ""),
        ("10 + block", "", ""),
        (6, LINE, "!$omp parallel num_threads(2)\nprint *\n!$omp end parallel"),
    ],
    ids=["stdout", "stderr", "unit never opened", "binary records", "beside threads"],
)
def communication_within_a_write(folder, **parts):
    build(folder, SOURCE.format(**parts), "libk.so", "-fopenmp", language="f95")
    see = "def see(self, block): library.go(ctypes.CFUNCTYPE(ctypes.c_double)(lambda: block.allreduce(1)), block.index)"
    write_probe(folder, see, "library = ctypes.CDLL('./libk.so')")
