"""What it costs a host with AVX-512 to compute like one with only AVX2: `python benchmarks/kernels.py`.

Each setting runs in processes of its own, in turn, on one thread. The table gives each kernel's best time, as a
multiple of the native one, and whether its result has the native bits.
"""

import json
import os
import subprocess
import sys
import timeit
import zlib

from ebbtide.arithmetic.kernels import with_kernels

SETTINGS = {
    "native": {},
    "OpenBLAS AVX2": {"OPENBLAS_CORETYPE": "Haswell"},
    "NumPy AVX2": {"NPY_DISABLE_CPU_FEATURES": "X86_V4 AVX512_ICL AVX512_SPR"},
    "libm no AVX-512": {"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX512F,-AVX512VL"},
    "libm no FMA": {"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4"},
}
ROUNDS = 5


def measure() -> dict[str, tuple[float, int]]:
    import numpy as np

    draw = np.random.default_rng(0).random
    a, b, u, x, y = draw((512, 512)), draw((512, 512)), draw((258, 258)), draw(16384), draw(16384)
    kernels = {
        "dgemm 512": lambda: a @ b,
        "solve 512": lambda: np.linalg.solve(a, b),
        "dot 16k": lambda: x @ y,
        "FFT 256x256": lambda: np.fft.fft2(u[:256, :256]),
        "exp 16k": lambda: np.exp(x),
        "power 16k": lambda: x**y,
        "sin 16k": lambda: np.sin(x),
        "stencil 256x256": lambda: 0.25 * (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:]),
    }
    measured = {}
    for name, kernel in kernels.items():
        calls = max(1, round(0.01 / min(timeit.repeat(kernel, number=1, repeat=3))))
        measured[name] = min(timeit.repeat(kernel, number=calls, repeat=7)) / calls, zlib.crc32(kernel().tobytes())
    return measured


def main() -> None:
    from ebbtide.job.environment import ENVIRONMENT

    runs: dict[str, list[dict[str, tuple[float, int]]]] = {name: [] for name in SETTINGS}
    for _ in range(ROUNDS):
        for name, kernels in SETTINGS.items():
            environment = with_kernels(os.environ, kernels) | ENVIRONMENT
            runs[name].append(json.loads(subprocess.check_output([sys.executable, __file__, "one"], env=environment)))
    print(f"| kernel | {' | '.join(SETTINGS)} |\n|{' --- |' * (len(SETTINGS) + 1)}")
    for kernel in runs["native"][0]:
        (native_s, native_bits), *others = (min(run[kernel] for run in runs[name]) for name in SETTINGS)
        cells = [f"{s / native_s:.2f}x" + ("" if bits == native_bits else ", other bits") for s, bits in others]
        print(f"| {kernel} | {native_s * 1e6:.1f} us | {' | '.join(cells)} |")


if __name__ == "__main__":
    print(json.dumps(measure())) if sys.argv[1:] else main()
