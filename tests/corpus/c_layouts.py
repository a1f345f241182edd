"""Draws the source of a library that keeps its data in several of the ways that C and C++ programs do."""

import random
import re

# For each: declarations, what allocates, what a step does with `x`, and what adds to `sum`. @ makes names unique.
FOR = "for (long i = 0; i < N; i++)"
LAYOUTS = {
    "plain": ("double *u@;", "u@ = NEW(double, N);", f"{FOR} u@[i] += x + i;", f"{FOR} sum += u@[i];"),
    "ghost cells": (
        "double *u@;",
        "u@ = NEW(double, N + 2 * GHOSTS) + GHOSTS;",
        f"u@[-1] += x; {FOR} u@[i] += u@[i - 1] / 2;",
        f"{FOR} sum += u@[i];",
    ),
    "counts from 1": ("double *u@;", "u@ = NEW(double, N) - 1;", f"{FOR} u@[i + 1] += x;", f"{FOR} sum += u@[i + 1];"),
    "bytes": ("char *u@;", "u@ = NEW(char, N + 3) + 3;", f"{FOR} u@[i] += (long)x + 1;", f"{FOR} sum += u@[i];"),
    "rows": (
        "double **u@;",
        f"u@ = NEW(double *, N); {FOR} u@[i] = NEW(double, GHOSTS + 1);",
        f"{FOR} u@[i][GHOSTS] += x + i;",
        f"{FOR} sum += u@[i][GHOSTS] * i;",
    ),
    "rows of one array": (
        "double **u@;",
        f"u@ = NEW(double *, N); double *all@ = NEW(double, 3 * N); {FOR} u@[i] = all@ + 3 * i + 1;",
        f"{FOR} u@[i][-1] += x + i;",
        f"{FOR} sum += u@[i][-1] * i;",
    ),
    "list": (
        "struct Node@ { double v; Node@ *before, *next; } *head@;",
        f"{FOR} {{ auto one = NEW(Node@, 1); if ((one->next = head@)) head@->before = one; head@ = one; }}",
        "for (auto one = head@; one; one = one->next) one->v += x + (one->before ? one->before->v / 4 : 0);",
        "for (auto one = head@; one; one = one->next) sum += one->v;",
    ),
    "ghost cells in a structure": (
        "struct Grid@ { long n, steps; double *u; } *grid@;",
        "grid@ = NEW(Grid@, 1); grid@->u = NEW(double, N + 2) + 1;",
        f"grid@->steps++; {FOR} grid@->u[i] += x;",
        f"{FOR} sum += grid@->u[i] * grid@->steps;",
    ),
    "aligned": (
        "double *u@;",
        "posix_memalign((void **)&u@, 64, 8 * N); memset(u@, 0, 8 * N);",
        f"{FOR} u@[i] += x + (long)u@ % 64;",
        f"{FOR} sum += u@[i];",
    ),
    "shrinks": (
        "double *u@; long n@;",
        "u@ = NEW(double, n@ = 2 * N + 8);",
        f"if (n@ > N) u@ = (double *)realloc(u@, 8 * (n@ = N)); {FOR} u@[i] += x;",
        f"{FOR} sum += u@[i];",
    ),
    "freed": (
        "double *volatile work@, weight@;",
        "work@ = NEW(double, N); work@[0] = 2; weight@ = work@[0]; free(work@);",
        "weight@ += x;",
        "sum += weight@;",
    ),
    "cleared late": (
        "double *u@; int is_clear@;",
        "u@ = (double *)malloc(8 * N);",
        "if (!is_clear@++) memset(u@, 0, 8 * N); u@[0] += x;",
        f"{FOR} sum += u@[i];",
    ),
    "file": ("FILE *file@; double v@;", 'file@ = fopen("numbers", "r");', 'fscanf(file@, "%lf", &v@);', "sum += v@;"),
    "indices": ("int u@[N];", "", f"{FOR} u@[i] = 21000 + (i * 7 + (long)x) % 12000;", f"{FOR} sum += u@[i];"),
    "vector": ("std::vector<double> u@(N);", "", "for (auto &v : u@) v += x;", "for (auto v : u@) sum += v;"),
    "vectors": (
        "std::vector<std::vector<float>> u@;",
        "u@.resize(N, std::vector<float>(GHOSTS));",
        "for (auto &row : u@) row.back() += x;",
        "for (auto &row : u@) sum += row.back();",
    ),
    "map": (
        'std::map<std::string, double> u@{{"a name that is too long to lie in its string", 1}, {"b", 2}, {"c", 3}};',
        "",
        "for (auto &one : u@) one.second += x * one.first.size();",
        "for (auto &one : u@) sum += one.second;",
    ),
}
# Only the calls of `malloc` and `free` show whose these are.
HIDDEN = {
    "inverted": ("long u@;", "u@ = ~(long)NEW(double, N);", "*(double *)~u@ += x;", "sum += *(double *)~u@;"),
    "counts from 150": (
        "double *volatile u@;",
        "u@ = new double[N]() - 150;",
        f"{FOR} u@[i + 150] += x + i;",
        f"{FOR} sum += u@[i + 150];",
    ),
    "rows that count from 9": (
        "double **volatile u@;",
        f"u@ = NEW(double *, N) - 9; {FOR} u@[i + 9] = NEW(double, GHOSTS) - 9;",
        f"{FOR} u@[i + 9][9] += x + i;",
        f"{FOR} sum += u@[i + 9][9] * i;",
    ),
    "plain behind hidden": (
        "long u@;",
        "u@ = -(long)NEW(double *, 1); *(double **)-u@ = NEW(double, N);",
        f"{FOR} (*(double **)-u@)[i] += x;",
        f"{FOR} sum += (*(double **)-u@)[i];",
    ),
    "deleted": (
        "double *volatile work@, weight@;",
        "work@ = new double[N]{2}; weight@ = work@[0]; delete[] work@;",
        "weight@ += x;",
        "sum += weight@;",
    ),
    "leaked": ("void *volatile lost@; double v@;", "lost@ = malloc(N); lost@ = 0;", "v@ += x;", "sum += v@;"),
}
IN_A_THREAD = "std::thread([] {{ {} }}).join();"
HEAD = """
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <map>
#include <string>
#include <thread>
#include <vector>
#define NEW(kind, count) ((kind *)calloc(count, sizeof(kind)))
"""


def source(seed, count=6, hidden=0):
    """Defines `init()`, and `step(x, sums)`, which gives a sum for each layout. Also returns their names.

    With `hidden`, that many are from `HIDDEN`, and a thread may allocate the others.
    """
    draw, declarations, at_load, init, step = random.Random(seed), [], [], [], []
    names = [sorted(LAYOUTS)[(seed * count + at) % len(LAYOUTS)] for at in range(count - hidden)]
    names += [sorted(HIDDEN)[(seed + at) % len(HIDDEN)] for at in range(hidden)]
    draw.shuffle(names)
    for at, name in enumerate(names):
        size, ghosts = draw.choice([1, 3, 4, 5, 100, 101, 1000, 15_000, 150_001]), draw.choice([1, 2, 3])
        size = min(size, 15_000) if name in ("rows", "list", "vectors", "rows of one array") else size
        size = min(size, 1000) if name == "rows that count from 9" else size
        texts = (one.replace("@", str(at)).replace("GHOSTS", str(ghosts)) for one in (LAYOUTS | HIDDEN)[name])
        declares, allocates, changes, adds = (re.sub(r"\bN\b", str(size), one) for one in texts)
        declarations.append(f"namespace {{ {declares} }}")
        if name not in ("file", "freed") and draw.random() < 0.3:
            at_load.append(allocates)
        else:
            is_threaded = hidden and name in LAYOUTS and draw.random() < 0.3
            init.append(IN_A_THREAD.format(allocates) if is_threaded else allocates)
        step.append(f"{changes} sum = 0; {adds} sums[{at}] = sum;")
    lines = "\n".join
    return names, lines(
        [
            HEAD,
            *declarations,
            f"static struct Load {{ Load() {{ {lines(at_load)} }} }} load;",
            f'extern "C" void init() {{ {lines(init)} }}',
            f'extern "C" void step(double x, double *sums) {{ double sum; {lines(step)} }}',
        ]
    )
